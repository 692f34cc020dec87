# Bug 147: an aborted EXEC had run its server commands

Found by an independent tester (model), clients and commands. Fixed.

**How it showed.** A watched key changed while a long block ran. EXEC returned null, but its CLIENT SETNAME and SCRIPT FLUSH had taken effect.

**Cause.** Server commands ran at once, and a rollback undid only data. The same held for a block that a failover or a handoff redirected.

**Fix.** `ExecEffects` belongs to one attempt of an EXEC. It restores the connection's own settings and user on a rollback. It keeps loaded scripts to the block, and defers
SCRIPT FLUSH, SCRIPT KILL, CLIENT KILL and SLOWLOG RESET until the transaction's barrier has passed.

**Rejected.** Refusing these commands in MULTI breaks programs that work with Valkey. Running them after the data commands changes the replies of a later EVALSHA in the block.
Undoing SCRIPT FLUSH afterwards would let other connections see it meanwhile.

**Test.** Both cases of `ExecEffectsTest`.

**Cost.** A block with a server command waits for the connection's earlier replies, and later requests wait for its commit. EVAL in an aborted block still caches its script.
