# The whole-cluster simulator

## Problem

P1 to P5 depend on interleavings that real processes reach rarely and never twice. We need 100,000
runs a day on a shared machine, so a run may cost about 0.1 CPU seconds, and a failure must repeat.

## Checking histories

| Option | Verdict | Evidence |
| --- | --- | --- |
| Take the order from the committed log | Rejected. It trusts the system under test, and a record does not say which client sent it. | Reasoned |
| Search each key's whole history at the end | Rejected. It reports a violation long after the log lines that explain it. | Reasoned |
| Search whenever a key has no command in flight, and carry the set of possible states | Chosen. A failure prints at most 64 commands. | Not among the 50 hottest functions |

A write with an unknown outcome stays open forever and doubles the state set, so a key with three of
them becomes read-only and a new key replaces it. Values are 64-bit tokens that expand to bytes, which
keeps a state small and still verifies every byte of a reply. The same tokens, found in durable log
blocks, show that two disks hold a value when it is acknowledged.

## Other decisions

- **A violation aborts the process.** Failed invariants of the production code, sanitizer reports and
  failed checks then take one path. Worker processes run up to 32 seeds, and the parent requeues the rest.
- **Traffic is sparse, with bursts at protocol steps.** A handoff lasts a few milliseconds, which
  uniform traffic within the CPU budget would rarely hit. A seed executes about 1,200 commands.
- **Rare steps are always armed.** With one probability for all steps, 3,000 seeds put 3 faults at
  `failover.superseding_reservation`. The coverage of the fixed set would then depend on luck after every change.
- **Retention is judged from the tables on disk**, also as a power loss would leave them.

## Cost

The first 3,000 seeds took 0.13 CPU seconds each. The profile's top three entries of production code, 12% together,
counted the keys of every slot four times a second only to read a memory figure. Without that, and
without the leaks that made seeds wait 90 virtual seconds, a seed takes 0.11. The rest is flat: no
function is above 4%.

## What it found

See bugs-found.md. No seed lost an acknowledged write or had two owners; two had wrong answers about expiry. The
convergence and leak checks found most bugs: each was an error path that never ended.

Three checks were wrong at first:

- The two-disk check saw only successful durable writes. Recovery can also find and sync a write that
  was in flight. The check now falls back to the durable content of the files.
- After the checkpoint was made to keep the batch before its cut, the checker applied that rule to
  leases too, and blamed them for a segment that they never held.
- `status` was read once, immediately after convergence, before the primary's next lag samples. In
  one seed, packets that a fault had delayed were still in flight then.

A scenario at 4 KiB/s showed a cost, not a violation: a migration's lease is on the source's primary
only. After a failover there, the successor has truncated the log, and the copy starts again from zero.

## Independent check of the corrected checks and scenarios

| Subject | Verdict |
| --- | --- |
| Two disks | As strict as before: the fallback reads only content that survives a power loss. It accepts any two nodes that ever held the value, so a later truncation is left to the history check (reasoned). |
| Lease boundary | Correct. A lease at a segment's first batch needs no earlier byte, and the manifest's rule still covers the batch before the cut (reasoned). |
| `status` | Acceptable. It is no safety check, and the wait is bounded by four heartbeats (reasoned). |
| Expiry extended mid-copy | Strict: it failed when active expiry was changed to delete keys of unowned slots. A second migration attempt would have hidden that, so it now requires one import. |
| Two quick failovers | Too weak alone: it required one truncation, and at one of eight steps. `PrimariesOfTwoEpochsEachTruncateTheirTail` now gives both primaries a tail and requires two. |

## The first 100,000 seeds

Seeds 1 to 100,000 at commit c45f95e took ten minutes on 26 shared cores. 99,995 passed. Earlier, interrupted runs had found the bugs of
seeds 7605, 6357, 21897 and 34895 ([bugs-found.md](bugs-found.md)). That page also has the five that failed: 60091, 66004,
76952 (a key outlived its expiry), 83302 (leases exceeded their cap) and 86393 (`verify` met a full sync).

## Operations, backups and more commands

Those seeds used three operations and four key types. Drains, resharding, repair, scrubbing, backups, `FLUSHALL`, `WATCH` and scripts
had only met faults in a few real-process tests.

