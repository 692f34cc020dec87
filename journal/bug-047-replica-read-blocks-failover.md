# Bug 47: a long read on a replica blocks the failover

**Found by** two independent testers (models), commands and guards. After the primary was killed, the shard took no write until a READONLY client's read had ended, 22 to 31 s later.

**Cause.** The applier waits for a reader of a key that the log changes. A new primary serves once it has applied its whole log, and aborted readers only then.

**Fix.** An applier that waits for readers aborts them once its log has a later epoch than it has applied. They start again on the new state. EXEC now checks for the abort after
server commands too, and a script without keys checks the transaction of its MULTI block; either could have kept an aborted transaction running.

**Rejected** (reasoned): aborting every reader that has blocked the applier for some time. A long read of a busy key could then never finish on a replica.
Since bug 123 such a reader is redirected to the primary.

**Wrong guess.** The first test used a planned failover, and failed with the fix too. That handover is postponed, for up to 20 s, until the successor has applied the log, and the old primary serves meanwhile.

**Test.** `ScriptAbortTest.FailoverAbortsTheReadsThatBlockTheReplicasLog`. In the testers' scripts the outage is now 0.1 s, after SIGKILL and after SIGTERM.

**Cost.** A failover also restarts the running reads of the replica that is not elected, if one of them blocks its applier.
