# Histories during outages of etcd and overloads

A model that wrote none of the code under test recorded clients on real processes, and checked the
records against the [guarantees](../docs/guarantees.md) and the [overload rules](../docs/overload.md).
Random faults broke no promise. Reading the code and aiming at it found one loss,
[bug 373](bug-373-older-snapshot-erases-stop-claim.md). The machine had a load average of 45 to 105 on
32 cores, and the disks were tmpfs.

## Promises and rules

| Promise | Rule |
| --- | --- |
| P1: a reply means executed once, and durable | Each single-writer hash tag is replayed in Valkey, and read back from every copy. Contended transactions append to a log key. |
| P1: `MOVED`, `TRYAGAIN`, `TRYAGAINLATER`, `CLUSTERDOWN` and `EXECABORT` mean not executed | The replay leaves them out |
| P1: an unanswered write executes at most once | The unanswered writes of a pipeline must have executed as a prefix |
| Order on a connection | Nothing executes on a slot after a refusal in its pipeline. Under overload, each connection's list must be in the order of sending. |
| WATCH | A counter that only watched blocks increment |
| P2: linearizable on every copy | A read matches a state within its interval, and no older one than an earlier read. Counters are checked as a whole. |
| P2: expiry | No key is absent early, present late, or returns |
| P3: one owner | The rules above with outdated routes during moves; at the end, `verify` and the keys of all copies |
| Availability | Four probes write throughout. Each outage that lasts 6 s beyond a node's fault saves `status`. |

The testers' recorder gained list and stream commands, including consumer groups, and the rule on
pipelines. **The checker can fail.** It reported all 18 altered records, and the overload checker all
three. On real processes, two old disks and an empty one gave 237 violations, and bug 373 gave 236.

## Random faults

Nodes were killed, paused, stopped with SIGTERM and cut off, often two at once. One node at a time
returned with an old or empty disk. Two threads kept requesting migrations, resizes, replacements and
failovers, and each outage began during a move. No move advances while etcd is down.

| Condition | Runs | Acknowledged writes | Longest outage of a slot |
| --- | --- | --- | --- |
| etcd down once, for 160 to 190 s | 3 | 375,000 | 7, 133 and 140 s |
| etcd down seven times, for 14 s or more | 1 | 590,000 | 5 s |
| etcd slow by 0.15 to 6 s for 150 to 180 s, with requests delivered after their timeout | 2 | 368,000 | 5 and 28 s |
| etcd rolled back for 15 to 130 s, then `recover-etcd`; no old disks | 3 | 568,000 | 44 to 122 s |
| Two to five nodes killed, one for good, and `drain-node --disk-lost`, 11 times | 1 | 261,000 | Under 2.5 s |
| Overload, with the primary killed or stopped 20 times | 1 | 342,000 | Under 2.5 s |

Together they had 2.5 million acknowledged writes, 2.2 million reads, 1.5 million counter operations,
297,000 list and stream commands, 6,700 pipelines with a refusal, 55 old or empty disks and 193
completed moves. **None broke a rule,** and no node crashed. The overload's own 48 connections got
216,770 results, 22,671 `TRYAGAIN` and 21,429 `TRYAGAINLATER`, also without a violation.

Eight runs were at `db4f7f19`. One each with etcd down, slow and rolled back was at `d34d715e`.

## Aimed faults

One shard, with a client that increments and one that reads on each copy:

- The disk of an orderly stop returns after its copy has acknowledged later writes.
- Two replicas elect without etcd. One of them returns with an old or empty disk, and meets the former
  primary while the other is absent.
- Random walks that leave nodes down or without etcd across several steps.

171 such episodes with 570,000 answers broke no rule, and writes resumed within 1.3 s of the last
fault's end. A paused node receives what its socket buffers hold, so the later 110 episodes mostly reset
its connections too. A fourth sequence restored one disk twice, and lost writes: bug 373.

## Outages that outlasted their faults

| Case | Ended | Verdict |
| --- | --- | --- |
| etcd is down, and two voters have restarted before either caught up, even after SIGTERM. All nodes run. | Within 3 s of etcd's return, where measured | As documented |
| etcd is down, one copy is on an old disk and has not caught up, and the primary restarts | The same | As documented. One such disk leaves its shards without a failover for the whole outage. |
| etcd is rolled back, and nodes restart | Healthy within 5 s of `recover-etcd`, which never needed `--accept-data-loss` | As documented |

The 28 s with a slow etcd overlapped several faults, and were not analyzed.

After a failover without etcd, `status` said `no primary is serving` and `Cluster unavailable` while
the shard served, because it asked only the primary in etcd's record. It now takes the primary of the
highest reported epoch. The test is `StatusReportsThePrimaryThatEtcdLacks`.

## The testers' reproductions

Of the 15 cases for bugs 123, 136, 137, 280, 310 to 314, 328 to 330, 335 and 336, twelve held just
before `d34d715e`.

| Bug | Result | Verdict |
| --- | --- | --- |
| 137, one of two scripts | Inconclusive | It passes `--accept-data-loss` without a dry run, [as before](review-of-earlier-reproductions.md) |
| 336 | 12,000 of 12,000 writes executed | The script is outdated. Its range removal no longer holds the key, and all 12,000 clients had their reply before they closed. It shows nothing about abandoned writes. |
| 335 | Goodput of 7.5% of the capacity, against a limit of 20% | Still open, as a known issue. 15 s after the surge, only 62% of the base load was answered. The machine was saturated. |

## Not examined

- The second fix of bug 373, `da20c74e`, ran in the simulator and in one aimed episode. The random runs
  on it were stopped unchecked, to free the machine.
- A second overload run sent no overload, because its recorder hung at its start, and was discarded.
- P4, P5, clocks, power losses that drop unsynced data, TLS, mixed versions, blocking commands, an etcd
  of several members, `resize --drain`, and an old disk together with a rolled-back etcd, which the
  assumptions exclude.
- Shards had megabytes, so a sync lasted seconds.