| Subject | Rejected (reasoned) | Chosen |
| --- | --- | --- |
| A backup's content | Parsing its files would duplicate the formats. As one long read of every key, it would exceed the 64 commands of a history segment. | Each history records the states that the key may have during the backup. A second cluster restores it and is read like the first. |
| An operation's effect | The final state proves nothing, because a later operation may undo it | Replay etcd's history: the goal must hold at some revision before the success |
| `FLUSHALL` | A write of unknown outcome on every key could never fail | A deletion for the shard's keys and a rejected command for all others. It is unknown only if slots moved meanwhile. |
| `APPEND`, `SETRANGE` | Whole strings in every state of the search | A string is an array of tokens of one size. Writes that overlap partly are left to unit tests. |

Each new check was tried against a temporary mutation, on seeds 1 to 550:

| Mutation | Failing seeds |
| --- | --- |
| A backup accepts an old checkpoint | 67 |
| A backup trusts the routing map | 1 |
| `EXEC` ignores `WATCH` | 136 |
| A migration ignores `FLUSHALL` on its source | 22 |
| `FLUSHALL` on the target deletes incoming slots | 1 |
| A drain succeeds before the copies have moved | 63 |
| A shard is removed before its handoffs are confirmed | 3 |
| The scrubber takes one read error for damage | 12 |
| A migration ignores a restore on its source | **0**. `RestoredSlotIsNotReplacedByTheEarlierCopy` was added, and fails at 4 of 13 steps. |

The most serious find came from the simplest rule, that a copy is discarded only after a bit flip. The cluster had repaired
files that a failed sync left undurable, so convergence never noticed. That rule needs a sync error and then a power loss, and fired in 2
of 24,000 fresh seeds. Comparing each named file with its durable content found the same bug in 1 of 1,500.

Nearly all reads used to hit a cache. In 12% of the seeds, a further client now fills up to 300 slots, mostly on nodes with 4 MiB.
That raised retried transactions from 16 to 151 in 1,500 seeds, and exposed a nondeterminism. A seed now costs about 0.2 CPU seconds.

Three failures were the harness's own, and no check changed for them:

- An operator's request was still sampling the load when the last checks began. They now wait for its reply.
- The `FLUSHALL` client slept longer than a removed copy keeps its port, and then asked only that copy for the slots. It now starts from a seed port.
- The last read-back sent 160 cold reads in one pipeline under a timeout of 300 ms. That reader now has 4 s in such seeds ([loosened-tests.md](loosened-tests.md)); the limit of two minutes for all keys stays.

A model that had not written these three corrections reviewed them and found them as strict.

## The second 100,000 seeds

While the code changed, 87,000 fresh seeds ran on its successive versions, and 1,500 under ASan and UBSan, which reported nothing.
Seeds 1,000,001 to 1,100,000 were kept for the end. Two of them failed: 1031383 (a shard
stayed down) and 1051512 (a redirect loop). The run started again after each fix, and **all 100,000 passed on the code of a016bd0**,
in 19 minutes on 20 shared cores.

That clean run repeats seeds whose failures had been fixed. The estimate for unseen seeds is the first result: about 2 failures in 100,000.

| In that run | Count |
| --- | --- |
| Virtual days; faults; executed commands | 24; 1.18 million; 175 million |
| Finished syncs; migrations; planned failovers; backups | 234,517; 202,532; 79,372; 88,629 |
| Finished replacements; drains; rebalances; shard additions; removals | 72,700; 14,079; 12,839; 20,191; 11,709 |

Every probe was reached, some only rarely: `migration.tail_truncated` twice, `transfer.released_file_lost` 42 times
and `key_index.compacted_in_parallel` 454 times. Those paths rest on their scenarios and unit tests.

The first scenario for 1031383 passed without the fix, because a replica won an election before it began to seed.
A regression test counts only after it has been seen to fail.

## Later ranges

| Seeds | Code | Failures |
| --- | --- | --- |
| 2,000,001 to 2,100,000 | a1e1c45 | 2007004 (`FLUSHALL` failed in a handover), 2082762 (leases exceeded their cap) |
| 2,100,001 to 2,104,000 | With those two fixed | 2100567 (recovery tore an acknowledged block, and committed writes were lost) |
| 2,200,001 to 2,300,000 | 744eefe | None |
| 20,000 with a temporary plan: disk errors in every faulty seed, and a fault every 80 to 300 ms | 744eefe | None |
| 2,104,001 to 2,106,000; 2,300,001 to 2,312,000 | 744eefe; 6b70cee | None |
| 3,000,001 to 3,100,000 | a4b2297 | 3071941 (a replica served an expired key) |
| **3,000,001 to 3,100,000** | **c47ebbe**, with that fixed | **None**. All 13 mutations are caught on this code. |

