# Checking the promises on real processes and machines

## Problem

The simulator replaces io_uring, threads, TCP and etcd. A second check has to use the real ones, and
judge only what clients receive and what is on disk.

## A checker without search

| Option | Result |
| --- | --- |
| Search for a linearization | Exponential in the unknown outcomes, and one run has hundreds (reasoned). Kept as the oracle of a unit test: both checkers agree on 20,000 random histories. |
| Plain SET and GET with unique values | A lost write that is overwritten before a read leaves no trace (reasoned) |
| Append to one value, as in list-append tests | APPEND logs the whole string, so the cost is quadratic (reasoned) |
| **Each write reveals its position** | `SET GET` returns the predecessor. A leaderboard transaction increments a version and copies it to a receipt key, which resolves an unknown outcome afterwards. |

Objects are checked one at a time. A synthetic history with one object of each kind, each about the
size of a 30-minute run (1.8 million operations, 2,471 unknown), took 39 CPU seconds and 0.9 GB.

## Runs on separate VMs

Four 2-core nodes with four shards, three etcd members and one client machine. `pinkv-bench` sent
5,000 requests per second over 40 MB, 16 processes recorded, and migrations, failovers and node
replacements ran throughout. No run had a violation or a lost write, and `verify` passed after each.

| Faults | Seconds | Acknowledged recorded writes, reads | Unknown writes | Migrations, failovers, replacements | Longest stall |
| --- | --- | --- | --- | --- | --- |
| Power loss: 5 of one node, 5 of all (once with all of etcd) | 110 | 41,000, 174,073 | 533 | 22, 48, 10 | 6.9 s |
| 13 partitions of 5 s (3 one-way), 4 pauses | 130 | 29,348, 127,897 | 383 | 3, 35, 4 | 12.7 s |
| Two nodes destroyed and replaced in turn; the second returned after the load | 130 | 38,133, 150,544 | 116 | 143, 45, 6 | 0.8 s |
| Partitions of 3 s (also one-way and partial), pauses, 10 power losses (3 of all nodes) | 200 | 49,237, 199,672 | 598 | 159, 74, 11 | 4.8 s |
| 20 IOPS disks, 20% packet loss, pauses, 4 power losses; a 16 MiB lease cap | 150 | 29,619, 111,573 | 492 | 134, 50, 14 | 7.1 s |

The first two runs preceded both fixes below, and only the last had both. This power loss keeps
completed direct writes, and any fsync saves all renames, so it says little about a missing sync.
That rests on the simulator.

The second run finished only three migrations. Each failover of the target restarted a 21 MB download
from zero, so one migration took 57 s. A retry now [reuses the files](migration-retries.md). The recorder now mostly moves single slots.
In the same run an etcd member returned from a partition and left etcd without a leader for 3 s. Later
runs used etcd's `--pre-vote`. The stalls during partitions were not analysed further.

## Repeating the VM check after later fixes

A model that wrote none of the system repeated the check with the same layout, load and moves, now with
passwords and the cluster secret, without TLS. Each run began with empty data directories, and these are all the runs.
None had a violation, a wrong answer or a lost write. Each cluster became healthy, and `verify` passed.

| Server commit | Faults | Seconds | Acknowledged recorded writes, reads | Unknown writes | Migrations, failovers, replacements | Longest stall |
| --- | --- | --- | --- | --- | --- | --- |
| 147fece | Power loss: 3 of one node, 1 of all; 3 partitions; 2 pauses | 170 | 50,451, 191,461 | 508 | 316, 78, 24 | 3.1 s |
| e89396e | Power loss: 5 of one node, 3 of all (once with all of etcd); 6 partitions; 4 pauses | 250 | 73,542, 280,739 | 758 | 436, 111, 33 | 6.0 s |
| c45f95e | Power loss: 4 of one node (once for 30 s), 2 of all (once with all of etcd); 4 partitions; 3 pauses; a 16 MiB lease cap | 210 | 71,102, 273,639 | 596 | 360, 91, 22 | 4.8 s |
| 1a07c3d | Power loss: 2 of one node (once for 15 s), 1 of all; 2 partitions; 1 pause; a 16 MiB lease cap | 100 | 37,329, 148,361 | 272 | 184, 46, 14 | 3.0 s |

Pauses and partitions (complete, partial and one-way) lasted 4 s. In each run, one of the power losses was followed by
deleting that node's data directory. The 16 MiB cap revoked 21 log leases and aborted one full sync.
No file sizes were monitored, so these runs do not check P5, and check P4 only through answers and digests.
Commits after 1a07c3d, including the rewrite of a staging table in df749bb, were not run on VMs.

Their logs had four kinds of unexpected message. None affected data.

