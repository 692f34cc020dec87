# Bug 123: long commands delay other requests

Found by an independent tester (model), stress. Fixed for other keys; open for the key of a large range removal.

**How it showed.** Beside a long read on a replica, its other reads waited for 1 s and were redirected, and a planned failover waited for 16 s. A FLUSHALL behind a long command stopped the shard for 20 s.
A large range removal holds its key for up to 28 s.

**Cause.** A replica's applier waited without a limit for a reader of a key that the log changes, and every later read waits for the applier. A flush held all slots while it waited for the running transactions.

**Fix.** After 100 ms the applier aborts the reads that block it, and they are redirected to the primary. Restarting them on the replica could repeat for ever (bug 47).
A flush, and a restore, abort the running transactions of their slots, which start again afterwards.

**Tests.** The two of `LongCommandTest`.

**Cost.** The redirected read locks its keys on the primary, so their writers wait. A batch above 96 KiB counts as changing every key. A client that sends the read to a replica again can use up its redirections.

**Still open.** A removal of more than 114,688 members copies the remaining ones. In place, it needs one record per member in one atomic batch, which every copy holds in memory, so a higher limit only moves the step.
A real fix is a new kind of record that removes a range from both orderings of a sorted set. None was built. `tests/known_bugs/cases/long_commands.py` is the expected failure.
