# Bug 151: `recover-etcd` trusted a stale list of voters

Found by an independent tester (model), operator tools. Fixed.

**How it showed.** The survivor had stopped while another copy was a learner. That one became a voter, and was lost with the primary. The
command asked for no `--accept-data-loss`, and 200 keys were absent.

**Cause.** Only the voters of the saved record counted as missing.

**Fix.** Every member without its copy counts, and so does every placed node without one.

**What remains.** If every exported node stopped before a placement changed, no export names the new node.

**Test.** `BalancingTest.RebuildRefusesTwoMissingCopiesAlthoughOneWasALearner`.

**Cost.** One missing voter and one missing learner now need the flag, even where nothing was lost.