| Message | Cause | Change |
| --- | --- | --- |
| "has no voter on node", five planned failovers | The target stopped being a voter after the request was accepted. In 2,000 simulator seeds this happened 13 times; where the log excerpt showed why, a replacement had removed the target, it was demoted, or its disk was lost. The VM runs replaced nodes throughout. | Not a bug. The message now says to repeat the command. |
| "the durable log does not contain the cut", one sync | The receiver lost its log stream until the primary had revoked its log lease, and got a new log that began after the checkpoint it was downloading. It noticed only at the end. 7 times in those seeds. | The download stops as soon as the log is replaced: `SyncAbandonsACheckpointThatPrecedesItsNewLog` |
| "did not authenticate", between nodes with the same secret | A caller that cancels during the handshake, as an election does once it has enough replies, looked like one that had rejected the server's proof | A client with another secret now sends an empty proof, and a mere disconnect is not logged: `WarnsOfAWrongSecretButNotOfACancelledCall` |
| "no batch at address", two migration attempts | In the one that was analysed, the source had just failed over to a new copy whose log began after the migration's checkpoint | See below |

### Two observations about migrations

**12 to 16% of the migration requests got an error.** This is the documented refusal of a migration whose slots another one is still
moving. Three processes drew their slots from the same 13, so a request met one of the two others with a probability of up to 2/13. On one
machine without faults, three processes had 9 errors in 150 requests, all "operation N is still migrating slots", and one process had 0 in 87.
The VM runs did not keep the error texts, so their share is inferred from this.

**Three attempts failed with "no batch at address".** The lease pinned the log only on the copy that had sent the files, and the target asked
whichever copy was primary for the tail. After a failover that copy had truncated those addresses, or had been seeded after them. The attempt
aborted safely and the next one succeeded, but it copied everything again, so a run that was longer than the time between two failovers could
never end. The target now takes the tail from the copy that holds the lease; see [retries](migration-retries.md).

## Promises that nothing checked under faults

A model that wrote none of the server listed what the README and the manual promise, and compared that with the checks.

| Promise | Check on real processes before | Added |
| --- | --- | --- |
| An acknowledged write survives (P1); reads are linearizable and show a prefix (P2) | History rules, `pinkv-bench` | |
| A refused write is never executed, and an unknown one at most once | `refused-write` | The same rule for scripts and WATCH |
| A slot has one owner (P3) | `two-owners`, but a refused migration was recorded as unknown and excused one change of owner | Refusals are recorded as such |
| Leased data exists (P4) and fits the cap (P5) | File sizes, in two tests on one machine | The same monitor on every VM |
| Keys expire on time, stay expired, and migrate with their expiry | Only that a 30-day TTL is kept | Three expiry rules |
| MULTI and scripts are atomic; WATCH detects a change | MULTI on one sorted set and two counters | A model of 72 strings, hashes and sets; `watch` |
| APPEND, SETRANGE, COPY, SMOVE, and the growth of a value into the range index | Differential tests without faults | That model |
| A scan cursor is valid across copies, failovers and migrations | None under faults | `incomplete-scan` |
| A backup has every write acknowledged before it | Under migrations, with one changing key and no fault | Each backup is restored and checked as a read |
| Planned operations leave no outcome unknown | Not from a history | `--no-faults`, and no unknown outcome in `pinkv-bench` |

Treating a backup as a slow read needed no new rule: `stale-read` is its promise, and the content rules check that it splits no transaction.
For expiry, every write is one that cannot reverse a key's progress from created through extended to expired, so unknown
outcomes need no search.

A disconnect during a planned operation cannot itself be the violation. The recorder sends requests to copies that have just been removed, and
one run without faults had 42 writes without a reply. The rule is that such a write was not executed.

The first expiry runs failed twice, with replica reads 4 and 6 ms after the deadline. That is the deliberate 10 ms
[lag of the logged time](expiry.md), which the manual did not state. It now does, and the rule allows exactly that for reads.

Each of these temporary changes to the server was run once against one fault test:

| Mutation | Result |
| --- | --- |
| Keys outlive their deadline by 100 ms | `late-expiry` |
| The primary's clock is 100 ms ahead | `early-expiry` |
| EXEC ignores WATCH | `watch` |
| An abandoned script commits its writes | `transaction-content`, `refused-write` |
| SETRANGE pads with spaces | `transaction-content` |
| A scan cursor skips one hash | `incomplete-scan` |
| A backup takes any checkpoint | `stale-read`, `backward-read` |
| A handover does not wait for pending commits | **Not caught** by the recorder, which has few writes in flight. After `pinkv-bench` was also required to have no unknown outcome, 2 of the 4 tests without faults failed. |
| A read index does not refresh the logged time | **Not caught**: under load, every batch refreshes it. The simulator has idle shards, and [catches it](mutations.md). |

`reverted-expiry` and `planned-disruption` have failed only on constructed histories. No history covers clock jumps, which
would void the expiry rules, or `rebalance` and `remove-shard`, whose migrations the recorder does not see. The simulator has these.

