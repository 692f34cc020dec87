# Bug 121: `math.random` returned 1 after any small seed, and TIME advanced within a script

Found by an independent tester (model), commands.

**How it showed.** `math.randomseed(id); math.random(10)` was 1 for every id up to 1,000. TIME plus PTTL was later than the key's deadline.

**Cause.** The seed went directly into `std::minstd_rand`, whose first output is a small multiple of it. TIME read the clock at each call.

**Fix.** Scripts use the generator of POSIX `lrand48`, so a seed gives Valkey's numbers. Within a script or an EXEC, TIME is the transaction's time. Without a transaction it is the clock at the start.
So it is on a replica without expiring keys, whose logged time can have any age.

That case had another wrong answer, which the new test showed: if an undeclared key got a TTL during the script, its TTL was computed from the old time. Such a script now goes to the primary.

**Failed attempt.** Later TIME calls repeated the script's first. An independent tester (model), voters and clocks, showed that this is still not the time by which its keys expire.

**Tests.** `ScriptEnvironmentTest`. Three tests of slow scripts waited in a loop on TIME. Their scripts now loop until an abort, for a fixed simulated time, and until the test writes a key.

**Cost.** A seed gives other numbers than in 0.3.0. A script that waits for TIME to advance runs into its time limit.

## A script read a write that was later than its TIME

Found by an independent tester (model), scripts and clocks. A slow script read an undeclared key that held a TIME 151 ms after its own, and had a PTTL of 1151 after `PX 1000`.

**Cause.** An undeclared key is locked only at its first use, so a transaction with a later time could precede the script.

**Fix.** A script that depends on the time, and adds a key that another transaction has used since its start, starts again with its keys locked. For a writing script a read counts too.
If that attempt has such a conflict as well, as when key names contain the time, the next one locks the slot. A read on a replica is not seen, as with declared keys.

**Rejected** (reasoned). Advancing the script's time would contradict a TIME that it has read already. Restarting at every undeclared key would run most slow scripts twice.

**Tests.** The four of `UndeclaredKeyTimeTest`; the last shows the livelock that occurs without the lock on the slot.

**Cost.** Such a script runs two or three times. A writing script records at most 1,024 keys of the others in its slot, and then assumes a conflict.
