# Bug 454: one large transaction puts a standby into endless failovers

Found by independent testers (models), secured cluster and outside contracts. Open; no fix has been
attempted.

**How it shows.** The source accepts an XREADGROUP of 6,000 entries with key and group names of 64
KiB. The standby's shard then fails over 10 to 15 times, reaches 2.3 GiB with a `memory` of 1 GiB,
and gets no later write. `promote` hangs too. On a busy machine, a script that writes 180 MiB also
caused endless failovers.

**Suspected cause,** from reading. `EventEncoder::AddChange` repeats the names for each record,
outside the size that `is_full` tests. Decoding and applying copy the whole transaction without
yielding, so the primary is deposed, and its successor starts again.

**Proposed fix.** Yielding by bytes, and loading a slot from a snapshot if its transaction is too
large.

**Tempting, but wrong** (reasoned). Splitting the transaction would let the standby show a part of
it.

**Test.** `tests/known_bugs/cases/large_write_stops_standby.py`, an expected failure that may miss,
because it depends on timing or load.
