# Bug 78: one HSET with a large last value deposed the primaries of its loop

Found by an independent tester (model), indexes. Fixed.

**How it showed.** An HSET of thousands of small fields and then 32 MiB caused failovers, and took the node far beyond `memory`. With the large field first it did not.

**Cause.** The staged value alone kept each new memtable full. `IsRotationCheap` counted staged records, not bytes, so applying the small fields rotated a dozen times, and each rotation copied the value.

**Fix.** A rotation also waits until the staged bytes are at most half of the memtable. It then never copies more than it flushes.

**Test.** `ActiveMemtableTest.RotationWaitsForALargeStagedValue`.

**Cost.** A memtable may exceed its limit until such a value is applied. The value was in memory anyway.
