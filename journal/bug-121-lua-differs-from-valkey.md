# Bug 121: lua differs from valkey

Found by an independent tester (model), commands. Open; no fix has been tried.

**How it shows.** `math.random` returns 1 after any small seed, and TIME advances within a script.

**Cause, from the tester's report.** The generator's first output is a small multiple of its seed.

**Test.** `tests/known_bugs/cases/lua_differs_from_valkey.py`, an expected failure.
