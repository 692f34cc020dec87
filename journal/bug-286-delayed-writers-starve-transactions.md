# Bug 286: delayed writers starved the transactions that they waited for

**Found by** an independent tester (model), memtables. The second fix of [bug 210](bug-210-long-transaction-stops-writes.md) caused it.

**Symptom.** Two scripts staged 30 MiB each while 8,000 connections sent one HSET each. Ten of 12 scripts exceeded their limit of 5 s; before, each took under 2 s.

**Cause.** Each delayed request polled every 5 ms, on the loop that had to finish the scripts. The delay for a key count ([bug 254](bug-254-key-count-starves.md)) did the same.

**Fix.** In `WaitWhileDelayed`, one request of a port polls, and the others wait for it. In the tester's script, all six scripts then committed, in 1.9 to 2.9 s on a busy machine.

**Test.** `ExpiredKeyTest.DelayedScriptsShareOnePoll`: 196 polls without the shared permit, against a limit of 11. It uses the delay for a key count, which is cheaper to provoke.

**Cost.** None measured.
