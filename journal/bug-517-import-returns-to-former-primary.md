# Bug 517: an import returned to a restarted former primary

**Found by** an independent tester (model), clients and connectors. Fixed, with a remainder.

**How it showed.** The URL listed A and B. A crashed, the importer followed the promoted B, and A
restarted as a primary from its snapshot. When B did not answer for 2 s, the importer deleted B's
1,000 keys and loaded A's. A finish during that pause succeeded.

**Cause.** `RedisCluster::FetchTopology` took any server that called itself a primary.
[Bug 384](bug-384-import-takes-one-of-two-primaries.md) only made it ask the previous one first, and
its check for two primaries ignores a silent one.

**Fix.** `RedisCluster` remembers the followed server and its replication id. Another server is
accepted only with that id, or if it was promoted from that history. A followed server that becomes a
replica takes its new primary's id, and so leads to it. A restarted importer reads both values from
its stored progress, which had them already. The finish needed no change: it refuses a server that the
importer does not follow. A URL without the followed server is the operator's way to choose another.

The same mistake existed for a cluster, where an address is never forgotten. A node's view is now
used only if it names a known node id.

The first version passed its tests, and failed one of the first two runs of the tester's script. It
remembered only primaries. If a poll fell between the crash and the promotion, the importer turned to
the replica while A still counted as followed, so A's restart took it back. Now every result counts as
followed, and a followed server with a new history yields to a replica that was promoted from its old one.

| Rejected | Why |
| --- | --- |
| Accept every server whose `master_replid2` is the followed id, as the report proposed | From Redis 7 on, a primary that restarts from a snapshot reports that snapshot's id there. A replica that restarts without `replicaof` would pass with old data. Its `total_net_repl_input_bytes` is 0, and a promoted one's is not. |
| Require that the successor has every imported byte | A failover that loses writes is legitimate, and the import must follow it |
| Refuse a finish while any seed is silent | The machine of a failed primary is usually silent for good |

**Cost.** The operator must name the new primary after two failovers that the importer did not see,
or if the promoted replica has restarted or reset its statistics before the importer saw it. The polls
read the default sections of INFO instead of one.

**Remainder.** If a replica is promoted while the followed primary is running, or is silent when the
importer first sees that primary's restart, the importer stays. The finish refuses that while both
answer, but cannot know of a promoted server that is silent then.

**Tests.** The first four tests of `tests/cluster/test_former_primary.py`.
