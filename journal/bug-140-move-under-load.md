# Bug 140: writes that outrun a sync revoke it again and again

Found by an independent tester (model), stress. Open.

**How it shows.** 100 MB are overwritten uniformly at 8 MB/s, the transfer is limited to 3 MB/s, and the cap is 8 MiB. The sync never finishes,
and its progress returns to zero.

**Cause.** The receiver needs the values of one cut. Each value that is overwritten before it is sent must stay on the source, and with these rates that
is most of the shard. The source can keep it, which exceeds the cap (B5), or stop the writes (B6), or abort the sync (B10). The retry reuses no file, because
compaction has replaced them all.

**Considered, not built.** The receiver has the log, so it does not need overwritten values. The source could send files of different checkpoints, and the
receiver could replay the log over them. But range records are not idempotent, and the copy would be a mix of two checkpoints until the replay ends.
That is another sync protocol. So no fix exists within streaming one checkpoint; nobody has yet tried to refute this argument.

**Change.** After three revocations without a tenth less left to send, the error says that the transfer cannot finish at this write rate, and estimates the cap
and the transfer rate that it needs. `status` keeps showing a repeated revocation during the next attempt; before, the first received byte cleared it.

**Test.** `SyncLimitsScenario.SyncThatWritesOutrunReportsWhatItNeeds` for the report. `tests/known_bugs/cases/move_under_load.py` is still an expected failure.

**A second reader** (model) holds that a fix exists: pacing the writers to the sync's rate slows them without stopping them. That has not been tried.
