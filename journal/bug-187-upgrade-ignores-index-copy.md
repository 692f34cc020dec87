# Bug 187: the first start after an upgrade closed a copy despite an intact index copy

**Found by.** Independent tester (model), damage and recovery.

**Symptom.** One bit flipped in a section's index in a value segment of 0.3.0, in another slot on each copy. All copies closed at the first
start of the new version. Version 0.3.0 opens them. The fix of bug 4 introduced this.

**Cause.** Without a stored checksum of the indexes, the load accepted the damaged bytes as the reference, and disabled the index copy for
differing from them.

**Fix.** An index that fails its own checksum is taken from the index copy. The index copy stays enabled only if it equals the indexes of
all other sections.

**Test.** `TinySectionTest.RestartWithoutIndexChecksumReplacesADamagedIndexByItsCopy`.

**Cost.** Two more reads for each such section.

**Limits.** The substituted bytes are not compared with the chunk checksum, which a damaged record beside them would break.
