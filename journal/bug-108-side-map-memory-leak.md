# Bug 108: side map memory leak

Found by an independent tester (model), storage.

**How it showed.** Deleted keys with far deadlines kept their memory, so an empty shard refused SET.

**Cause.** The key table's side maps, which also hold large collections' keys, never shrank and were accounted at their peak.

**Fix.** They are rehashed when they fall below half of their peak, and freed when they are empty.

**Test.** `KeyTableTest.ErasingKeysWithFarDeadlinesReturnsTheirSideMapMemory`. In the tester's script the index takes at most 2 MiB after each of eight rounds.

**Cost.** An amortized constant per erasure; not measured.
