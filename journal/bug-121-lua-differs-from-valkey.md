# Bug 121: `math.random` returned 1 after any small seed, and TIME advanced within a script

Found by an independent tester (model), commands. Fixed for `math.random`; open for TIME.

**How it showed.** `math.randomseed(id); math.random(10)` was 1 for every id up to 1,000.

**Cause.** The seed went directly into `std::minstd_rand`, whose first output is a small multiple of it. TIME read the clock at each call.

**Fix.** Scripts use the generator of POSIX `lrand48`, so a seed gives Valkey's numbers.

**Failed attempt.** Later TIME calls repeated the script's first. An independent tester (model), voters and clocks, showed that this is still not the time by which its keys expire, as it is
in Valkey. Three tests of slow scripts also wait in a loop on TIME, and have no other way to last a fixed time. The change was undone. A fix should answer with the transaction's time on a primary.

**Tests.** `ScriptEnvironmentTest.SeededRandomNumbersMatchValkey`. `lua_differs_from_valkey.py` is the expected failure for TIME.

**Cost.** A seed gives other numbers than in 0.3.0.
