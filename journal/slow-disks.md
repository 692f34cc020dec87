# A primary on a failing disk

## Problem

A primary handed over once its log trailed by 3 s. At 10 IOPS a log write takes a few hundred milliseconds, so under light load that never happened, while
cold reads queued for tens of seconds. Under heavy load it happened, but the old primary's clients still waited for its disk.

## Detection

A shorter lag limit is not enough: a disk at its IOPS cap also delays log writes by 100 ms and more, and overload must not cause a handover.
The two differ in what the disk does meanwhile. Every 50 ms the primary looks at three things:

| Sample | Effect on the blocked time |
| --- | --- |
| A replica had an address on disk 50 ms ago that the primary still lacks | Grows |
| The process started over 200 disk operations per second, counting one per 256 KiB | Halves: the disk is busy, not broken |
| No replica has what the log held 100 ms ago | Halves: no disk is better |
| A local write was fast | Halves |

The primary hands over at 700 ms. If all voters are on one host it waits 1.3 s, since they may share the disk, and a journal commit stalls them at different times.
The 3 s rule stays for everything else.

When every connection waits for a cold read, nothing is written, and the log shows nothing. That is how 0.2.0 kept its role through 25 s of heavy load in two runs of three.
The port therefore appends a record without an effect every 100 ms while reads stall and the log is idle.

The first version lacked the third row. With all three disks at 5 operations per second in the simulator, the role moved, because the primary's queue happened to be the longest.

## What else waited for the disk

| Wait | Change |
| --- | --- |
| The old primary answered its last writes once it had applied them, which needs them on its own disk. Every later reply on those connections, `MOVED` included, queued behind. | It answers once the new epoch has committed them. They are then on the new primary and a replica. |
| Requests in a cold read, or in the queue for one | 50 ms after the successor is known, they are cancelled and routed again. A command or script has no effect before its commit. `EXEC` is not restarted, because it has consumed its block. |
| New requests loaded their values before they were routed | A copy that will only redirect them loads nothing. |
| The node now had no primary, which made it the planner's best target | Its slow log writes set [`is_overloaded`](load-balancing.md) within 3 to 4 s, and a target must be unchanged for 5 s. |

## Measured

`bench/fleet` on throttled VMs, with one server's disk set to 10 IOPS for 15 s (25 s for 0.2.0). The figure is the longest stall of any slot, one per run.

| Load | 0.2.0 | Now |
| --- | --- | --- |
| 100 writes/s per shard | 5.7, 5.7 s; a third run was cut short | 0.96, 1.02, 1.05 s |
| Heavy: 1,800 writes/s per shard for 0.2.0, 5,800 now | 7.9, 25.0, 25.0 s | 1.5, 1.9, 1.9 s |

Under light load the request to take over left 0.7 s after the cap. The heavy runs followed each other within 35 s on different nodes. In the third, the previous node had not got its primary back, so four nodes
served eight primaries, and the p99 stayed at 1 to 1.8 s for 15 s. That node was still flagged because the read cap that it had learned at 10 IOPS outlived the fault. A cap below 500 no longer counts; that change was not measured on VMs.

The changes were measured together. `SlowDiskScenario` tests the detection, the probe with the restart, and the two cases that must not hand over.
