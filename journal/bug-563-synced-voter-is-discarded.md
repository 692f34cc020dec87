# Bug 563: a voter that crashed just after its sync was discarded as damaged

Found in unreleased code by the simulator's fixed seeds (seed 591). Fixed. An independent tester (model) found it too, and confirmed the fix.

**How it showed.** A new copy of an idle shard lost power 4 ms after its sync. The primary promoted it meanwhile, because it had acknowledged the whole log. At its restart it said that its
files `*.log` were missing, and was synced again. Nothing was lost, but a real shard would have sent 150 GB once more.

**Cause.** To detect logs that were deleted after a crash of 0.5 ([bug 398](bug-398-missing-log-opens-as-empty.md)), a voter without a log segment counted as damaged. That assumed that a voter has
stored its own promotion. The entry had predicted this false positive, and accepted it.

**Fix.** A copy that opens without a segment creates the empty file `unstarted`, which the marker of its first segment replaces. The check applies only to a directory with neither file, which
only 0.5 can have written.

| Rejected (reasoned) | Why |
| --- | --- |
| Ignore etcd's voters | Two recently promoted replicas without their logs could again elect one of them |
| Check only below format level 6 | After an upgrade of a stopped cluster, the level can rise before a copy opens |
| Write a segment before the promotion | It needs a log write without a batch, which a full disk would block |

**Cost.** One directory listing and one file creation for each new copy.

**Test.** `MissingDataScenario.VoterThatHasStoredNoBatchIsNotDamaged` fails without the change. Its first version crashed the node at 24 delays after the sync, and never met the promotion, so it
now restores a snapshot of that moment.
