# The size of a slot group

## Problem

[Sync by slot range](sync-by-slot-range.md) cost the receiver four times the CPU time of the
whole-shard sync, with 1 GB in 30 groups. Every file spans most slots, so each group takes a part of
each file. The receiver creates, allocates and syncs a file for every part, and later merges them.

A group had half of the lease cap, and at most 64 segments. That gave these counts:

| Shard | Groups | Mean part |
| --- | --- | --- |
| `bench/hot-sync --sizes 1GB`, cap of a fifteenth | 30 | 0.3 MB |
| `bench/moving-shard --shard-size 1300MB`, 2.3 GB of files | 4 | 3 MB |
| 150 GB of values, 200 GB in 5,000 files (calculated) | 47 | 0.9 MB |

All figures below are from a machine with a load of 60 to 120 on 32 cores and one shared disk. The
counts hold. The rates and CPU times show only a direction, and no gain in speed is claimed.

## What was not the cause

- **Gaps between groups.** The next download began 10 to 30 ms after the previous one, and up to
  220 ms later if it needed a newer checkpoint. The download already overlaps the installation.
- **Checkpoints of the source.** Up to four groups in a row used the same one.
- **Groups in the main job.** They finish sooner than the whole shard, because the key index is built
  during the download. The copy was complete 0.3 s after its last byte, against 2.3 s. The first sync
  ran at 164 MB/s and a second one at 138, against 141 for the whole shard. The receiver used 0.31
  cores under `perf`, against 0.16 without it. A tenth of its profile was the search for a free
  inode: ext4 without a journal skips those that were deleted recently.

## Changes

**A group follows the write rate.** A lease pins what the shard writes meanwhile. Half of the cap
suits a shard that writes twice as fast as its sync, and the mean shard writes at a fiftieth of
150 MB/s. The 30 groups above had no revocation.

| Option | Result |
| --- | --- |
| Double the group until a lease is revoked | Not built. Every sync of a busy shard would pay for revocations. |
| The source reports what the lease pinned | Not built. That is 0 until a checkpoint follows a compaction, and then jumps. |
| The receiver compares the bytes that it got with the bytes that the shard logged | Chosen. It needs no message, and gives each source a size of its own. |

