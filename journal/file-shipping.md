# Which copies apply the log

## Problem

During a replacement, four copies applied, flushed, merged and compacted the same log. At 30,000 requests/s of the mixed workload that was a third of a replica's
CPU time: 6.0 s per sync, against 3.8 s for a copy that only stores the log. The receiver also replayed the whole log of its download before it could vote. A copy can take the finished files of another one instead, at the
price of link bytes, and of an index that it lacks when a failover or a read needs it.

| Copy | Design | Decision |
| --- | --- | --- |
| The replaced replica | Stores the log, and applies it only on demand | **Default** |
| The receiver | Takes newer checkpoints while they are cheaper than a replay | **Default** |
| The steady third copy | Has no index, and mirrors the other replica's checkpoints | `experiments/standby-copy.patch` |
| Any replica | Keeps its key index, and takes range runs or compaction outputs | Not built: a profile bounds the gain below 1% |

## Method

Unless noted, one 8-core VM ran the cluster and the load of `bench/moving-shard`: 2 GB of values, 4.4 to 4.7 GB of files, and a sync of 27 s. A script kept one loaded shard, and restarted
the nodes with temporary switches between trials, so the variants alternated on the same data. **No trial met the latency gates**, because the primary was near saturation on these VMs. The figures compare CPU time at equal
rates. Whether a compaction or a large merge falls into a trial moves a copy's time by up to 2.5 s. The generator checked every answer.

## The replacement

50,000 requests/s, three runs each. The middle columns are CPU seconds. "Deferral" includes the change of source that it needs.

| Variant | Writes/s per core | Replaced replica | Remaining replica | Receiver | MB/s | All link bytes, GB |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 20,262; 18,060; 18,826 | 6.2; 6.6; 6.9 | 4.9; 7.6; 5.1 | 6.1; 6.6; 6.7 | 170 to 171 | 5.9; 5.7; 5.7 |
| Updates alone | 19,316; 18,895; 19,412 | 7.2; 7.2; 6.8 | 5.5; 5.9; 5.3 | 6.2; 5.9; 5.7 | 167 to 171 | 6.1; 6.0; 5.9 |
| Deferral alone | 21,635; 20,411; 20,378 | 0.9; 1.2; 1.0 | 6.7; 7.8; 8.0 | 6.4; 6.9; 6.9 | 170 to 172 | 5.6; 5.8; 5.8 |
| **Both** | **21,789; 20,791; 20,432** | 1.2; 1.6; 1.8 | 8.7; 7.4; 8.2 | 5.6; 5.8; 5.8 | 166 to 171 | 6.1; 5.7; 5.9 |

The primary took 23 to 25 s in every trial. **Together they gain 10%: the deferral 9%, and the updates 1%.** The section on updates has a second, larger figure for them. The sync's duration and the disk writes of the receiver are
the same within 4%. The replaced replica wrote 380 to 460 MB instead of 580 to 650. Before the other optimizations of this version, at 30,000 requests/s, the gain was 6%: 9,679 and 9,810 against 9,171 and 9,240.

### The replaced replica defers its log

We set out to give the third copy files, and noticed that in a replacement one copy needs none: it is deleted at the end. Its indexes were in use only because it was the sync's source. So the source is now
the replica that stays, which has to produce new files anyway, and the replaced one stops applying. It still stores and acknowledges every batch, confirms reads and is sealed, so no safety argument
changes: to the protocol it is a replica whose apply lags. The work is not moved out of the measurement. It is never done, unless the copy is needed again.

[The source was the replaced replica](move-sources.md) so that the other one hides its queues from commits. That holds the other way round too. With several shards the new choice also spreads the uploads over several machines, instead of loading the one that is leaving.

