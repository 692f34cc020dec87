# Bug 79: scripts with undeclared keys livelocked

Found by an independent tester (model), commands. Fixed.

**How it showed.** 64 connections moved stock between two keys in both directions, each declaring one. After one suspension no script committed again.

**Cause.** A restarted script queued only for its declared key. Both queues stayed non-empty, so every attempt found its other key unavailable.

**Fix.** The next attempt locks every key that the last one used, in one step and in arrival order.

**Rejected.** Locking the slot after a conflict would make every other key of the slot wait behind any long command.

**Test.** `UndeclaredKeyTest.OpposedScriptsProceed`.

**Cost.** None without a conflict.
