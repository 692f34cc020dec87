# Review of the logged membership and the recovery defaults

A second reader (model), who wrote none of this code, read [the logged membership](logged-membership.md),
[the fence](recovery-fence.md) and the fix of [bug 266](bug-266-full-disk-keeps-saved-records-outdated.md),
and ran the cases below on real processes. It fixed
[bug 343](bug-343-rejected-connection-taken-for-a-stopped-node.md) and
[bug 345](bug-345-exports-older-than-the-first-placement.md), and added two [leads](leads.md).

## What held

A proxy for each node stood in front of etcd, and acted on the nth write of the shard's record.

| Case | Result |
| --- | --- |
| 112 rounds of a pause, restart, wipe or handover. The proxy dropped, delayed or left unanswered a swap, or killed its sender before or after it. | No lost `INCR` among 49,000, no rollback report, and every round ended healthy. In 11 rounds the shard waited for the killed node. Each had two failed copies, and the seal rule of 0.4 was the reason. |
| 40 rollbacks of etcd's directory and of the nodes' saved records, to a swap during two replacements, mostly with a stopped or paused member | No stale reply. In 38 an election reported the rollback from a log. In two nobody was elected. |
| `recover-etcd` after 16 of those | 14 kept every write. Two named a loss, because the rolled-back records listed only deleted copies. |
| `etcdctl snapshot restore` after both replicas were replaced through the lossless `recover-shard` | The old replicas exit. |
| etcd killed or paused for 100 s, with one of three or five nodes down | No error, and no gap above 61 ms |
| The primary dies while a syncing witness has a longer log than the voter | The voter serves once the witness is complete. |
| A replica returns outdated, and the primary dies 0 to 2.2 s later | Elected, without a loss |
| One node down, two full disks, and a restart of the primary | The shard resumes 1 s after space returns. |
| Eight upgrades from 0.4, with a node or etcd killed within 1.5 s of the last restart | No loss and no exit |
| `recover-shard` beside a pair behind dropped packets | Refused with three nodes. With five, the old primary had stopped before the recovery. |

24 earlier rollbacks held too, but proved little: a paused node read later records from its socket buffer, or
the saved records revealed the rollback before any election.

## The model and the code

The quorum, the pending configurations, the evidence, the confirmation before a truncation and the
repeated swap match `reconfiguration.pml`. The model lacks the waiver, the lease, the opening of the
level 5 gate, the limit of 64 reservations, and a witness whose log starts at a checkpoint. It also
lacks the third kind of evidence, a pending member that has never registered. A syncing witness's log
starts at a committed address, which the only replica voter has, so the candidate can fetch from it.

## Changed tests

| Test | Verdict |
| --- | --- |
| `PrimaryWithoutReplicas…`, `test_a_surviving_primary…`, `RepairDoesNotWaitForASupersededVoter` | They add the operator's step that the design now requires. Their checks of the data are unchanged. |
| The dry runs added to many scenarios, and `disk-lost` in three of `LostHandoffScenario` | Setup only |
| `RecoveryRefusesAnOlderCopyThanItsDryRunNamed`, and the two replaced `RebuildInfers…` tests | Stricter |
| `RepeatedRequestsShareOneReadOfTheLog` | As strict, but a regression would now run into the suite's timeout instead of its own 10 minutes. |
| `test_unreadable_last_copy_of_one_shard_does_not_block_another` | Its new assertion failed 1 of 16 runs, when the node stopped before it had saved the placement. The test now waits for that save. |
| `test_etcd_rollback.py`, in place of the reproductions with a directory rollback | As strict. The first test requires the refusal of the write that they lost, with stopped and with paused replicas. The second requires that no node answers after one replica has logged the replacement. |
| The reproduction with `snapshot restore` | `test_nodes_refuse_a_restored_snapshot_that_is_newer_than_their_records` covers its check, and the run above repeated it with the waiver. |
