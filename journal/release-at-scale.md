#The release at scale

## Questions for more than one machine

One machine has one disk, no network delay and no neighbours that differ in speed, and it is shared
with compilers, so it shows no latency. The [earlier runs](where-the-time-goes.md) left these open.

1. On the smallest fleet, six throttled servers and a spare: does every shard meet the gates at
   8,300 writes/s through a replacement, a migration and a machine's loss? What causes the backlogs
   of seconds, and which misses belong to a slow machine?
2. On the same: does a sale keep its goodput when a machine fails at its peak, and is a shard of 1 GB
   at 20 times the mean load relieved in 60 s?
3. On the same: what are the rates of a repair, a backup, a restore and the archive per node?
4. On 9 servers that grow to 12, the least that adds a third to each zone: how many bytes does a
   resize move, and at what share of the new nodes' links?
5. Does a recorded history pass the checker when machines really lose power and are partitioned?
6. On one idle 32-core VM: do 180 nodes pass a lost zone, an etcd outage, moves and a resize? Three
   attempts beside compilers got about five cores, of which the idle nodes need four. And is a hot
   shard of 1 GB within the gates without a network?
7. After the fixes: questions 1 to 5 again, on separate clusters that run at the same time.
