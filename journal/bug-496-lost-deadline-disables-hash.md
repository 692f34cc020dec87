# Bug 496: one lost field with a TTL disables its whole hash

Found by an independent tester (model), storage engine. Open; no fix has been attempted.

**How it shows.** The only field with a TTL in a hash of 3,001 is damaged on all copies. HGET then
fails for all 3,000 intact fields. Once the deadline has passed, HLEN and EXPIRE fail too.

**Suspected cause,** from reading. `Collection::FindIndexed` looks up each field's deadline. The
deadlines have one block, so its lost interval covers every name.

**Proposed fix.** No field is due before the key's earliest deadline, so reads until then need no
lookup. EXPIRE should not need the fields.

**Tempting, but wrong** (reasoned). Treating an unknown deadline as none would return expired
fields.

**Test.** `tests/known_bugs/cases/lost_deadline_disables_hash.py`, an expected failure.
