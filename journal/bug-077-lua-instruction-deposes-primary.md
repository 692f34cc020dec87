# Bug 77: lua instruction deposes primary

Found by an independent tester (model), guards. Open; no fix has been tried.

**How it shows.** One expensive Lua instruction deposes the primary.

**Cause, from the tester's report.** A script is preempted only between instructions.

**Test.** `tests/known_bugs/cases/lua_instruction_deposes_primary.py`, an expected failure.
