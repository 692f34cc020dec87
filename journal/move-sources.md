# Where a move takes its data from

## A sync: replica or primary

`bench/moves sync --data-size 1GB --rate 4300` on VMs with 500 Mbit/s links, one run each, at the same
time on different VMs. For the second row we inverted the first sort key in `FullSync::ChooseSource`.

| Source | MB/s | Write p50 before; during | Write p99 before; during |
| --- | --- | --- | --- |
| **The replica that is being replaced** | 51 | 4.4; 6.8 ms | 25; 25 ms |
| The primary | 45 | 5.8; 17 ms | 25; 42 ms |

A commit needs only one replica, so the other one hides the source's queues. Every reply and every log
stream passes through the primary's link. With one copy dead nothing hides the source: a repair from the
remaining replica got 38 MB/s at 1.29 times the p99. The primary was not measured for that case.

The source has since become the replica that stays, so that the replaced one [need not apply the log](file-shipping.md).

## Several transfers at once

Every repair took its shard's replica. In each of three losses on seven throttled VMs, at least one
node then sent two copies while another survivor sent none, and its link was the limit: 42 MB/s for both.
A shard that fits one slot group never uses its second source.

A repair now prefers the survivor with the fewest other uploads, and only then the replica. With one
copy dead, commits wait for both links, so the primary is no longer clearly the worse source (reasoned).

| Option | Verdict |
| --- | --- |
| Count the sources of running operations | Not enough. A lost node's repairs start within 100 ms, before any has reported its source. |
| Let the coordinator assign sources | It needs a new field in etcd, and would be outdated by the next failover |
| **Each receiver also predicts the choices of the lower shard ids** | They share the view and the rule, so they agree without a message. It is greedy, so three repairs among three nodes can still collide. |

The same counts order a migration's chain, whose last copy sends nothing, and choose its exporter, which
avoids the node that relays. Neither was measured. A planned sync keeps the replica that stays.

A repair's second download comes from the primary at a move's priority. The receiver used that class
too, which held it to 6 MB/s whenever the first source was slow. It now counts both as the repair.

## A source that restarts

The simulated transfer tests resent under 3% after a restart, but the first run on VMs resent 83%. The
replaced copy needed 20 s to open, and its primary removed it from the shard after 3 s. The receiver then
began again with another copy, whose files differ.

A replaced copy now stays a member while a placed copy is syncing, and the receiver waits for it for
30 s or half of the interrupted attempt. The first fix changed nothing (86%): the primary also classified
the syncing copy as failing, because it ignores acknowledgements from incomplete copies.
With that corrected, 0.05% was sent again (250 MB, one machine, throttled disks).

## A migration: fan-out or chain

The files go from a replica of the source through a chain of the target's copies. [Migration speed](migration-speed.md) compares that with a
fan-out from the target's primary: 7.0 s against 11.5 s.

## A planned handover that lost to its own side effect

In one run of five handovers, the second needed epochs 3 to 6. Sealing the primary closes its log
streams, the third copy took that for a failure, and a rival election superseded the handover. A sealed
copy now denies pre-votes until its candidate has had 400 ms. The longest pause of a run was 59 and 38 ms
before, and 34, 39, 42 and 59 ms after, so these few runs show no gain.

The later changes are in [Planned handovers](planned-handover.md).

## The soak's stalls

The first soak reported a stall of 4.2 s. We suspected that writes waited for a checkpoint. A two-minute repeat had stalls of 1.1 and 2.1 s,
but the shard acknowledged about 1,300 writes in each 500 ms of them: only single connections stood still. The closed loop keeps megabytes in
flight, which saturates the primary's link, and its kernel counted hundreds of retransmission timeouts. The durations match their
exponential backoff. `TCP_THIN_LINEAR_TIMEOUTS` changed nothing (22 and 23 intervals with a write over 1 s) and was not kept. The benchmark now
also counts intervals without any write.
