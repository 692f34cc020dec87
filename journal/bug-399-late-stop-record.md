# Bug 399: a late stop record escaped its claim

Found by an independent tester (model), elections, on real processes. This file has the new rule for
orderly stops, which also fixes bugs [400](bug-400-former-member-vouches.md),
[445](bug-445-second-orderly-stop.md) and [502](bug-502-stop-beside-a-silent-etcd-member.md).

**How it showed.** A replica's swap with its stop id reached etcd 3 s late. Meanwhile its disk was
saved, and it started without etcd and committed with the primary. Both crashed, the saved disk
returned, and was trusted. INCR had acknowledged 88, and GET returned 1, in 6 of 6 runs.

**Cause.** A claim was ordered against a stop by a revision that a third node read at some later time.
That read came before the late swap, so the claim seemed to precede the stop. It was the fourth hole in
that ordering, after the three of [bug 373](bug-373-older-snapshot-erases-stop-claim.md).

## Options

| Option | Verdict (reasoned) |
| --- | --- |
| Let an equal revision cover the stop | Closes this history. But a [replaced process](bug-394-resumed-process-keeps-its-vote.md) can stop in order *after* its successor's claim, and no revision shows that. |
| Drop trust after a stop | Safe. A rolling restart beside one dead machine would stop shards. |
| No start without etcd after a stop | An earlier snapshot does not know of the stop |
| **Order stops and starts by incarnations** | Chosen. The starts order themselves, so a stop needs no write to etcd, and no claim needs a version. |

## Fix

A stop writes only a file, with each trusted copy's incarnation. Any later incarnation that took part
is in the shard's record, or on the disks of all members with a role. So the next start is trusted if

1. its registration replaces the incarnation that the stop has left in etcd, and
2. a member with a role in that very record has stored no later one.

A recovery revokes every earlier stop. The first version of this rule omitted that, and
[lost writes](bug-550-recover-etcd-trusts-stale-copy.md).

The member of step 2 first stores the new incarnation. A trusted copy asks nobody else for its promise, so
otherwise a concurrent start without etcd could take a lower number, commit, and be outranked.

A member keeps the newest 16 starts without etcd for each copy, in the copy's directory. If that file
was ever damaged, the member confirms no stop. `stop-claims`, its versioning and `CHECK-STOP` are gone.

`tests/model/incarnation.pml` has the rule, with late registrations and any outdated record. Bug 394
lists the searches. Each of these weakenings loses a write:

| `WEAKEN_` | Rule |
| --- | --- |
| `TRUST_STOP_WITHOUT_ETCD` | Step 1 |
| `IGNORE_UNREGISTERED_STARTS` | Step 2 |
| `FORMER_MEMBER_VOUCHES` | The role in the replaced record (bug 400) |
| `CHANGE_WITHOUT_INCARNATIONS` | A membership change writes the known incarnations, because a new member has stored none |
| `VOUCH_WITHOUT_STORING` | The member stores the new incarnation |

**What remains.** As before, a second old disk defeats step 2, which the guarantees exclude.

## Cost

- The rule needs format level 6. A stop of version 0.5, and any stop during the upgrade, counts as a
  crash. A rolling upgrade does not notice that while the other two copies run.
- After a stop of version 0.5, the next start needs etcd.
- A proof writes a small file on each other member, so a member with a full disk confirms no stop.
- A start without etcd writes one file for each copy on each other member, instead of one for each node.

**Tests.** `OutageScenario.LateWriteOfAStopHidesNoStartWithoutEtcd`,
`SecondProcessScenario.OrderlyStopOfTheOldProcessIsNotTrusted`, `StoppedCopyTest`, and
`late_stop_record_escapes_its_claim.py` on real processes. The tester's script required the swap that
no longer exists. It now goes through the same history with or without one.
