# Bug 485: a thousand idle consumers of one group overload the shard

Found by independent testers (models), records and data types. Open; no fix has been attempted.

**How it shows.** 1,000 to 2,500 consumers repeat `XREADGROUP BLOCK 5000` on an empty stream. The
primary's thread saturates, and a client of another key completes 0 to 7 INCRs in 15 s. With one
stream each, they use 0.15 cores.

**Suspected cause,** from reading. Each consumer logs its seen time once a second, and each such
write wakes all the others. The attempts grow with the square of their number.

**Proposed fix.** Waking a waiter only for a change that it can use, and logging no seen time after
a wakeup.

**Tempting, but wrong** (reasoned). A longer interval stays quadratic.

**Test.** `tests/known_bugs/cases/idle_group_consumers_overload_shard.py`, an expected failure that
may miss, because it depends on timing or load.
