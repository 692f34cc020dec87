# Bug 43: a killed or timed-out script commits

**Found by** an independent tester (model), guards. SCRIPT KILL replied OK after 0.5 s, but the script's last call, a ZUNIONSTORE, ran for 77 s, and its writes committed. The 5 s limit did not stop it either.

**Cause.** Both were checked only before a `redis.call` and when Lua was preempted: not within a command, and not between the last command and the script's end.

**Fix.** The engine checks them after each command, and hands the check to `PaceLoop`, which long commands call. The check also precedes the command's own error.
Otherwise a killed script that met a locked key would be started again, with the kill forgotten.

| Rejected | Why (reasoned) |
| --- | --- |
| Check only when the script ends | It rolls back, but holds its keys for the whole command. |
| Race each command against the kill and a timer | Every `redis.call` would suspend, and so take locks. |
| Abort the transaction | An aborted transaction is started again. |

**Tests.** `ScriptAbortTest.KillEndsTheLastCall` and `TimeLimitEndsTheLastCall`.

**Cost.** One branch in `PaceLoop`. A command that waits for the disk ends only after that wait.
