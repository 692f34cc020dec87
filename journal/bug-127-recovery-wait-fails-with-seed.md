# Bug 127: `recover-shard --wait` failed when its seed died

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** The command exited with 1, although the recovery succeeded.

**Cause.** It polled `status` on one node, without the retry that other operations have.

**Fix.** Both use `PollAnyNode`. Nothing else was tried.

**Test.** `test_waiting_for_a_recovery_outlives_its_seed`.

**Cost.** None.
