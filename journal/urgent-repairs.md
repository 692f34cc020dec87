# Urgent repairs

## Problem

On nodes with 3,000 IOPS, 150 MiB/s and 500 Mbit/s that served clients, a repair ran at 15 to 18 MB/s
where 55 fit (bug 322). A shard of 150 GB then has two copies for 2.6 hours. That rate is the floor of
all background work: the commit latency of a throttled disk always looks congested, and a repair had
only a higher weight. An empty spare doubled the time again, because it had the fewest copies and so
received all of them, two at a time (bug 323).

## The rate

`RepairShare` gives each direction at least 48 MB/s. Above that, a second controller for the disk
decides, with 2 ms of tolerance instead of 0.5, within the link's rate and the disk's quota. The
other classes keep their rates. `max-transfer-rate` and the pause of a handover still apply.

| Option | Verdict |
| --- | --- |
| No pacing up to 200 MB/s | Rejected (reasoned). A throttled disk would stall commits in every period, and a full link drops the packets of log streams. |
| A floor of 90% of the measured throughput | Rejected (reasoned). Each end takes the other's pacing for the capacity, so both ratchet down. With only one end pacing, the other's clients are unprotected. |
| Only the tolerant controller | Rejected (reasoned). It guarantees nothing when the repair itself causes the stalls of an IOPS cap. |
| **A fixed floor and the tolerant controller** | Chosen at first. But the floor saturated a link below 500 Mbit/s or a slow disk, so it now [yields to a standing queue](#a-floor-that-fits-a-slow-link-or-disk). |

Simulated, on a disk of 150 MiB/s of which commits take 31:

| Tolerance | Repair, MiB/s | Commit p99, ms |
| --- | --- | --- |
| 5 ms | 117.3 | 16.9 |
| 3 ms | 117.5 | 16.9 |
| **2 ms** | 116.5 | 1.8 |

## A floor that fits a slow link or disk

With links of 200 Mbit/s, the return of a paused replica that lacked an import made writes wait for
almost 4 s (bug 327). `RepairFloor` tells saturation from a throttle's stalls by the *lowest* delay in
each 100 ms. If that exceeds 15 ms on the link ([now 4 ms](link-controller.md)) or 50 ms on the disk, and is not falling, the floor
drops by a quarter. For the link, [its controller](link-controller.md#delays-that-the-transfer-does-not-cause) has since replaced this, because latency bursts met the rule too. It recovers by 1 MB/s per second. A new repair rises from 8 to 48 MB/s in 2 s.

| Step | Why |
| --- | --- |
| One slow window lowers the floor | The first version. Not kept (reasoned): one long stall can fill a window. |
| A recovery of 1 instead of 2 MB/s per second | The simulated link then got under 70% of its rate or too long a queue, so decreases now stop while the queue drains |
| The low start | At 48 MB/s the queue is full before the first window ends. Its own gain is within the noise. |
| A saturated disk also caps the repair's ordinary share | The simulated commit p99 was still 128 ms. Probably the ordinary controller, whose probes do not stop the floor, took the queue for its baseline. |

| Measurement | Fixed floor | Now |
| --- | --- | --- |
| Simulated link of 25 MB/s: longest queue | 200 ms, its limit | Under 60 ms for 16 of 20 seeds |
| Simulated disk of 60 MiB/s, of which commits take 31: repair, commit p99 | 28.8 MiB/s, 140 ms | 22.0 MiB/s, 51 ms |
| Processes, 200 Mbit/s: longest write at the replica's return | 3,936 and 3,846 ms | 865 ms; earlier steps 540, 921, 988 and 1,613 |
| Processes, 500 Mbit/s and 3,000 IOPS: repair | 32.2 MB/s | 32.0 MB/s |

The processes ran on a machine with a load of about 100, and each figure is one run. The case's limit
of 500 ms is still missed. Whether the rest is the machine, the replica's log catch-up or the repair
was not examined.

## The target

Among the nodes that keep hosts and zones distinct and have room, a repair takes the one with the
fewest downloads, and only then the one with the fewest copies. An overloaded node counts as a third
slower. The view has no sizes or rates, and shards are about equal, so the unit is one copy. The cost is
that a spare gets one copy instead of four, until a rebalance. Draining a node that is down uses the
same rule.

## Four repairs on seven VMs

Eight shards at 8,300 writes/s each, on 500 Mbit/s and 3,000 IOPS. A server is cut off and drained. One run per
row, on the same VMs. The times count from 2 s before the cut.

| Version | GB | First bytes, s | Last bytes, s | End, s | MB/s onto the spare; onto the serving node |
| --- | --- | --- | --- | --- | --- |
| Before | 7.5 | 10 to 23 | 100 to 112 | 122 | 38; 41 |
| The link's probe | 6.6 | 9 to 13 | 58, 66, 96, 96 | 106 | 53; 43 |
| Before, again, with a starved survivor | 7.3 | 5 to 16 | 86 to 125 | 133 | 40; 34 |
| The probe, spread sources and no update, with two starved nodes | 7.3 | 4, 11, 13, 50 | 51, 79, 97, 105 | 106 | 39; 39 |

**Three zones of two servers leave two targets,** the spare and the lost node's neighbor. That one receives 3.7 GB
beside 9 MB/s of its own logs and 5 of the new copies', which takes 77 s. With the probe its link carried 57 to 62 of
62.5 MB/s, so the pacing is no longer the limit. Its log round trip was 11 to 18 ms instead of 6 to 9; the mean commit
of all shards took 11.9 ms, against 12.2. Using the other zones' nodes would halve the time, but each such copy would
have to move again, and a large cluster has no shortage of targets (reasoned).

The last row's copies became voters 1 to 4 s after their last byte, instead of 5 to 10. That run showed three more
faults. Their corrections have unit tests. [On VMs](fleet-speed.md), all four repairs then started at once and took 96 to 104 s, but one source still sent two copies in every run.

- Two repairs shared a source, because the other survivor was `cpu-starved`, which outranked the uploads. It no longer does.
- That source [did not yield](link-controller.md#wrong-guesses) below 48 MB/s.
- One repair started 36 s late. It waited for the spare's third download, which tied with the second one of a starved
  node at the assumed factor of 1.5. The second row measured 1.2, and the factor is now 4/3.

| Other time | Seconds | Change |
| --- | --- | --- |
| Two repairs shared one source's link | Up to half of their rate | [Sources are spread](move-sources.md#several-transfers-at-once) |
| The wait for a [checkpoint update](file-shipping.md) that never came in time | 3.3 to 4.5 | A repair skips the update on a link that is slower than the replay |
| The source's checkpoint, before the first byte | 1.5 to 19 | None. Starting from the previous one needs a second offer. |
| Loading the indexes, on a disk at its IOPS cap | 1.6 to 11.5 | None |

## Measurements

`bench/throttled-moves repair` kills a node and times its copies' syncs from their start to their
promotion. One run on a busy machine, before the sync by slot range, with shards of 250 MB and 40,000
requests/s: 40.8 MB/s, or 69% of the spare bandwidth, and a write p99 of 42 ms against 27 ms before
the failure. The downloads ran at the floor, at 46.5 MB/s. Starting and installing took 2 s of each
17, which larger shards amortize.

| Link | Before: MB/s, share of the spare bandwidth | After |
| --- | --- | --- |
| 500 Mbit/s, idle machine | Not measured | Not measured |
| 2,000 Mbit/s, so that the disk is the limit | Not measured | Not measured |

A machine's four copies of 190 GB go to four nodes. At 150 MB/s each that is 21 minutes, and 30
minutes need 106 MB/s. The default `repair-delay` of 10 minutes comes before that, unless the
operator drains the node.
