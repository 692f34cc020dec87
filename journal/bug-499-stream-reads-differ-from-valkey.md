# Bug 499: stream reads differ from Valkey after an expiry, a change of type and a half-close

Found by independent testers (models), data types and records. Open; no fix has been attempted.

**How it shows.** A blocked XREADGROUP stays blocked when its stream expires. A blocked XREAD fails
with WRONGTYPE if its key briefly has another type. After a half-close, an XREAD without BLOCK drops
the rest of its pipeline at once. The script takes each case as an argument, and the test has the
second.

**Suspected cause,** from reading. `ActiveExpiry::DeleteIfUnused` marks no watch. `HandleRead`
ignores `HasWaited`. `ExecuteBlockingRequest` also abandons requests that cannot block.

**Proposed fix.** Waking waiters at an expiry, ignoring the type after a wait, and abandoning only
requests that wait.

**Tempting, but wrong** (reasoned). Marking every watch at the deletion would abort a transaction
that watched the key after it had expired.

**Test.** `tests/known_bugs/cases/blocked_stream_reads_differ.py`, an expected failure.
