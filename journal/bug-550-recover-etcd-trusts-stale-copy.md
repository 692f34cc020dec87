# Bug 550: after `recover-etcd`, an orderly stop made a stale copy trusted

Found by an independent tester (model), elections, on real processes. It was a regression from
[the fix of bug 399](bug-399-late-stop-record.md), and was in no release.

**How it showed.** n2 crashed and was replaced by n4. n1 stopped by SIGTERM, and n3 and n4 acknowledged
more writes. After `recover-etcd` from all four exports, n1 and n2 started first. INCR had
acknowledged 200, and GET returned 100, in 6 of 6 runs.

**Cause.** A trusted copy has everything that it has acknowledged. That is enough in a record that a
primary wrote, because the primary takes part in every write. A rebuilt record names the first exported
copy as its primary, whatever its log has. If that copy is trusted, it satisfies the seal rule alone.
Version 0.5 prevented this by erasing each node's `stop_id`. The new proof reads the record's
incarnations instead, which the rebuild keeps, so that line had silently lost its effect. The Spin
model has no recovery, and no scenario stopped a node in order before one.

**Fix.** `ApplyRegistration` refuses a stop unless both its promise and the record are in a later epoch
than the last `recover-etcd` and `recover-shard`.

| Option | Verdict (reasoned) |
| --- | --- |
| Erase the incarnations in the rebuilt record | A member writes them back with its next membership change. It would also forget replaced processes. |
| Compare only the record's epoch | Leaves a stop from before the recovery valid once the shard has elected |
| Compare only the stop's promise | A process that passes on an unproven stop may have promised a later epoch |
| **Compare both** | Chosen |

## The related cases (reasoned)

- **`recover-shard`** leaves one voter, whose log is the history by definition, and we found no loss. But
  that voter may be a former learner, which has stored no start without etcd, and so is unfit to
  confirm a stop. The same rule therefore covers it, although 0.5 kept those stops.
- **A rolled-back etcd** needs no change. A primary wrote its record, so a trusted copy means there what a
  paused process means, and [the logged membership](logged-membership.md) covers that.

**Cost.** After a recovery, each copy counts as crashed until it has caught up once. For
`recover-etcd` that is as in 0.5. No format changes.

**Tests.** `StopBeforeRecoveryScenario.RebuiltShardWaitsForTheCopiesWithLaterWrites` read the old value
before the change. `StopAfterTheFirstElectionIsTrusted` shows that later stops still count, and
`RolledBackEtcdElectsNoStoppedCopyThatMissedWrites` covers the rollback.
`StoppedCopyTest.RecoveryRevokesEveryStopUntilTheNextElection` is the only test of the `recover-shard`
case. `rebuilt_epoch_trusts_stale_copy.py --fourth-copy` runs on real processes.
