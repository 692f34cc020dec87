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
