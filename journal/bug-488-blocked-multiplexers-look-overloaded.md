# Bug 488: requests behind their own blocking command count as an overload

Found by an independent tester (model), records. Open; no fix has been attempted.

**How it shows.** Four ioredis clients each share one connection between two BRPOP loops and 50 SETs
a second. On an idle shard, 44 to 66% of their commands fail with TRYAGAINLATER. With separate
connections none does.

**Suspected cause,** from reading. `LoadShedder::JudgeBatch` counts the time behind the connection's
blocked request as backlog, and three such connections make an overload.

**Proposed fix.** Counting the age of input from the wakeup at the earliest.

**Tempting, but wrong** (reasoned). Requiring more connections would only move the threshold.

**Test.** `tests/known_bugs/cases/blocked_multiplexers_look_overloaded.py`, an expected failure that
may miss, because it depends on timing or load.
