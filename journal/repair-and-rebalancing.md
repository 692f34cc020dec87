# Repair and rebalancing

All comparisons are reasoned. The counts come from `tests/unit/placement/balancing_test.cc`.

## Detecting a lost node

Failover needs no node liveness, but repair must know that a node has been gone for minutes.

| Option | Cost at 1,000 nodes | Verdict |
| --- | --- | --- |
| An etcd lease per node | 100 keep-alives/s at a 10 s period | A node cut off only from etcd looks dead while its copies are healthy |
| Every planner probes every node | 10^6 probes per round | Quadratic |
| Infer it from demoted voters | None | A slow copy is demoted too, and the last replica never is |
| Each node probes its successor by name | 33 probes/s in total, two writes per loss | Chosen |

A prober walks past silent nodes, so adjacent failures are covered. Two flags, `is_down` at half the delay and `is_lost` at its end,
replace a timestamp: no clocks are compared, and every node behind a partition is counted as down before the first is lost. With one flag,
repairs would start for the first 20% of them. A node that can reach etcd clears a wrong flag itself, so a node that reaches etcd but no
peer is never repaired automatically. `status` shows it as down.

## Scheduling moves

Repair has no operation record: it is a function of the flags and placements, so it stops when the node returns. If the best destination
already receives two copies, the move waits, because the next best may be in a zone that the shard uses. Losing 20 of 1,000 nodes with
4,000 shards spreads about 240 copies over more than 200 receivers. The limit can be exceeded briefly, because two planners with
different views may edit different placements.

## Free disk space

Publishing each node's free bytes would make a growing cluster write to etcd all the time, and sampling them when a command is given would
leave out automatic repair. So a node publishes one flag, with hysteresis: it lacks room for the two copies that it may receive at once. It takes
its own largest copy as their size, since `rebalance` keeps shards similar; a node without copies asks another one. The flag ranks below zones,
because no later move undoes two copies in one zone.

## Choosing slots

Balancing bytes and writes separately is vector packing and needs swaps, which move more data. The sum of both shares is one number, and
slots then move only from above the mean to below it. The price: a shard with many bytes and few writes counts as balanced against its
opposite. Slots heavier than the mean are left out of it; otherwise all other shards would look underloaded forever. The first
version still counted the hot slot's own shard as unbalanced, so every rebalance shuffled a few slots among the others. The moves are fixed
when the command runs, since replanning on one-second samples might never converge.

Once one shard was outside the tolerance, the planner brought every shard to the mean. On 180 VMs it undid 30 skewed pairs with 291 migrations, most of them
a few slots of noise, in 73 s. Now it pairs the heaviest shard with the lightest and stops at 7.5%. For the same skew in `ShardsWithinTheToleranceAreLeftAlone`,
277 migrations of 1,240 slots became 33 of 1,044; the skew itself is 30 migrations.

## Removing a shard

The obvious design lets the planner delete a shard whose route is empty. It can lose data: an import may be activated and serving before
its claim is published. Only the shard's log knows, so its primary deletes the records, in the coroutine that also runs imports. Copies
are deleted only on an entry in `removed_shards`; an absent record may just be undecodable.