It gains nothing while clients read from that replica or the primary spills cold reads to it, when the replaced copy is the primary, or in a repair. Then the copy applies as before. A [blocked reader](bug-412-replaced-replica-ignores-waiter.md) and a [change of the shard's slots](bug-413-replaced-replica-keeps-subscription.md) end the deferral too.

| Fault 15 s into a sync, 30,000 requests/s, one run each | Longest stall, before; now | The replaced replica |
| --- | --- | --- |
| SIGKILL of the primary | 166; 136 ms | Resumes after 0.5 s. The remaining replica leads. |
| SIGKILL of the remaining replica | 29; 88 ms | Resumes after 3.6 s. The p99 of single seconds was already up to 71 ms before this kill, so the difference is not attributed. |

The cost is in the second row at full size. The only replica left then replays up to 20 minutes of log, 5 GB, which is about a minute (estimated), before it could succeed the primary or be a source.
A shard with two voters cannot fail over after a crash in any case, but a planned handover waits. A restart of that copy also reads the longer log. So the backlog is bounded by a quarter of the other files.

What went wrong:

- **The deferring copy won an election.** Without a rule against it, writes stalled for 257 ms instead of 91 while it replayed 15 s of log. It now stands 2 s after the others.
- **It never resumed after the other replica was killed.** It waited for that replica's demotion, and the primary demotes nobody unless another replica is caught up, which meant "has applied". A replaced voter now counts once it stores the log.
  The same rule had made `status` unhealthy for the whole replacement.
- **A lost receiver was noticed after five minutes**, when etcd marks its node as down. The log leases, which every member gets anyway, show it after 16 MiB.
- **The old source order carried information.** A sync that had to skip the replaced replica knew that it was dead, and ran as a repair. Now a download is resumed at the higher priority when the shard loses a voter.

### The receiver takes newer checkpoints

After its download, the receiver asks for a checkpoint that covers at least half of its backlog. The offer shows the missing bytes before any is sent, so it can decline. It holds the previous, complete checkpoint meanwhile, and installs
that after any failure or 2 s of silence plus the expected replay time. It drops no log before the installation, and loads the indexes once, inside the sync's time. The progress and the rate that it reports count the first checkpoint only.

For 175 to 185 MB of log the first update was 112 to 236 MB, depending on compaction, and a second one 6 to 11 MB. The receiver then voted 0.1 s after its installation, instead of 1.0 to 1.2 s, but the updates took 0.6 to 1.3 s.

**Wrong guess: we expected as much from this as from the deferral**, because a replica spends 2.2 s on such a log at 30,000 requests/s. But the receiver only had to *apply* it before its promotion, which ran at 175 MB/s. Its flushes
and merges ran after the sync had ended. The update saves the receiver 0.5 to 1 s of the sync, 10 to 15% of its time, and costs 2 to 4% more bytes on the link.

That is near the noise of the first table, so we measured it again, at 35,000 requests/s and with the 5 s after the sync, which also include the start of a verification:

| | Deferral alone | With updates |
| --- | --- | --- |
| Writes/s per core | 14,783; 15,266; 14,879 | 15,599; 15,448; 15,614 |
| CPU seconds of the receiver in the sync | 7.4; 6.8; 6.6 | 5.9; 6.2; 6.1 |
| The same in the next 5 s | 1.2; 0.7; 1.0 | 0.5; 0.4; 0.5 |

So the updates gain 1 to 4% by the measured figure, and the receiver's backlog of flushes is gone too.

The first rule accepted four file bytes per log byte at 200 MB/s, from an assumed replay rate of 50 MB/s. That would have lengthened a busy shard's sync by seconds. The rule now assumes 100 MB/s, so an update takes about as long
as the replay at worst, except on a slower link, where it may still be as large as the skipped log. A slot import or a merge of the whole range index is declined.

Not tried: a new offer in the middle of the download. In one trial 396 MB of the first checkpoint had been compacted away by its end. But compaction avoids leased files and so picks those that are downloaded already, and the receiver would lose its complete fallback.

### The replaced replica as the prompt one

Its loop is idle, so we tried preferring it as the [replica that commits wait for](delayed-feed.md). At 35,000 requests/s the write p99 was 22, 28 and 16 ms, against 24, 22 and 25 ms, and the CPU time was the same. The primary's own
queue hid any difference. It is in `experiments/prompt-replaced-voter.patch`.

### On the throttled fleet

`bench/fleet --shard-size 500MB` on seven throttled 4-core VMs, 3,000 writes/s per shard, one replacement each. The caches had only 30 s to warm, and both variants missed the latency gates even without a move. That build spilled no cold reads to a replaced copy.

| | Before | Now |
| --- | --- | --- |
| Duration; rate | 75 s; 41 MB/s | 64 s; 46 MB/s |
| Writes/s per core | 9,200 | 9,035 |
| Write p99 of the median shard, before the move; during it | 28; 31 ms | 43; 25 ms |
| The same of the shard whose primary moved, during it | 66 ms | 170 ms |
| Link bytes sent by the leaving node | 27 MB/s | 6 MB/s |

One run each shows no CPU gain here: at this rate the log is small beside the fixed costs. The worst shard's primary had moved to the new node, whose cache was empty. We did not isolate why it was worse in one run.

## The steady third copy

In the patch, the last replica of a whole shard closes its indexes and polls the other replica for checkpoints. It downloads the files that it lacks, and releases its log only by publishing a whole, verified checkpoint. It loads its indexes
and replays when the membership changes or anything but a cold read needs them. It passed 200 simulator seeds with reads on primaries only. In an earlier 500, the only failures were staged files that an idle standby kept.

| | Three copies apply | Standby |
| --- | --- | --- |
| Shard at rest, 30,000 requests/s: writes/s per core | 13,120; 14,402; 14,368 | 14,625; 15,346; 15,051 |
| CPU seconds of the two replicas in 20 s | 4.4 + 4.5; 3.7 + 3.8; 3.7 + 3.8 | 4.1 + 3.0; 3.6 + 2.6; 4.0 + 2.8 |
| All link bytes, MB | 417; 414; 412 | 555; 559; 590 |
| Disk writes of the third copy, MB | 315; 316; 326 | 275; 282; 318 |
| The same with delayed feeds, on a slower VM that 50,000 requests/s overloaded: writes/s per core | 16,557; 15,634; 16,937 | 18,565; 19,008; 18,537 |
| CPU seconds of the two replicas; all link bytes | 10.7 to 11.9; 625 to 633 MB | 7.3 to 7.9; 801 to 880 MB |
| In a sync, 30,000 requests/s: writes/s per core | 9,679; 9,810 | 8,856; 9,316 |
| Fleet on one machine, 8,300 writes/s per shard: writes/s per core | 11,375; 10,848; 11,562 | 11,082; 11,841; 10,795 |
| The same: file bytes per log byte | 0 | 0.33 to 0.39 |
| Throttled fleet, closed loop: requests/s | 54,800; 57,100 | 25,100 to 26,400 |
| SIGKILL of the primary: longest stall | 71 ms | 93 ms |
| Until the third copy could take over, with 5.7 million keys | At once | 2.0 s after a failover; 5.2 s after the loss of the other replica |

- **It saves CPU time on one busy shard**: 7% in the first rows, and 14% once a commit had become cheaper, of which some is the overload's noise. At the user's rate it saves nothing measurable. It did lower the one-machine fleet's disk reads by a fifth, probably by leaving memory to the primaries; memory now follows the role anyway.
- **It loses the main job.** A replacement needs the standby as its source or as the next successor, so it loads its indexes inside the sync. A better policy could at most match the deferral, which also has two applying copies but ships no files, plus the receiver's index loading when the standby itself is replaced.
- **It halved the throttled fleet's capacity in its one run.** That run mixes three effects: a standby serves no cold reads; a restart had given one node four primaries; and the standbys downloaded whole shards again, because the restart changed their sources. Only the first is certain to last.
  But a standby also leaves one possible successor instead of two, so primaries cannot follow the load, and each change of source costs a full sync of 190 GB.
- **One failover is as fast, the next is not.** Loading is proportional to the keys, and a real shard has 65 times as many. A faster loader has since halved the 2 s.
- **It has a known defect.** A standby can install a checkpoint beyond a digest's address, and `pinkv verify` then reports it as not checked. That happened in one of two runs.

The user's shards run at the rate at which it gains nothing, and on the disks on which it loses, so it is no switch.

## Middle designs

A copy could keep its key index, and with it its cold reads and most of its takeover, and take only range runs or compaction outputs. A profile of the remaining replica during one sync at 30,000 requests/s bounds the gain. It is grouped by symbol name.

| Samples at 499 Hz | Applying | Deferring |
| --- | --- | --- |
| Kernel | 1,204 | 1,176 |
| Keys: apply and flush | 413 | 17 |
| Range index: apply | 105 | 5 |
| Range index: flush and merges | 73 | 6 |
| Value compaction | 28 | 0 |
| Other | 539 | 401 |

All four copies had 25,000 samples. Even free files would save 0.7% for the range index and 0.1% for compaction, per copy; a trial with a large compaction would show a few times that. Both need the two copies to cut their checkpoints
at the same addresses, and compaction outputs need identical segments, so a change of source would again cost a full sync. The cost is in applying keys, which no copy with an index can skip.
