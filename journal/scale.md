# Scaling to 180 nodes

The question was what breaks between 4 nodes and 180. The figures are in docs/performance.md. The data path needed no change; the control plane needed two.

## A lost zone takes an etcd member with it

The first run of `bench/scale local` with 180 nodes paused the zone of etcd's leader and stalled slots for 4.9 s, against a target of 3 s. Over that run,
157 elections failed with an etcd timeout. Three things added up:

- Every node used the first URL of `--etcd`, so one member served all watches.
- An election's first transaction went to a silent member, or was forwarded to a leader that was gone. Either costs the 2 s request timeout.
- A watch on a silent member needed 2 s of silence, a 2 s read timeout and 2 s of further silence before it moved.

| Option | Result |
| --- | --- |
| A shorter request timeout | Reasoned: a slow etcd would then complete no transaction at all |
| Send the transaction to several members | Reasoned: the loser reports a conflict for a swap that succeeded |
| Ping etcd continuously | Reasoned: idle load that grows with the cluster |
| **An idle client first reads with a 300 ms timeout, trying members in turn; nodes start on a random member; a watch follows that read** | 2.2 s on one machine; 1.3 to 2.5 s in four VM runs |

The read is linearizable, so it succeeds only once etcd has a leader. After eight failures the transaction is sent anyway, so an etcd with a round trip
above 300 ms still works, 2.4 s later. The cost is one more round trip before a failover or handover. The 4.9 s and the 2.2 s are single runs on a shared machine
that was much busier for the first, so they show the direction only; the three parts were not measured separately. What remains is mostly etcd's
own election, 1 to 2 s by default. A split vote there would miss the target.

## One view per change is quadratic

Each watch event copied the whole `ClusterView`, and a zone loss causes events in proportion to the cluster. The simulator showed it as CPU time: 0.16 s,
2.3 s and 81 s for 12, 45 and 180 nodes. Now changes within 30 µs per shard of the last view share the next one: 7 ms at 240 shards, and nothing for an isolated
change. That took 180 nodes to 27 s, and 1,000 nodes then ran in 8 minutes. A persistent map would avoid the copy altogether, but changes every reader.

## Wrong guesses

- The first 12 VMs gave 0.3 million writes/s with stalls of 2 to 4 s. It looked like a scaling problem, but `--min-transfer-rate 300MB` alone gave 1.04 million and
  no stall above 120 ms: checkpoints had been paced too slowly. The build whose pacing floor follows the write rate needs no flag and gave 1.26 million.
- The scenario first left the dead node alone, and never finished. A rebalance waits for repairs, a replacement waits if one of its shards has a copy on the dead
  node, and repair starts only after `repair-delay`. The scenario now drains the dead node, as an operator would. The waiting replacement shows no reason in `status`.

## Open

- Per-node throughput is 0.85× that at 12 nodes. Nearly all of the loss is already there at 45 (105k, 92k, 90k), and control traffic is flat, so the cluster's size
  is an unlikely cause. Generators in one run differed by 2×, and 12 VMs are a small sample. The cause was not isolated: that needs fifteen 12-node clusters on the
  same VMs at once.
- The p99 at 2 million writes/s misses the latency gate. It is about the same at 12 nodes.
- A rebalance stores all its moves in one record and rewrites it at each step. From the start of the 180 VMs to the end of the moves, etcd sent 506 MB.
- `rebalance` is refused, after 8 s, if a primary dies while its load is sampled. The scenario repeats the command once.
- Every node watches every shard record. Towards 1,000 nodes, watching only routes and primaries would cut etcd's output.
