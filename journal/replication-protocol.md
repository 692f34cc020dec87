# Own log replication, with etcd as arbiter

## Problem

A write must be on two of three disks before it is acknowledged, a failover must finish within a
second, and leases, not the replication layer, must decide when log and files go.

## Options

| Option | Verdict | Evidence |
| --- | --- | --- |
| A Raft library per shard | Rejected. The library owns log truncation and snapshots, which is exactly what leases have to control, and its log would be a second copy of every value. | Reasoned |
| A central failover controller | Rejected. Losing a zone fails over 80 shards through one process, and the controller's own failover adds to the outage. | Reasoned |
| Gossip, as in Redis Cluster | Rejected. Epochs that spread by gossip race with slot migration. | Reasoned |
| Vertical Paxos: the copies elect, etcd orders configurations | Chosen. Two compare-and-swaps per failover, nothing on the data path. | Model-checked |

## Wrong guesses in the first draft

- **A new epoch for each voter change**, acknowledging under both voter sets meanwhile. A model lost
  a write without any machine fault: the primary acknowledged an old epoch's write before its new
  epoch record was replicated, and a later recovery preferred a rival's log with a higher epoch.
  Voter changes now keep the epoch.
- **An untrusted copy only has to refuse reads.** In the model a rolled-back disk forgot its promise
  and acknowledged a deposed primary's write. A restarted copy now adopts etcd's reserved epoch
  before it answers anyone.

## Decisions made while implementing it

- **A copy adds itself as a learner.** The plan was a join request to the primary. But a shard with
  two voters that loses its primary needs a new copy before it can activate any epoch, and then
  there is no primary to ask. Learners affect no quorum, so the copy's own compare-and-swap is safe,
  and the join message disappeared.
- **A wiped disk is a disk rolled back to empty.** A new incarnation on a member's node proves that
  the old one's disk is gone. Counting the old member as silent would leave a shard waiting for an
  operator after a cluster-wide power loss that also corrupts one disk. It counts as an untrusted,
  empty reply instead, and only beside a real reply from the other member of its pair. The
  assumption is unchanged: one lost or rolled-back disk per shard at a time.
- **A planned handover is an ordinary election that seals the primary first.** The successor
  reserves its epoch while the primary still serves, so clients wait for one etcd write, not two.
  A sealed primary stops admitting requests and lets those in flight commit before it replies.
  Sealing all voters at once would prevent exactly those commits.
- **Reply barriers outlive their epoch.** Closing client connections on every loss of the primary
  role makes stock clients re-send increments. A deposed primary follows its successor, and the
  epoch history of the committed log then says whether each pending write survived. Only a write
  that was truncated, or is undecided after 30 s, costs the connection.
