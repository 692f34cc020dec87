# Bug 110: a cancelled migration still handed off

Found by an independent tester (model), migrations. Fixed.

**How it showed.** `cancel` returned, `migrate --to-shard SOURCE --wait` succeeded, and the slot then moved to the cancelled target and stayed there.

**Cause.** The target noticed a cancellation only at its next progress write, every 500 ms. The later migration found its slots in place, and finished at once.

**Fix.** The target reads the operation from etcd in the first round of each tail stream, and again when that read is a second old. A migration that finds slots already in
place revokes its shard's open tail streams first. A handoff is then either in the log, and the slots are imported back, or needs a new stream, whose first round sees the cancellation.

**Rejected.** A `cancelling` state that keeps the slots busy until the target has settled: a dead target, which is the usual reason to cancel, would block every other move of
those slots, and 0.3.0 rejects unknown states. An etcd read in the preparing round would lengthen every hold.

**Limit.** A cancellation in the last rounds can still be followed by the handoff, as by one that was decided just before it.

**Test.** Both cases of `MigrationCancellationScenario`.

**Cost.** One more etcd read per stream, and two per second of catch-up. A migration pauses while etcd is unreachable. Another migration from the same shard may reopen its stream once.
