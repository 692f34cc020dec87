# Bug 241: DBSIZE beside a script returned a count that the shard never had

**Found by.** An independent tester (model), client histories. It remained after [bug 122](bug-122-expired-keys-visible.md).

**Symptom.** A client kept at most one key alive. Beside a script of 1 s in that slot, DBSIZE returned 32 to 48.

**Cause.** A count that waited for the script kept the time of its first attempt, so that later writes could not starve it. Keys that were created and
had expired during the wait were alive at that time.

**Fix.** Each attempt uses the current logged time.

**Test.** `ExpiredKeyTest.WaitingKeyCountOmitsKeysThatExpireMeanwhile`.

**Cost.** If long writes overlapped for 8 s in slots whose keys kept expiring, the count failed (fixed as [bug 254](bug-254-key-count-starves.md)).
