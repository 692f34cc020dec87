# Bug 304: a sync to a small, slow disk restarted its log for ever

Found by a second reader of the tests (model), in the simulator. It was not run on real processes. Fixed. It is a remainder of [bug 184](bug-184-sync-restarts-log-for-ever.md).

**How it showed.** `SyncToASmallDiskFinishesUnderUniformOverwrites` missed its limit of 60 s with about one seed in eight. In 6 of 40 seeds the sync restarted its log twice instead of once.
With a disk latency of 20 to 30 ms on the receiver, it restarted 16 times in 150 s and installed nothing, in three of three seeds.

**Cause.** `FullSync::MonitorLogSpace` remembers the progress at the last log restart, and forgot it when a poll found the store outside `kSeeding`. But a restart itself passes through `kEmpty`.
The poll runs every 100 ms, so it saw that state sometimes on a fast disk, and always on a slow one.

**Fix.** The progress is kept until the store is `kComplete`.

**Test.** `SyncLimitsScenario.SyncToASlowDiskRestartsItsLogOnlyOnce` fails without the fix, and passes 10 of 10 seeds with it.
The older test is unchanged. Its sync now restarts once and ends within the limit in 40 of 40 seeds, the slowest after 58.8 s.

**Cost.** None is known.
