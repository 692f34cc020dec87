# Bug 458: a token that is renewed a second late ends an export, a feed or a restore

Found by an independent tester (model), outside contracts. Open; no fix has been attempted.

**How it shows.** S3 answers 400 ExpiredToken for 1.2 s. `export --follow` and `changes --follow`
exit. One such reply fails `restore --replace` with half of the slots replaced, which is the case
that the test has. A 503 is retried.

**Suspected cause,** from reading. `ClassifyS3Failure` returns `kPermissionDenied`, which
`IsTransient` excludes.

**Proposed fix.** Retrying denials for a few minutes, once the store has accepted a request of this
process.

**Tempting, but wrong** (reasoned). Retrying from the first request would hide wrong credentials.

**Test.** `tests/known_bugs/cases/expired_token_ends_restore.py`, an expected failure.