Four of 318,000 unseen seeds of the ordinary plan failed, each from a different bug, so expect one or two more in the next 100,000. Such a range takes 5.6 CPU hours.
A fix can change a seed's run long before its failure. The fix for 3071941 was therefore also enabled only from the fourth virtual second, which made that same run pass.

The bug of seed 2100567 came from the fix for seed 505203, which had accepted the risk of overwriting the last write. The 200,000 seeds before had missed it:
it needs a failed sync, a failed write, a power loss within the retry, and the loss of the only other holder's disk.

One more etcd call at a copy's start changed every run, and two scenarios failed. With 40 other seeds each, both proved to have passed by luck:

| Scenario | Failing seeds | Cause | Correction |
| --- | --- | --- | --- |
| `NextTargetPrimaryReusesTheFiles` | 19, then 0 | The simulated network ignored a download's window limit, so a power loss cost up to 3.6 MB in flight, of an 8 MB slot | It models the limit; the bound is unchanged. The model also counts unread bytes, so a real, slow receiver can lose more. |
| `WaitsUntilTheSuccessorsLinkIsNoLongerCongested` | 5, then 0 | The injected delay made a replica read time out before the handover began | Only those reads are excluded |

A model that had not written these corrections reviewed and accepted them. All 143 scenario tests then passed with eight other seeds.

## Ranges with damage, clock jumps and shared hosts

These faults changed every seed's plan, so the ranges above say nothing about this code.

| Seeds | Code | Failures |
| --- | --- | --- |
| From 6,000,001, stopped after at least 7,014 | cf33cdd | 6001482, 6007014 |
| 6,020,001 to 6,028,000 | bb9aa45 | 6021510, 6023716 |
| **6,030,001 to 6,046,000 and 6,060,001 to 6,070,000** | **6c7e656** | **None** |

| Seed | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| 6001482 | A new log stream decided to reset a seeding copy, waited for its installation, and then discarded the complete checkpoint | The reset fails, and the next stream applies the deletion rule | `SeedingTest.DoesNotDiscardACheckpointThatIsBeingInstalled` |
| 6007014, and 812464 on older code | An import reused a staged file of an earlier migration, which had been damaged since. Forwarding it closed the copy. | A migration verifies the files that it reuses. A full sync does not: it would read up to 150 GB again, and the repair can replace its files. | `ResumeTest.MigrationDoesNotReuseADamagedFile` |
| 6021510 | A merge read a damaged block of a slot that was dropped during the step. The file had left the live runs, so the error counted as fatal. | The step judges the runs that it read | Only the seed, until its run changes |
| 6023716 | A disk outage reset the count of I/O failures but not the delay between them. An unreadable voter that an election needed would have been rebuilt after 130 s. | Both restart together | `UnreadableFileScenario.DiskOutageDoesNotDelayALaterRebuild` |
| 700261 at d107681 | An import keeps its files until the log is truncated, so a repaired file of an idle shard stayed, and `damaged_file` with it | The condition ends when no index and no checkpoint has the file | `DamageScenario.ConditionEndsAlthoughAnImportKeepsTheRepairedFile` |

Before cf33cdd, that last state also kept a retained copy forever. Seeds 31177 and 812297 of older code end with the same message.
The fix for 6007014 changes that seed's run before its failure, so the seed proves nothing about it.

Two reports were not reproduced on twelve commits from 28afac7 to 8c77c30: a migration that retried forever because of its imported time (seeds 20006 and
20162), and a shard that never sealed (30240). The first error needs a node below format level 3, which no seed has. The second resembles 6023716 and the bug that 9717dad fixed.

A copy still closes as damaged if an import's file is damaged after its download and another copy then fetches it. No data is lost, but it costs a sync.
Refusing the request instead would stall a lagging replica, which needs exactly that file and asks only its primary.

## Seeds from 16,000,001

At commit 71f2405, two of about the first 5,000 failed. One was [bug 308](bug-308-tie-during-a-pending-step.md), and the other a [wrong check](loosened-tests.md#the-simulators-final-status-check).
Seeds 15,000,001 to 15,003,000 had passed at 981dd29.
