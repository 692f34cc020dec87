# Bug 164: an upgraded cluster read whole values to compare names

**Found by.** Independent tester (model), keys.

**Symptom.** In a cluster that an earlier release created, EXISTS, TTL, TYPE and EXPIRE read the whole value of a long or non-ASCII key.
The tester measured 7 s instead of 0.05 s for EXISTS of 50,000 cold keys.

**Cause.** The fix for bug 3 compares the stored name, and read the whole record to get it.

**Fix.** If the value exceeds 4 KiB, only the start of the record is read. The whole record is read only if that has another name or is
damaged. A smaller record is still read whole, because it is then cached.

**Test.** `DigestCollisionTest.NameIsComparedWithoutReadingALargeValue`.

**Remaining cost.** Such a command still makes one small read for an uncached key. The stored digest does not identify the key, and
neither the files nor the index of those clusters have another one, so no answer without that read is safe.

**Without the fix.** With the partial read removed, the test reads 1,048,641 bytes instead of under 16 KiB.
