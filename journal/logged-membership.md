# Membership is logged before etcd gets it

## Problem

Only etcd ordered two disjoint groups: a primary alone could replace its replicas, and the two
replicas alone could elect. After a rollback of etcd's data directory both acted, and the replicas
served an old value ([bug 136](bug-136-etcd-snapshot-restore.md)). Durable promises would not help,
because stopped replicas have promised nothing. With a backup and a rollback of etcd added to
`tests/model/reconfiguration.pml`, Spin lost a write within 81,868 states.

## The quorum

| Option | Result |
| --- | --- |
| A majority of the voters and demoted voters | The first design. With four voters it needs three, so a zone that holds a replaced copy and its replacement could block every change. A demoted voter that never returns stays in the count. |
| An ordinary commit: the primary and any replica voter | Every seal includes the primary or all replica voters, so it sees such a record. But with two voters, the return of the third could not resume a shard that has lost the second. |
| **The primary and one elector, or all electors**, where a witness fills the electors up to two | Chosen. It is a majority for three members, and the commit rule for four. |

Two witnesses were rejected. Either the primary or the replica would need both, so one dead witness
would block it. The primary instead moves the role from a failing learner to a healthier one, which
is a logged change like any other. So a replacement that began to sync before the second failure
still resumes the shard, once it is complete.

## A logged record that etcd lacks is not evidence

The first design refused every election whose logs were ahead of etcd. But the record is logged
before the swap, so one change ahead is normal after a crash. It is also what a rollback to just
before that swap leaves, after the new voter has committed writes. No copy can tell which. The
candidate therefore seals both configurations, and reports only a record whose *base* is ahead.

That needs the newest record to be the only one that etcd may have held:

- After an unknown outcome the primary used to rewrite the record unchanged. It now repeats the same
  swap, and so does a candidate.
- The epoch record is appended before its holders are known, so it predicts the roles. An activation
  with other roles logs a second record. An ordinary handover or failover needs none.
- An abandoned change is overwritten by the next one, or by an unchanged record. Otherwise every
  later election would wait for a learner that never became a voter.

## Volatile promises

A restarted copy takes its promise from etcd, so a rollback erases promises too, and epochs are
reused. Three rules remain from the attempts to keep them [volatile](volatile-promise.md):

| Counterexample | Rule |
| --- | --- |
| Failed elections raise the reserved epoch past that of a lost election, whose log then looks legitimate and wins over later commits | Each reservation has a random id, which the epoch record repeats. etcd lists those since the last activation. |
| Two candidates have one epoch, and a voter follows both | A copy follows only the election from which its log has that epoch |
| A candidate from before the rollback truncates what a forgetful voter has committed since | It confirms its reservation in etcd before any truncation |

The last took three attempts. Not counting a member whose log was higher than the recovered one
failed after 50,473 states: the candidate still truncated both copies of a write. Not streaming to
such a member failed after 1,247,414: the recovered log can itself end in a failed election's record,
above the write.

A rolled-back disk together with a rolled-back etcd erases the last trace of a promise. Spin finds
that loss (`WEAKEN_ALLOW_DISK_AND_ETCD_ROLLBACK`), and the guarantees exclude it. An emptied disk is
tolerated. Closing the gap would take a restarted copy that asks all other voters for their promises.

## Outdated copies

The first build failed 1 of 400 seeds and six scenarios for one reason that the design had missed. A
lagging member whose log is gone is closed and replaced under a new id. It then counted as a lost
disk, so one further failure left a lone survivor. On three nodes, any long absence of one would
have made the next failure a case for the operator.

Counting a superseded member as a holder is unsafe: it may have been the only one in a later quorum
that had the record. But the closed copy's log is still on its node. Its successor reads it, and if
the newest record there is neither pending nor evidence, it registers to count in its place. It
waits a second first, so this happens only while no primary can log the replacement.

## A handover between full disks

`KeyCountIsRefusedInTimeIfTheLogHasNoSpace` began to fail for 10 of 20 seeds. The second record
makes the primary's log use one block more than a replica's, so on full disks it ran out first. It
took that for a slow disk, and handed over 70 ms before the other nodes had reported their disks as
full. The successor could not log its epoch record. Unequal logs are the normal case outside that
test, so a log without space no longer counts as a slow disk for the first 3 s.

## What an operator sees

A lone survivor with every write now waits. `recover-shard` waives the quorum in etcd until the
members have one again. It keeps the log and sets no `recovery_epoch`. It still takes
`--accept-data-loss`, because a stale copy under a rolled-back etcd looks the same. After the waiver,
the old proof applies again: the absent copies could elect under an etcd from before it.

Also not covered: a rollback to before a shard's first election or to level 4, a second rollback
before `recover-etcd`, and a swap whose expected revision is reused after the rollback.

## Searches

No search found a violation of the final rules. All have one write, and were run with hash
compaction (`-DHC4`). "Early" limits the epochs before the rollback.

| Copies (voters) | Epochs | Restarts | Disk faults | Changes | Unknown swaps | Rollback | States |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 (3) | 3 | 1 | 0 | 0 | 0 | Yes | 13,170,813 |
| 3 (3) | 3 | 2 | 0 | 0 | 0 | Yes | 36,587,856 |
| 3 (3) | 3 | 0 | 0 | 1 | 1 | Yes | 47,224,405 |
| 3 (3) | 2 | 1 | 1 | 1 | 1 | Yes | 13,473,494 |
| 3 (3) | 2 | 1 | 1 | 1 | 1 | No | 10,122,944 |
| 3 (3) | 3 | 0 | 1 | 0 | 0 | No | 4,249,639 |
| 4 (3) | 2 | 1 | 0 | 0 | 0 | Yes | 5,448,701 |
| 4 (2) | 2 | 0 | 0 | 1 | 0 | Yes | 71,743,183 |
| 4 (4) | 2 | 0 | 0 | 1 | 1 | Yes | 25,901,057 |
| 4 (3) | 2, 1 early | 0 | 0 | 2 | 0 | Yes | 48,633,547 |
| 4 (3) | 3, 2 early | 0 | 0 | 0 | 0 | Yes | 10,290,495 |
| 4 (2), succession | 2 | 0 | 1 | 0 | 0 | Yes | 11,237,894 |
| 4 (2), succession | 2, 1 early | 0 | 1 | 1 | 0 | Yes | 21,814,257 |
| 4 (3), succession | 2 | 1 | 1 | 0 | 0 | Yes | 26,337,413 |

With three copies, most weakenings have no counterexample: any seal then reaches every copy that can
hold a write. They need a fourth that was promoted. Splitting each swap into a plan and its
execution raised the states of the level 4 searches, the first from 1.7 to 4.2 million.

The simulator passed seeds 1 to 1,000 and the fixed set with these rules. Four patches in
`tests/mutations` each remove one rule, and fail an `EtcdRollbackScenario`.

## Cost

A membership change takes one more commit, and pauses nothing. The epoch record grows from 46 bytes
to about 200. An activation that promotes a learner takes one more commit, and an election that
truncates a log two more etcd requests and a barrier.
