# Bug 303: cancelling a drain returned a node to service during its replacement

Found by an independent tester (model), operator's tools. Fixed. Version 0.3.0 has it too.

**How it showed.** `replace-node n1 n5` was started during a drain of n1, and the drain was cancelled. The replacement succeeded, but the next new shard got a copy on n1.

**Cause.** A cancellation cleared the node's `is_retired` flag regardless of other operations. So did a drain that failed for lack of nodes.

**Fix.** Both keep the flag if another drain or replacement of that node is running, or began later and has succeeded. The transaction compares the unfinished ones, which may start or end without writing the node's record.

**Test.** `PlannerTest.NodeStaysRetiredUntilItsDrainAndItsReplacementAreBothCancelled` fails without the fix. The tester's script holds.

**Cost.** None.
