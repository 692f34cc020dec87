# Bug 492: a bucket with Object Lock refuses every upload

Found by an independent tester (model), outside contracts. Open; no fix has been attempted.

**How it shows.** With a default retention, Amazon S3 requires Content-MD5 or a checksum header on
each PUT. Against a mock with that rule, `backup --url` fails with HTTP 400. Enabling the lock later
would stop a running archive.

**Suspected cause,** from reading. `S3Store::CreateObject` sends only `x-amz-content-sha256`.

**Proposed fix.** Sending Content-MD5. Such a bucket has versioning, so [bug
457](bug-457-slow-listing-prevents-restore.md) applies too.

**Tempting, but wrong** (reasoned). Fewer compatible stores accept the newer checksum headers.

**Test.** `tests/known_bugs/cases/object_lock_bucket_refuses_uploads.py`, an expected failure.
