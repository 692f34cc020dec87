# Bug 514: a throttled fleet stays behind for minutes after a cold restart or a lost machine

Found by an independent tester (model), limits, on separate machines. Open; no fix has been
attempted.

**How it shows.** Each shard gets 8,300 writes/s. After a restart of all nodes, the shards on nodes
with two primaries still lagged 26 s after 215 s. Handovers then gave one node four of the eight
primaries, and two nodes none. After the loss of a machine and its repair, 84% of the writes were
answered, with a median of 18 s.

**Suspected cause.** With cold caches the disks are the limit: five give 15,000 reads/s, and the
load needs 16,200. By reading, `EvacuateNode` ranks the flag `overloaded` above any load, so the
only node without it gets every primary. A node that is flagged for serving peer reads gets none
back.

**Proposed fix.** Comparing the load that a handover would leave on both nodes.

**Tempting, but wrong** (reasoned). Ending the handovers would leave two primaries on a node whose
disk carries one.

**Test.** None. It has not been reproduced on one machine.
