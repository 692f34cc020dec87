# Bug 121: `math.random` returned 1 after any small seed, and TIME advanced within a script

Found by an independent tester (model), commands. Fixed.

**How it showed.** `math.randomseed(id); math.random(10)` was 1 for every id up to 1,000.

**Cause.** The seed went directly into `std::minstd_rand`, whose first output is a small multiple of it. TIME read the clock at each call.

**Fix.** Scripts use the generator of POSIX `lrand48`, so a seed gives Valkey's numbers. A script's later TIME calls repeat its first.

**Rejected.** Answering TIME with the transaction's time: on a replica that is the last logged time, which can be old.

**Test.** Both cases of `ScriptEnvironmentTest`.

**Cost.** A seed gives other numbers than in 0.3.0.
