# Bug 77: one Lua instruction deposed the primary

**Found by** an independent tester (model), guards. A script with a small heap stopped the event loop for 1.6 to 2.5 s.

**Cause.** A script was preempted only between instructions and in library loops. The rehash of a table whose keys collide takes quadratic time, and one step of the collector searches the
`__mode` string of every weak table.

**Fix.** A timer's signal suspends a script within an instruction, and weak tables are strong. [lua-scripts.md](lua-scripts.md#slow-instructions) has the design.

**Wrong guess.** The first version also interrupted the C library wherever it allocates nothing. On rereading, `sprintf` is unsafe too: it links its frame into a list of the thread, which `longjmp` walks.

**Tests.** `ScriptInterruptTest.RehashIsDividedIntoSteps` covers the virtual machine, the compiler, cjson and the code after a caught error; without the timer their longest steps took 183 to 323 ms.
`InterruptedScriptCanBeAbandoned` and `ScriptEnvironmentTest.WeakTablesKeepTheirEntries` cover the rest. With the tester's two scripts the slowest PING now takes 16 to 64 ms, with the static and the shared library.

**Cost.** Two system calls per step once a script has been preempted: a loop of 50 million iterations took 0.19 s instead of 0.18 s. Weak entries count against the heap limit.
An abandoned script finishes its instruction in the background.

## Three more ways to stop the event loop

Found by an independent tester (model), scripts and clocks. Each deposed a primary.

| Cause | Fix | Test |
| --- | --- | --- |
| One `math.max` parsed a string of 4 MiB 7,000 times, in the C library, where no interrupt is safe. | Each conversion of a string argument is a preemption point. | `ConversionOfLongArgumentsYields` |
| One `redis.call` hashed 7,000 keys of 65 KB. | It yields after each 64 KiB. | `HashingManyLongKeysYields` |
| An abandoned `cjson.decode` ran on for 29 s, and closing its copy finished it in one step. | Its input is zeroed at the next preemption point. The event loop, not the port, owns the task that finishes the current instruction. | `AbandonedJsonDecodingEnds`, `DestroyedEngineLeavesItsScriptToTheClosingScope` |

**Rejected.** Zeroing the input when the script is abandoned: cjson asserts that a byte which it has just read is a quote, and the timer may have interrupted it in between.

**Limit.** A node that exits still finishes that instruction first.