## Throttled VMs at peak load

Five 3-core nodes hold five shards, and are limited to 150 MiB/s, 3,000 IOPS and 500 Mbit/s. They run with passwords, the cluster secret and
`--threads 2 --memory 256MiB --checkpoint-interval 5s`, without TLS. Three etcd members, `pinkv-bench` and the recorder have their own VMs.
`pinkv-bench --connections 8 --replica-reads` runs a closed loop. The recorder has 24 clients, and keeps two migrations, a planned failover, a node
replacement and a backup running. The large leaderboard migrates and one shard is verified in turn, with 20 s between rounds.
Every 3 s the retention monitor pauses each node, typically for tens of milliseconds and sometimes for 0.3 s, so these runs measure no latency.

| Profile | `pinkv-bench` | Nodes |
| --- | --- | --- |
| Large | `--data-size 1500MB --value-size 128-8192 --members 1000000 --pipeline 32` (16 in the first run) | `--segment-size 8MiB --lease-cap 256MiB`; up to 2 GB of files each |
| Small, for more handoffs and syncs | `--data-size 80MB --members 100000 --pipeline 128` | `--segment-size 2MiB --lease-cap 32MiB` |

A random fault starts 4 to 14 s after the previous one ends, without waiting for recovery. Only an empty or old disk waits, for up to 9 s, until `status` has shown
every shard healthy; otherwise it is skipped. An old disk is a copy of the paused node's directory, taken 4 to 22 s earlier.

These shorter runs followed the changes as they were made. Each began with empty directories. In each, the read-back and `verify` passed, and no node crashed.

| Commit | Profile | Seconds | `pinkv-bench` writes | Recorded writes | Migrations, failovers, replacements, backups | Longest stall | History and files |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5fd7e63 | Large | 787 | 2,219,962 | 231,836 | 192, 301, 8, 37 | 30 s | Passed |
| 2aac43f | Small | 767 | 16,703,364 | 235,428 | 610, 337, 75, 112 | 21 s | Passed |
| c072305 | Large | 871 | 3,962,920 | 224,730 | 200, 297, 7, 27 | 37 s | **Four samples over the cap** |
| 9bdb73e | Small | 630 | 15,661,132 | 216,440 | 540, 296, 72, 109 | 3.2 s | **`early-expiry`** |
| 2f6cfcc | Large | 430 | 2,481,563 | 136,214 | 104, 167, 7, 11 | 6.7 s | Passed |

- **Over the cap, by up to 4.8% for 10 s.** The node was the source of four syncs while `verify` read one of its shards. The first guess was either that
  reader or the new spare segments. The monitor then listed what it counts, and four minutes of 095d4dd with half the cap and no fault gave one such sample: 100 MB were
  leased, the cap was 134 MB, and 49 MB were unleased files of the shard under `verify`. No lease keeps those, so P5 excludes them, but the guarantees had not said so.
  The four earlier samples have no such list, and are attributed to `verify` only by their time. The monitor's rule is unchanged.
- **Keys expired 101 to 124 ms early**, with a tolerance of 100 ms. The VMs' clocks had drifted for 70 minutes: ten minutes later one node was 143 ms ahead of the recorder.
  The tolerance is unchanged. The clocks are now set before a run, and their offsets are logged.
- **A sync kept a wiped source for 30 s**, twice, while its shard had two copies. The source was matched by node name, although it had become a learner. This is fixed.
- **A 25 MB migration took over 15 attempts** and more than a minute without any fault, because each planned failover restarted its copy. Migrations now reuse their files.
- The stall of 30 s followed a power loss of all nodes and then of one. A restart took 10 to 13 s at 5fd7e63, and a shard then needs all three copies.

Two attempts at the full check, with the large profile, were stopped before their read-back because the server changed. Neither history had a violation:
9c007f3 for 11 minutes with 171,991 recorded writes, and 3c45163 for 7 minutes with 121,225.

