# Bug 457: a listing that takes over 10 s stops the archive and every restore

Found by an independent tester (model), outside contracts. Open; no fix has been attempted.

**How it shows.** A mock of S3 takes 12 s to list a shard's log, as a versioned bucket with many
delete markers can. `restore` fails after 100 s, and a restarted cluster archives nothing. With 6 s
both work. How many markers that takes on Amazon S3 is not measured.

**Suspected cause,** from reading. `kStallTimeoutSeconds` also limits the wait for a reply's first
byte, and is the same for each attempt.

**Proposed fix.** A listing's timeout should grow with each attempt, and a listing should use
`start-after` where the position is known.

**Tempting, but wrong** (reasoned). A longer fixed timeout moves the limit, and delays the detection
of every stalled request.

**Test.** `tests/known_bugs/cases/slow_listing_prevents_restore.py`, an expected failure.
