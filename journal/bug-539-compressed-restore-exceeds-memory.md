# Bug 539: one RESTORE of a compressed list exceeds `memory`, and other writes are refused

Found by an independent tester (model), clients. Open; no fix has been attempted.

**How it shows.** Valkey's DUMP of a list of 60 million zeros has 1.6 MB. On nodes of 64 MiB its
RESTORE runs for over a minute, and fails at the index limit. The primary peaks at 83 to 87 MiB, and
another client's INCRs can get that error too. The space returns afterwards.

**Suspected cause,** from reading. `HandleRestore` visits every member to validate it, but does not
compare their number with the memory and disk that are left. Why the process passes `memory` before
the index limit stops it is not examined.

**Proposed fix.** Counting members and bytes during the validation, and refusing before the first
write.

**Tempting, but wrong** (reasoned). A fixed limit on the decoded size would refuse collections that
a larger node can hold.

**Test.** `tests/known_bugs/cases/compressed_restore_exceeds_memory.py`, an expected failure that
may miss, because it depends on timing or load.