The next group may last until the shard has logged a quarter of the cap, and may be four times the
previous one. Revocations still halve an upper bound. The largest group became an eighth of the
shard if that exceeds 64 segments. That is the trade-off: a source that dies for good costs up to
25 GB of a 200 GB sync instead of 4 GiB. A source that comes back still resumes by chunk. The full
shard took about 10 groups with parts of 5 MB (calculated). The main job kept its 4 groups, because
64 segments bound them. A planned move now has [a higher limit](#a-planned-move-takes-halves).

**A power loss costs a 64th of the sync, not of each group.** Each group synced its files and
rewrote the staging table at every 64th of its own size, which is every second file of a 41 MB group.

`bench/hot-sync --sizes 1GB --rate 25000`. Transfers are paced adaptively there, so the other users of
the disk set the rate. A slower sync also applies more log per GB. The runs with one letter ran side by side,
except that A's ran minutes apart.

| Version | Run | Groups | Revocations | MB/s | Receiver, s/GB | With its compaction | Source, s/GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | A | 30 | 0 | 74 | 7.0 | 7.5 | 4.8 |
| | B | 30 | 0 | 34 | 9.2 | 9.9 | 7.4 |
| | C | 34 | 2 | 20 | 11.1 | 11.5 | 10.2 |
| Only the sync interval | B | 30 | 0 | 62 | 7.1 | 7.8 | 5.3 |
| | C | 31 | 0 | 38 | 7.7 | 8.2 | 6.5 |
| Both | A | 9 | 0 | 90 | 3.8 | 4.8 | 2.9 |
| | B | 14 | 0 | 37 | 7.4 | 7.8 | 6.3 |
| | C | 12 | 1 | 48 | 4.9 | 5.5 | 4.4 |
| | D | 10 | 1 | 63 | 3.7 | 4.4 | 2.8 |
| | D | 9 | 1 | 126 | 3.3 | 4.5 | 2.2 |
| Whole shard, with a cap of its size | D | 1 | 0 | 131 | 1.3 | 1.9 | 1.5 |

## Making groups cheap

In 0.5 the main job's receiver still took 0.30 cores, and 0.19 with a single group. One group for
every shard that fits the cap would gain a full-size shard nothing, and a dead source would again
cost [the whole sync](bug-324-sync-waits-for-a-dead-source.md).

Unless noted, the figures are from a machine with a load of 30 to 70 on 32 cores, on which one binary
varied by up to 1.7 times between runs. One loaded cluster with the settings of `bench/moving-shard`
held 600 to 650 MB of values, which is 1.2 to 1.4 GB of files, at 30,000 requests/s. Its nodes restarted
with each binary, so a source often had the parts of an earlier sync.

| The receiver's profile, CPU ms; one run each | Before: 4 groups | Before: 1 group | Before: 11 groups | After: 2 groups | After: 8 groups |
| --- | --- | --- | --- | --- | --- |
| Creating files | 448 | 61 | 506 | 56 | 100 |
| Syncing files | 176 | 113 | 154 | 104 | 210 |
| Compaction, without its kernel time | 222 | 0 | 138 | 4 | 78 |
| Verifying chunks, which shows the machine's speed | 79 | 79 | 51 | 63 | 61 |
| All | 4,160 | 2,699 | 3,724 | 2,138 | 3,129 |

The last two columns have all four changes below, including the rejected one.

### Rejected: keeping the parts

A part has the sections of its whole file, so merging parts seemed to save only files. In
`experiments/keep-slot-group-parts.patch`, a segment that spans an eighth of the shard's slots counts
as an eighth of a file of eight times its size, up to 32,768 files. In the simulator, a receiver of 8 MB in
8 groups then wrote 13.0 instead of 18.6 MB.

**The wrong guess was that the merge gains nothing else.** It also sorts the files by slot, so the
groups of the next sync take whole files. Two clusters side by side, each with 350 MB of values in groups
of 70 MB at 15,000 requests/s, and four syncs in a row:

| | Merged | Kept |
| --- | --- | --- |
| First sync: CPU seconds of the receiver; in the next 2 s | 3.28; 0.73 | 2.54; 0.09 |
| Later syncs: the receiver | 2.21; 1.87; 1.88 | 3.27; 3.81; 3.56 |
| The source | 1.86; 1.72; 1.78 | 2.64; 2.77; 2.76 |
| Their duration, s | 6.6; 4.7; 5.0 | 14.8; 6.9; 7.3 |
| The receiver's value files | 235 to 284 | 1,087 to 1,208 |

It gains a third once, and loses more in every later sync. A full-size shard may differ: its parts are ten
times as large, and compaction may replace them before its next sync. That is not measured, so parts are merged.

The policy had two more faults. Its first version gave every narrow segment a low weight, and daily
imports of one slot left 503 files instead of 150 in `AgingTest`. Finding the span of every file in every
plan took 0.004 cores on each copy. The patch has neither.

### A planned move takes halves

A planned move keeps three copies, so a lost source costs only time. Its groups may now grow to half
of the shard, as far as the write rate allows. If all files fit half of the cap, no rate can revoke the
lease for them, and the first group has that size too. A repair keeps its eighth, and a planned move
that loses a voter continues in such groups.

| GiB per group of a shard of 192 GiB, from the planner | Before | Now |
| --- | --- | --- |
| The cap is twice the shard | 4, 16, then 24 | 96, 96 |
| A cap of 10 GiB and 2 MiB/s of log, or 200 GiB and 25 MiB/s | The same | 4, 16, 64, 107 |
| A cap of 10 GiB and 25 MiB/s | 4, then 15 | The same |

| The receiver's CPU seconds, alternating, both changes together | Before | Now |
| --- | --- | --- |
| Default settings: 4 groups, now 2 | 3.97; 3.60; 2.91 | 2.81; 2.56; 3.79 |
| `lease-cap` of 48 MiB: 5 groups, then 3, in the first pair | 2.87; 2.39; 2.80 | 2.24; 2.70; 2.49 |

Those runs also kept the parts. In the one with 3.79 the receiver wrote 190 MB more, presumably to compact garbage.

**The cost:** a source that dies for good costs a planned move up to half of the shard instead of an
eighth. Unless its node is drained, the sync first waits half of that group's time for it, which is up to
6 minutes at full size instead of 1.5. The shard has two copies meanwhile, but for less time than a new
repair would take. The last group's index is loaded, and its log replayed, after the last byte. That should
lengthen a full-size move by 5 to 10% if the disk is not its limit (estimated).

### Index ranges of the whole shard

The loader divided each group into 32 slot ranges, and each range reads every file. A seeding copy now
uses the range size of a restart with all groups so far, which bounds its memory in the same way. Ten
equal groups take 94 ranges instead of 320, and two take 48 instead of 64 (calculated). A unit test
with a group of an eighth, where the smallest range of 1 MiB limits the gain, has 6,848 reads instead of 8,560.

### A block group per copy

Creating a file took up to 0.5 ms, three quarters of it in `recently_deleted`. Without a journal, ext4
passes over each inode of the block group that was freed in the last minutes, and all copies on the
file system shared one group. The node now sets the `T` attribute on its data directory, so that
ext4 spreads the copies. With 8 groups, creating files fell from 354 and 504 ms to 100.

**This is a gain only on ext4 without a journal,** and mostly where several nodes share it and take
checkpoints every fraction of a second, as in the benchmarks. A production node will hardly notice it.

### The idle VM showed no gain in the main figure

Three alternating runs of `bench/moving-shard --shard-size 650MB --members 2500000 --rate 45000`, each
of three syncs in a row, on an idle 32-core VM. "After" has the halves, the index ranges and the kept parts, but not
the block groups. The cache had only 3 to 7 MB, and no run met the gates.

| | Writes/s per core | Cores of the primary | Source | Receiver |
| --- | --- | --- | --- | --- |
| Default groups, before | 15,869; 15,920; 15,513 | 0.97; 0.97; 0.99 | 0.33; 0.32; 0.34 | 0.35; 0.35; 0.36 |
| After | 15,206; 15,145; 15,027 | 0.99; 1.06; 1.06 | 0.36; 0.34; 0.36 | 0.33; 0.31; 0.31 |
| Groups of 120 MB, before | 15,453; 15,227; 13,958 | 0.91; 0.93; 1.02 | 0.35; 0.35; 0.36 | 0.44; 0.45; 0.48 |
| After | 14,266; 13,864; 13,189 | 0.95; 1.00; 1.03 | 0.38; 0.40; 0.43 | 0.49; 0.50; 0.53 |

**The figure fell in all six pairs,** by 3 to 9%. The receiver gained 0.02 to 0.05 cores with default
groups, and lost 0.05 with ten. The write p99 was higher too: 18 to 38 ms against 14 to 25.

- The kept parts explain the loss with ten groups, and were removed after this measurement.
- **The primary's 1 to 9% are not explained.** It takes no part in the sync. In a profile the increase is
  spread over unrelated functions and the kernel. The new commit ran second in each pair, on a host that
  was slowing down.

### The final state

On an idle VM with 1,300 MB of values, the receiver took 0.23 and 0.22 cores at 55,000 requests/s, against 0.30 and 0.29
at `d3ac0156`, which is 4 to 5% of all copies. These changes alone, still with the kept parts, gave 0.22 to 0.23
against 0.28 to 0.30 at 45,000/s, and the primary's loss did not recur. [All runs](release-0.6-measurements.md) are in their own entry.

Before that, two clusters ran side by side on the busy one, each with 350 MB of
values at 15,000 requests/s, through seven syncs in a row. The first took 15 s on both, the others 4 to 6.

| CPU seconds | Receiver, before | After | Source, before | After |
| --- | --- | --- | --- | --- |
| Default groups | 1.39; 2.00; 2.07; 1.64 | 1.31; 1.68; 1.77; 1.47 | 2.10; 1.49; 1.64; 1.26 | 1.87; 1.55; 1.68; 1.28 |
| Groups of 70 MB | 3.44; 2.09; 1.95 | 3.09; 1.57; 1.54 | 1.88; 1.53; 1.72 | 1.68; 1.31; 1.52 |

The receiver takes 6 to 25% less in every pair, which is about 4% of all four copies. With groups of a fixed
size, that is the gain of the block groups and the index ranges. The primary took 3.05 s before and 3.15 s after,
on average.

### Not built

| Option | Result |
| --- | --- |
| One lease and whole files, downloaded in bands of slots. A failure turns the finished prefix of each file into a group. | Bounds the loss at any size, with the cost of a single group, which is within the noise of two. But the lease could release no file before its end, every file would be partial after a restart, and it needs a new request. |
| One physical file per group | Changes the manifest, the collector, the scrubber and salvage, to save about a twentieth of the receiver |
| No compaction on a seeding copy | Only moves the work to after the sync |
| Installing the first half late, and updating both by newer files | The [updates](file-shipping.md) gain 1 to 4% for a whole sync, and no index would load during the download |
| Fewer writes of the download table | It is written 64 times plus four times a second. A power loss in a short transfer would cost more than the 5% that `RestartTest` permits. |
| Faster directories | Decoding takes 5.5 ns per section, encoding 6.5, and iterating 6.2. A reader in registers gained nothing repeatable. All of it is 3% of the receiver and 1% of the source. |
| `vmsplice` | A probe with direct reads and writes, in s/GB for sender and receiver: copying 0.38 to 0.46 and 0.19 to 0.24; `vmsplice` 0.28 to 0.32 and 0.20 to 0.26; `splice` from the file 0.51 to 0.62 and 0.32 to 0.42. That is 0.02 cores per sender, for [credits in the protocol](bulk-path.md#not-built). |

## What remains

The floors of 0.10 cores for the receiver and 0.15 for the source are missed. With two groups, in one
profile of each:

| Share of the CPU time | Receiver | Source |
| --- | --- | --- |
| `recv` and `send`, over half of it copying and clearing pages | 16% | 27% |
| Files and disk | 20% | 14% |
| Wakeups, the loop and `malloc` | 30% | 32% |
| Loading the index, and page faults | 14% | |
| The log: applying, flushing, merging and checkpoints | 10% | 23% |
| Checksums, directories and the transfer's own code | 10% | 3% |

With their disk operations, the sockets take 1.5 times the probe's time on the source, and twice on the receiver. No function of pinkv has over 4%. **A migration** has
three such receivers, two of which also send, and its source shard has no idle replica. Its profile is
equally flat, and only the block groups apply to it.

- **A lease can be revoked within its first second,** whatever its group's size is. Compaction catches
  up on the garbage that the previous lease deferred, and replaces files of the checkpoint that the
  new one pins. That halves the group for nothing. Halving only if the shard has logged much during
  the attempt would avoid it, but pacing relies on reaching the smallest group.
