# Bug 91: full replica gets no deletions

Found by an independent tester (model), stress.

**How it showed.** A replica with a full disk stayed demoted after FLUSHALL.

**Cause.** Its stream is paused, and it cannot skip to the deletion.

**Fix.** A learner on a full disk compares its size with the primary's. If a new copy would end the `disk-full` mark, or the shard has halved, it closes as outdated and gets a full sync.
Its files are deleted by the usual rule: only after two other voters have verified theirs.

**Test.** `DiskReserveScenario.FullReplicaReturnsAfterTheShardIsEmptied`.

**Cost.** One full sync. Deletions that the primary has not compacted yet do not count.