The first had six consecutive samples over the cap, by up to 22%, **with no `verify` running**. At most 43 MB were leased. The other 285 MB were unleased files of two copies
that had just installed checkpoints, and were deleted within 45 s. Both shards had been verified during those syncs. A test on one machine confirmed that such a copy
replays the digest record and reads a whole checkpoint after the command has ended. That this reader kept the files is inferred: the unthrottled
test retained nothing. The work is wasted, because nobody asks for that digest. It is [no longer done](content-digest.md#digests-that-nobody-asks-for).

## The first full check

Commit 5c4d794036ec0c2bd5a910b60cd698b5fdf4aace **passed**, in its only run: the large profile, 1,888 s of load, and 30.6 minutes from the first fault to the last.

| Fault | Count |
| --- | --- |
| Power loss of one node; of all running nodes; of one etcd member | 15; 27, once with all of etcd; 5 |
| Pause of 4 s, once of 10 s; SIGTERM | 21; 6 |
| Partition of 3 to 6 s: two-way; one-way | 18; 14 |
| Empty disk; old disk, on a node with copies | At least 9; at least 6. At least 19 more were skipped because a shard was not healthy. |
| 30 IOPS with 10% packet loss | 1 |
| Destroyed and replaced machine | 2, one of them unplanned |

| Check | Result |
| --- | --- |
| History: 490,276 acknowledged writes, 6,581 unknown and 126,182 refused; 1,517,819 reads, 1,044,115 of them from replicas | No violation. The check took 11 s on seven cores. Clock offsets were -9 to 64 ms. |
| Moves: 492 migrations by the recorder, 594 planned failovers, 13 node replacements, 73 restored backups | A sync was listed in 97% of the status samples, and a migration in 96%. Every operation ended. Four failovers and three syncs failed because their target had left the shard. |
| `pinkv-bench`: 9,504,665 writes, 18,740 unknown; 6,345,290 reads; a read-back of 1,624,100 requests | No wrong answer, lost write, error or timeout |
| Files: 2,712 samples | No leased data was missing. The peak was 99.0% of the cap. |
| `verify` | Passed at the end. Of 44 during the faults, 9 were complete, 26 partial and 9 did not run; none had a mismatch. |
| Logs | No crash and no error |

The VM service lost one machine about 25 minutes in, for an unknown reason. That node's log, file samples and disk faults are missing from these figures.
It was replaced, without a throttle, only after the load. In the last five minutes, the replacement that targeted it therefore made no progress, two or three shards had two copies,
and no disk fault was allowed.

**One shard was unavailable for 51 s.** The only other stall above 12 s was the deliberate one at the start, where a voter with the newest log stayed paused.

### The 51 s outage

The shard had the voters n0 and n1, and a learner n2 that was syncing from n0. Three partitions were injected during the outage, and n1 lost power. For about 15 s after
its restart no fault was scheduled between the voters, yet no election succeeded. The first guesses were the election's backoff, a half-open connection and
the choice of an etcd member. All were wrong: a failed pre-vote is repeated within 150 ms, on new connections, without etcd. n0 looked idle only because
an unchanged error is logged once.

The logs show that **n0 and n1 could not reach each other** in that time. Times are seconds after the outage began.

| Time | Observation | Conclusion |
| --- | --- | --- |
| 26.7 to 28.8 | n1's first pre-vote ran for the whole 2 s timeout. A grant from n0 would have let it pass, and a denial or veto would have ended it early. | n0 did not answer n1 |
| 28.8 to 35.2 | The same copy on n0 answered eight migration requests from n4, on the same port | Its listener and event loop worked |
| 25.6 | n4 promoted n1's copy of another shard 0.2 s after it had opened | n1's network worked |
| 26.3 to 43.1 | n0 was the serving primary of a third shard, and its log stream did not reach n1's copy. That copy began to catch up 4 ms after n4 took over. | The other direction failed too, in code that has no part in elections |
| 6 to 48 | The learner's sync stayed at 306 MB through four attempts, while its syncs from n4 advanced | n2 did not reach n0 either |

pinkv keeps no state per remote host that two shards share, so the cause lies below it. n1 and n2 were the far side of the first partition, which suggests that the VMs' network
did not restore those two links of n0 until the third partition healed. That part is inferred: nothing probed the links independently. With its two voters apart and
its learner incomplete, the shard has to wait.

`RestartedVoterNamesItsUnreachablePeerAndElectsOnceTheLinkReturns` separates two voters for 50 s and restarts one. It gives the same "cannot seal" message, and the shard
serves within 3 s of the link's return, without any change to the election. What changed is that the error now names each request that failed, and why.

The learner could have ended the outage sooner by starting again from n1, which took 11 s later on. It waits 30 s for a source that has delivered data. That stays
(reasoned): on a large shard, starting again costs far more than 30 s.

## The second full check

Commit c47ebbe7bdaea13c745b187ad5f760913a757290 **passed**, in its only run: the large profile, new fault seeds, 1,927 s of load, and 31.6 minutes from the first fault to the last.

| Fault | Count |
| --- | --- |
| Power loss of one node; of all nodes; of one etcd member | 18; 12, once with all of etcd; 2 |
| Pause of one node for 1 to 12 s; of one etcd member for 4 s; of all of etcd for 10 s | 9; 7; 5 |
| Partition of 3 to 6 s: two-way; one-way | 27; 15 |
| Empty disk; old disk | 15; 9. Ten more were skipped because a shard was not healthy. |
| SIGTERM; 30 IOPS with 10% packet loss; destroyed and replaced machine | 8; 2; 1 |

| Check | Result |
| --- | --- |
| History: 678,263 acknowledged writes, 4,877 unknown and 116,272 refused; 2,167,759 reads, 1,494,317 of them from replicas | No violation. Clock offsets were -10 to 45 ms. |
| Moves: 646 migrations by the recorder, 735 planned failovers, 21 node replacements, 75 restored backups | A sync was listed in 94% of the status samples, and a migration in 99%. Every operation ended. Six failovers and 14 syncs failed because their target had left the shard. |
| `pinkv-bench`: 13,160,547 writes, 21,543 unknown; 8,782,524 reads; a read-back of 1,722,484 requests | No wrong answer, lost write, error or timeout |
| Files: 3,492 samples | No leased data was missing. The peak was 99.9% of the cap. |
| `verify` | Passed at the end. Of 45 during the faults, 19 were complete, 23 partial and 3 did not run; none had a mismatch. |
| Logs | No crash and no error |

Three shorter runs preceded it, all without a violation: 5af38f0 (large, 5 minutes), c6ae8bc (small, 5 minutes), and a4b2297 (large, 11 minutes). The last was stopped
before its read-back, because the simulator had found an expiry bug in that commit. **The VM runs missed that bug.** It needs a shard whose only expiring key is uncommitted.
No VM run has TLS, zones, a full disk, clock jumps, `rebalance`, `drain-node` or `remove-shard`.

### Outages

This run added two probes. One writes to every shard each 0.1 s, and logs gaps over 0.5 s. The other sends heartbeats between the machines, which shows
when each fault really began and ended. No partition outlasted its schedule.

| Outage | Longest |
| --- | --- |
| After a power loss of all nodes, while a voter stayed paused | 17.7 s |
| A shard with two voters, while one of them restarted | 9.5 s, of which 6 s without power |
| A power loss of all nodes for 1.5 s | 6.2 s |
| 30 IOPS and 10% packet loss on one node, for 5 s | 5.1 s |
| The part of any outage after a node's restart; after a partition | 4.7 s; 1.1 s |
| While only etcd was paused | None |
| **No fault explains it** | **0.7 s**, during the read-back with seven syncs running. The gap includes the probe's interval. Its cause was not analysed. |

Ten outages over 1.5 s began in a healthy shard without a power loss of all nodes. In six, the primary was alone on one side of a partition, and the other two voters had no majority of etcd.
In three, one voter was partitioned while another was starting. One, of 1.7 s, was during a pause to copy a disk.

**A replacement can lose its third voter.** A partition of 5 s separated both the copy being replaced and its syncing successor from the primary. The primary keeps
a failing replaced copy only while its successor responds, so it removed an intact copy. The shard had two voters for a minute, and two later faults of one node stopped it for 7.4 and 4.4 s.
No promise is affected, and this is not changed yet.

## The third full check: damage, clocks and overload

A model that wrote none of the server listed the promises of this release, and how each could be refuted.

| Promise | Refuted by |
| --- | --- |
| P1 to P5, atomic transactions, scans and backups | The history rules, the read-back and the file samples, as before |
| One wrong clock moves no expiry by more than a second | `early-expiry` or `late-expiry` by the recorder's clock, which no fault touches; a 30-day key of `pinkv-bench` that is gone |
| After all clocks return, new TTLs work and expired keys stay expired | The same rules at their usual tolerance from one second later; `reverted-expiry` |
| Damage in different records of several copies costs nothing | Any error that is not a refusal, a failed read-back or `verify`, a closed copy |
| A lease goes before a write is refused; a full or stalled node stops no shard | An error or a stall while the other voters work |
| Overload is not failure | A stall above 1 s outside a fault |
| A half-isolated node is repaired; a renewed certificate is reloaded | `status`; a node that exits on SIGHUP |

The expiry object could not judge a jump of all clocks: its clients create a key repeatedly, so one that expired early may rightly exist again. The new
TTL object writes each key once. `--clock-faults` excuses only the keys that were in use during a jump. Without that file, the history of the first run has
710 expiry violations, so the rules do see the jumps.

The machines and the node settings are those of the large profile, now with TLS on all ports, `--repair-delay 30s` and `--scrub-interval 5m`. One
`pinkv-bench` has 700 MB without TTLs and a million members. Another has 400 MB of carts and sessions, and starts after the jumps of all clocks, which
would rightly expire them. Rebalances, drains and `verify` run beside the recorder's moves. The schedule of faults is fixed. Files are sampled every 5 s.
A probe writes to 20 slots every 0.1 s with a timeout of 1 s, so a primary that falls silent shows as at least that.

| Commit | Load | `pinkv-bench` writes, reads | Recorded writes, reads | Migrations, failovers, replacements, rebalances, backups | Result |
| --- | --- | --- | --- | --- | --- |
| Before the repair of records | 5 min | - | - | - | A trial of the scripts. The bit flips closed the copies and stopped every shard, which is the known fault. |
| d107681 | 966 s | 5,841,588; 4,087,376 | 198,165; 598,277 | 292, 227, 21, 7, 0 | No violation; **stalls in the read-back**. Every backup was refused, because the script gave it no cluster secret. |
| 826424e, second half of the schedule | 384 s | 2,823,168; 1,987,921 | 85,904; 248,105 | 66, 108, 7, 3, 12 | No violation |
| **dbe4e40** | 945 s | 5,292,417; 3,702,893 | 168,422; 515,305 | 295, 220, 19, 15, 41 | **No violation**, in its only run of the schedule |

In the last three the read-back and the final `verify` passed, and no node crashed. At dbe4e40, 1,072 file samples peaked at 97.4% of the cap,
a sync ran in 74% of the status samples and a migration in 63%, and the clocks ended within 25 ms of the recorder's.

| Fault at dbe4e40 | Count |
| --- | --- |
| Power loss of one node; of all, once with etcd | 3; 4 |
| Pause of a node for 4, 22 and 55 s; of etcd for 10 s | 3; 1 |
| Partition of 5 to 50 s, of which 2 one-way, and 2 half isolations | 6 |
| Empty disk; old disk; full disk; disk with 20 or 30 IOPS | 2 each |
| One clock off by -90 days to +90 days, twice from a node's start | 8 |
| All clocks off by ±30 s or ±90 days, once from the start | 5 |
| Bit flips in value and range files, on all nodes at once | 285 in 4 rounds |
| Renewed certificates with SIGHUP; SIGTERM | 1 each |

**One node held no copy for nearly the whole run**, because the replacements kept choosing the other retired node. That voided seven faults: two
clock jumps, an old disk, a one-way partition, a full disk with a power loss, and the 30 IOPS disk.
A further 125 s on the same cluster aimed those kinds, except the old disk, at nodes with copies, under a 40 MB load. Its 969,901 and 24,569 writes had no loss
or wrong answer, and `verify` passed, but **its history failed `unexpected-error`** ten times; see the last finding. Its longest stall was 3.9 s, on a primary with 30 IOPS and 10% packet loss.

### Findings

| At | Finding | Afterwards |
| --- | --- | --- |
| d107681 | For two minutes of the read-back, writes stalled for 1.0 to 1.4 s again and again, and `status` showed serving shards as down. Cold reads filled the block queue of the 3,000 IOPS disk. With 4,096 GETs outstanding a lone SET took up to 1.05 s, and both event loops slept in `blk_mq_get_tag` in half of 40 samples. This probably was the unexplained 0.7 s of the second check too. | Reads in flight are limited per node. Neither later read-back had a stall above 1 s. |
| d107681 | Ten planned failovers reported a timeout of 30 s. Of the eight that were examined, all ran during a clock jump, five with one wrong clock: the planner compared its wall clock with another node's. | None in the later runs |
| d107681 | A bit flip in an import that the copy was forwarding closed the whole copy. It was synced again, and nothing was lost. | Unchanged, and [documented](../docs/damage.md) |
| dbe4e40 | A bit flip in a range file's block index closed the whole copy at its restart, with the same outcome | Unchanged, and [documented](../docs/damage.md) |
| dbe4e40 | A primary whose disk was filled at once revoked its leases, and then answered 484 writes with `ERR the disk is nearly full` in the 1.4 s until it had handed over to a replica with 6 GB free. Clients do not retry that error. | Those writes now [wait for the handover](disk-reserve.md#holding-writes-for-the-handover), and end with `MOVED`. |

### Stalls at dbe4e40

Every stall above 1 s began with a fault.

| Cause | Longest |
| --- | --- |
| A voter paused for 22 s, 30 s after another node's disk was emptied. Three shards still had two voters, and their syncs read from the paused node. | 23.9 s |
| A power loss of all nodes and etcd for 2 to 3 s; of all nodes for 1.5 s | 5.8 s; 4.1 s |
| A partition of 6 s in two halves; a one-way partition of 5 s. Some slots resumed after 3.5 and 2.4 s. The others, only as it ended: the probe can stay on a cut-off primary while that side's seeds name it (inferred). | 5.7 s; 4.7 s |
| The primary's disk fell to 20 IOPS | 2.4 s |
| SIGTERM and restart of one of a shard's two voters | 2.1 s |
| A paused, isolated or powerless primary of a shard with three voters | 1.9 s |
| A clock jump, a full disk, a paused etcd, or bit flips | None above 1 s |

### On one machine

27 cases, written from the descriptions of the faults, pass at dbe4e40: damage on two copies with the third drained, a record that no copy can read, the return of
its last intact instance, a replacement whose two nodes pause, a file that cannot be opened, salvage; six clock cases through migration, failover, restart and restore,
one with data that 0.2.0 wrote under a wrong clock; shared hosts, a second cluster, replies against Valkey, KEYS, HTTP, secret files, an expiring certificate, the memory limit
and etcd's space alarm. One of them upgrades four nodes from 0.2.0 in turn, under checked load with TTLs, 81 migrations and 32 failovers: no violation, error or unknown outcome.

Not covered by this check: a missing sync, zones or shared hosts on VMs, a destroyed machine, `remove-shard`, a clock that drifts, read errors of a real device,
the default lease cap on a small disk, a drain that completes at dbe4e40, and the aging of a shard.

### Changed tests

The same model read every change to an existing test, check or mutation of this release.

| Test | Judgement |
| --- | --- |
| `PowerLossAfterAFailedSyncKeepsTheLastDurableWrite` | Weakened: it retried after any error of the first recovery. It now accepts only an I/O error. |
| `NextTargetPrimaryReusesTheFiles` | Its limit of 1.35 on the total became one before and one after the fault, because the bytes in flight vary. At the first step they added up to 1.70, and now to 1.45. A repeated transfer still fails. |
| `CommitPacingTest`, `test_interrupted_command_is_atomic` | The same assertions, with a fault that no longer depends on placement or speed |
| Tests that expected a discarded copy or a shared future time | They encoded the faults. Their replacements require the repair, or the true time. |
| The fixed seeds | New kinds of fault change each seed's plan, so only the mutations show what they still catch |

## The fourth full check: the faster paths

Since dc1e1e0 the server has gained staged requests, a delayed feed of the third copy, deferred applying, cold reads from other copies, movable event loops, worker threads
and a cheaper sync. A model that wrote none of the server read those changes for lost writes, stale answers, refusals of executed writes, object lifetimes,
unverified bytes and compatibility with 0.2.0, and found no fault. It then repeated the third check at e990f73, in one run of a fixed schedule.

Five servers had 3 cores, two event loops, 256 MiB, 3,000 IOPS, 150 MiB/s and 500 Mbit/s each, with TLS, five shards and a lease cap of 256 MiB.
Two closed loops used 900 MB of plain data and 300 MB of carts and sessions. An open loop sent 15,000 requests/s to hot keys, and a closed loop added 16 bursts.
A replica that is read gets no delayed feed and defers nothing, so the recorder read only primaries for half of the time. The throttles were removed for the read-back.

| Load | `pinkv-bench` writes, reads | Recorded writes, reads | Migrations, failovers, replacements, rebalances, backups | Result |
| --- | --- | --- | --- | --- |
| 972 s | 9,351,162; 12,744,757 | 231,002; 705,263 | 293, 292, 20, 8, 24 | No violation in the history, no loss or wrong answer, no crash. The final `verify` passed. **11 of 996 file samples were above the cap**; see below. |

A sync ran in 84% of the status samples and a migration in 79%. Of ten `verify` runs under load and faults, one passed,
five lost the connection to a node or a copy, and four exceeded the script's timeout of 60 s.

| Fault | Count |
| --- | --- |
| Power loss of one node; of all, once with etcd | 4; 2 |
| Pause of a node for 4, 6 and 20 s; of etcd for 10 s | 3; 1 |
| Partition of 6 to 14 s, with a one-way partition and a half isolation | 5 |
| Empty disk; old disk; full disk; disk with 10 to 30 IOPS | 1; 1; 2; 4 |
| One clock off by ±90 days; all clocks off by 30 s or ±90 days | 4; 3 |
| Bit flips in value and range files, on all nodes at once | 264 in 4 rounds |
| Renewed certificates with SIGHUP; SIGTERM | 1 each |

### Findings at e990f73

| Finding | Afterwards |
| --- | --- |
| For 50 s one node kept up to 419 MB of obsolete files. Leases pinned at most 183 MB of them. The rest was unleased, and had grown since a `pinkv verify` of that shard, which the script killed 100 s before the files went. The node that runs `VERIFY` continues to poll the copies after its client has gone, because `CancelAbandonedReads` treats every `PINKV` command as a write. So the copy kept its checkpoint. The cause is inferred from the times and the code, and was not reproduced. | As at dc1e1e0. Fixed after the check: `VERIFY` now counts as a read, and `VerificationEndsWhenItsClientHasLeft` tests that. The VM run was not repeated. |
| Two retained copies had an empty log segment after a power loss, and were closed as damaged. The script had copied their files for the old disk without `fsync`, and the VMs write dirty pages back after 600 s. The copies that the server had opened in between were intact. | An error of the script. Nothing was lost. |
| In a trial without faults, a planned handover stalled a shard for 0.6 to 1.1 s when 90 clients reconnected with TLS. The event loop was computing P-384 key exchanges, which the machine's OpenSSL policy selects. | Unchanged. **The run used 28 connections, and 16 more in a burst**, so it did not show this stall. |

### Stalls at e990f73

Every stall above 1 s began with a fault.

| Cause | Longest |
| --- | --- |
| A power loss of all nodes and etcd for 3 s; of all nodes for 2 s | 6.0 s; 4.8 s |
| A partition of 6 s in two halves. New primaries served after 1.5 s; the probe spent the rest in timeouts on the cut-off side (inferred). | 4.0 s |
| An isolated; a paused; a powerless primary | 1.9 s; 1.6 s; 1.1 s |
| The primary's disk filled. Its writes waited, and ended with `MOVED`. | 1.7 s |
| The primary's disk fell to 20 or 10 IOPS | 1.6 s |
| A clock jump, a paused etcd, or bit flips | None above 1 s |

Not covered: a missing sync, a destroyed machine, drains, zones, the error hints with stock clients, and `RESTORE` of compact encodings, which was only read.
The logs show deferred applying, and a profile of the trial shows reads from other copies. Nothing recorded whether the input tick or the send threads were active.

### Upgrade from 0.2.0

Four nodes on one machine, with 128 MiB each and 300 MB of data, were upgraded in turn at 8,000 requests/s, with replacements from old to new nodes and back.
At e990f73, 2,162,196 writes and 1,442,285 reads of `pinkv-bench`, and 222,762 and 664,204 of the recorder, had no violation, through 576 migrations and 262 failovers.
Both versions' `verify` passed. The longest stall was 4.6 s, on a disk that other jobs saturated. The run had no TLS, and no copy deferred applying.

### Tests changed since dc1e1e0

| Test | Judgement |
| --- | --- |
| `PrefetchTest` | Weakened: nothing checked any longer that a repeated key is read once and a blind write reads nothing. `RequestStagerTest` now does. |
| `MemoryShareScenario` | Its ratios fell from 5 to 4 and from 3 to 2. That is looser, but follows from the weights, and equal shares still fail. |
| `NodesThatReturnTogetherKeepTheirCopies` | Stricter: it waits for events, not for a time. |
| Tests of `CLUSTER NODES`, `RESTORE` and the memory budget | They require the new behavior. |
| The other tests and the mutations | As strict as before. The seed list is unchanged, but every fifth seed now has 4 MiB and a slow disk. |

## Writes that outlive SIGKILL

A C program locked a directory, submitted 32 direct writes of 1 MiB and killed itself. Its parent took
the lock and read the last block twice. The content changed in between in 14 of 30 trials. A pending
request keeps its file description, and so a `flock` on the file: waiting for that gave 0 of 30, after
at most 71 ms. The node now does so. Registering the directory's descriptor with each ring would
depend on the order of the ring's teardown (reasoned).

## Measuring P5

The first monitor counted every obsolete byte against the cap, and both tests failed. That was wrong:
a checkpoint can make more than the cap obsolete with no lease at all. The breakdown also showed a
real defect, a deletion backlog that lasted for seconds. The monitor now counts a file once a lease
has kept it, or once it outlives a further checkpoint. With unchanged caps and loads, the ten-sync test
failed in 1 of 3 runs before the fix and 0 of 11 after it. The peak equals the cap.

## Mutations of the server

| Mutation | Result |
| --- | --- |
| Reply before the commit | `stale-read` |
| Replica reads without a read index | `stale-read` |
| No cap | The file sizes exceed it |
| The log is released despite leases | A leased address is missing |
| A restarted disk is trusted | The old-directory tests fail, but by a timeout: the cluster does not recover, so the history is never checked |
| Primary reads without confirmation | **Not caught** by the pause tests; presumably the resumed primary notices its lost quorum first. Added `test_primary_answers_no_read_that_it_cannot_confirm`. |

## Independent check of the replaced tests

- **`CopyMonitor` is as strict as P5 for the files that it sees.** Its exclusions are those of the
  promise, and a missing lease entry only delays a file's count by one checkpoint. It samples, so it never
  counts a file that no sample found in a manifest or lease, and it ignores the receiver. The ten-sync
  test now ends by requiring that no node has such a file. Between samples, only the simulator checks the cap.
- **It also counted a segment that the checkpoint needs.** The ten-sync test failed once, one segment over
  the cap. A checkpoint keeps the batch that ends at its cut, with or without leases, and that batch can begin
  in the previous segment. Eight runs with three times the samples during stalls had 34 over the cap, each by no more than
  those segments. With them attributed to the checkpoint, as in the simulator, eight such runs had none.
  The committed test's cap, load and timing are unchanged.
- **`test_primary_answers_no_read_that_it_cannot_confirm` was weaker than P2.** It accepted any error, and
  covers only GET. It also passes without confirmations if the GET is 400 ms late, because the primary
  has then noticed its lost quorum. It now requires a refusal or a timeout.
  `ReadIsolationTest.IsolatedPrimaryAnswersNoKindOfRead` sends 11 kinds of read at the instant of the
  partition, in virtual time. With confirmations removed from the server, it reported all 11.

A second reader checked the later correction that attributes the segment of the batch ending at the cut to the checkpoint. The store keeps
that segment with no lease at all, so it is not a byte that only leases keep alive. The cap, load and timing are unchanged, and the
allowance for leftover segments fell by one.
