# Bug 531: a pause failed a short script with its time limit

**Found by** an independent tester (model), core, in a recorded run with faults. Fixed.

**Symptom.** A primary was paused for 6 s during a script of a few milliseconds. That script got `ERR script exceeds the time limit of 5 s`, which no client repeats,
and the rest of its pipeline got `MOVED`.

**Cause.** The limit was a deadline on the monotonic clock, which counts a pause.

**Fix.** The limit adds up the intervals between its checks, and each counts for at most 1 s. A running script is checked at every preemption and around every command,
so a longer interval is a pause or a stalled disk. The wait for an interpreter has a timer of its own, and so still counts in full.

**Rejected** (reasoned).

| Option | Problem |
| --- | --- |
| Repeat a request whose copy has changed its role | A resumed primary may not know that yet, and a pause of all nodes changes no role. |
| Repeat it after a discontinuity of the shard's clock | Scripts without keys and compilations have no transaction, and an endless script would run again after each stall. |
| The thread's CPU time | Scripts interleave on one thread, and disk reads must count. |

**What remains.** A script that has really used its 5 s gets the limit's error even if the copy has lost its role meanwhile, and not the redirect.

**Test.** `ScriptAbortTest.PauseDoesNotCountAgainstTheTimeLimit` fails without the bound. `PauseBeyondAFailoverRedirectsTheScript` passes either way, because there the
error is still held like a read when the role ends. It guards the rollback.

**Cost.** A script can last five stalled commands, where the first used to end it.
