# The reproductions of earlier bugs, on 0.5

A model that wrote none of the changes of 0.5 ran the testers' original scripts for bugs 1 to 140, 280
and 310 to 314 on real processes: 171 cases at `e79e563`, of which 156 held unchanged. The other 15
showed no regression. The load average was 60 to 200 on 32 cores.

| Bugs | Why the script did not hold | What holds instead |
| --- | --- | --- |
| 24 (two scripts), 25, 29, 41, 127 | It passes `--accept-data-loss` without a dry run | The same script with the dry run added |
| 137 | The same. With the dry run it takes `ERR data loss` for the bug. | `test_lost_slots.py`, and the second script for 137 |
| 10 | It flushes through a seed port | `ClusterFlushScenario.DelayedRequestOrReplyCausesNoSecondFlush` and `test_flush.py` |
| 37 | The same | The script with `pinkv flush --yes`, and `RetainedDataScenario.QuietShardDeletesImportedFiles` |
| 136 (two scripts) | It waits for the replacement of two absent replicas, which a lone primary no longer completes | `test_etcd_rollback.py` and `EtcdRollbackScenario` |
| 103, 110 | etcd timed out while two clusters of 1,024 shards were starting on the machine | The same script at `d51e9d2`, in its second run |
| 55 | The cluster did not serve before the crash. Two such clusters at once, one of them of 0.4, both failed to start. | The same script at `d51e9d2`, alone, in its third run |
| 131 | Needs etcd 3.5 | Not checked |

Three of the 156 prove little. The script of bug 12 and the second one of bug 10 hold because the seed
port refuses the flush. That of bug 135 ran on an etcd before 3.5. Bug 46 needs a build of 0.2, and was
not run.

98 of the cases, mostly for bugs 1 to 81 and those that 0.5 fixes, ran again on the sources of `0aa3e2d`.
All held, six of them with the dry run added.
