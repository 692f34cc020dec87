# Bug 474: with full caches, one large SET exceeds `memory`

Found by an independent tester (model), serving. Open; no fix has been attempted.

**How it shows.** One SET of 60 MiB takes a node of 1 GiB with full caches to between 1,041 and
1,066 MiB. With empty caches the peak is 281 MiB.

**Suspected cause,** from reading. A large request is admitted against the client and write memory,
whatever the caches have left. They shrink only every 100 ms.

**Proposed fix.** Evicting before a large reservation, as for [bug
473](bug-473-full-cache-refuses-bursts.md).

**Tempting, but wrong** (reasoned). Headroom for the largest request would take that much from the
caches permanently.

**Test.** `tests/known_bugs/cases/full_cache_and_large_value_exceed_memory.py`, an expected failure
that may miss, because it depends on timing or load.
