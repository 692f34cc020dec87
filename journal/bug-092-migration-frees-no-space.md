# Bug 92: migration frees no space

Found by an independent tester (model), migrations.

**How it showed.** A quarter of the slots left a full shard, but no file shrank and writes stayed refused.

**Cause.** Compaction tolerated garbage of half the live bytes, and merges a quarter, whatever the free space.

**Fix.** Below 150% of the reserve, both rewrite files with more than 4% garbage, in steps that fit. Compaction selects by garbage alone, which every step reduces.

**Test.** `DiskReserveScenario.DeletingAFifthOfTheKeysLetsWritesResume`.

**Cost.** Near a full disk, freeing one byte can take 25 bytes of writes. Not measured.
