# The fleet's speed

## Questions for more than one machine

One machine has no network delay, one disk for all nodes, and compilers beside it, and it cannot serve
2 million writes/s.

1. On seven throttled servers, the smallest fleet: how long do a write, a migration, a replacement and
   the repairs of a lost machine take at d3ac0156 if each begins without a backlog? What is the
   capacity, and do a lost machine and a cold restart leave a backlog at 70% of it? Up to three such
   fleets run side by side, since a loss spoils a fleet for the next trial.
2. On the same: what does each change gain, against d3ac0156 on the same machines?
3. On 180 throttled servers, once: does the main job keep every write through a replacement,
   migrations and a machine's loss, and where does its time go? No run of that size has read its data back.

## The starting point, at 292c9e82

An earlier study ran `bench/fleet` once on seven 4-core VMs: eight shards of 1 GB on six nodes and a
spare, each node on two cores with 1 GB of `memory`, throttled to 3,000 IOPS, 150 MiB/s and 500 Mbit/s,
at 66,400 writes/s. The hypervisor often withheld 0.5 to 1.6 cores. All data was read back, and
`pinkv verify` passed. When the moves began, primaries had moved and the clients were 7 s behind. The
row at rest is from the trial before. The shares are means over the servers: of two cores, of the link,
and of the time with a disk operation in flight. They overlap, and the rest is waiting.

| Phase | Took | Limit | 50%; 90%; all ended | Write p50; p99, ms | Computing; sending; on disk | Waiting, mean ms per write | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| At rest | 13 ms per write | 4.7 ms | Shards' p99: 32; 146; 146 ms | 13; 66 | 17%; 15%; 20% | Client and network 5.7, tick 1.9, cold reads 1.4, commit 6.8 | Their VM had two primaries and lost 0.7 cores |
| Migration, 485 MB | 71 s | 9 s | The primary had the files after 30 s, the replicas after 61; 71 s | 53; 30,147 | 21%; 28%; 31% | The client's backlog 3,239, cold reads 11, commit 22 | The replicas needed 51 s for the bytes that the primary received in 21, and one of them also sent two syncs |
| Replacement, 4 copies, 7.8 GB | 229 s | 147 s | 218; 229; 229 s | As above | As above | As above | All shared the target's link, which was 83% full, and fetched 0.8 GB of newer files. The slowest shards' primary lost 1.65 cores. |
| Machine lost, 4 repairs, 7.1 GB | 190 s | 39 s | 118; 190; 190 s | 2,081; 30,147 † | 22%; 23%; 28% | The client's backlog 8,081, cold reads 15, commit 24 | [Link pacing](link-controller.md) held them for 74% of the time, on links at most half full. The last two had one source. |

† With the 51 s before the loss.

The limit of a write is two round trips of 2 ms and a log write of 0.7 ms. That of a move is the target's
bytes over the 51 to 53 MB/s that the clients leave of its link. For the repairs it counts one copy, as if
each had its own target. The busiest disks did over 2,950 reads/s, so read IOPS were the bottleneck.
