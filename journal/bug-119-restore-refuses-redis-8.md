# Bug 119: RESTORE refused every payload of Redis 8.8

Found by an independent tester (model), commands. Fixed.

**How it showed.** `copy-keys` from Redis 8.8 copied nothing.

**Cause.** RESTORE accepted RDB versions up to 13, and 80. Redis 8.8 writes 14.

**Fix.** The version is ignored. A new version adds types, and an unknown type is refused by name. Raising the limit to 14 would have failed at the next release.

**Test.** `DumpTest.RestoresAKnownTypeOfAnyVersion`. It replaces the expectation that version 81 is refused; an unknown type of that version must be refused instead.

**Cost.** None.
