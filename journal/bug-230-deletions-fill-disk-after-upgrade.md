# Bug 230: after an upgrade, deletions filled a nearly full disk

**Found by.** An independent tester (model), file format. A regression of [salted files](salted-files.md).

**Symptom.** Version 0.3 filled disks of 80 MiB with small keys until 12 MiB were free. After the upgrade, deleting half of the keys left
under 1 MiB on every copy, and the shard stopped serving.

**Cause.** With scarce space, a compaction takes any segment with 4% garbage. Its salted output has each index entry twice, which took 32%
more per key than the input, so each compaction lost space. The accounting also assumed one instance of each index.

**Fix.** While space is scarce and its checkpoint has an unsalted file, a copy writes unsalted files. That covers checkpoints,
compactions, range merges and repairs. The other estimates:

| Estimate | Result |
| --- | --- |
| Live bytes, garbage and markers of a value segment, and so the space that a compaction reserves | They count both instances: 32 bytes per record and 26 per marker, instead of 20 |
| A sync or an import | An offer omits the index copy, as it did for version 2. The check before each file now adds it, and keeps an import out of the reserve. |
| The reserve, leases, obsolete files | Unchanged: they use the sizes of the files |
| A checkpoint | Unchanged: the throttle limits its log to 1/32 of the free space, or one segment |
| A step of a range merge | Unchanged: it takes a sixth of its space |

Tombstones are stored twice too, so fast deletions could use the reserve before a compaction had freed anything. Below three quarters of the
reserve, the log now grows by at most a sixteenth of a segment, or 256 KiB, per 100 ms.

**Wrong guess.** That the estimates alone were the cause. Exact ones would only have stopped the compactions, and writes would stay refused.

**Test.** `UpgradeScenario.DeletionsFreeSpaceOnADiskThatIsFullOfUnsaltedFiles` and `UpgradeScenario.SaltedTombstonesDoNotExhaustTheReserve`.

**Cost.** What such a copy writes keeps the [limits of older files](../docs/damage.md#files-of-older-versions) until the scrubber has space to convert it.

**Without the fix.** With salting never suspended, the first test fills the disks and loses its connection, but the second passes without
the pacing, so `DeletionsArePacedBelowThreeQuartersOfTheReserve` was added, which fails (of 96 variants of the second, 3 left less than a
segment free without the pacing, and none with it).
