# Bug 148: count fails on lost small collection

Found by an independent tester (model), clients and commands. Open; no fix has been tried.

**How it shows.** HLEN, SCARD and ZCARD fail on a small collection whose data is lost.

**Cause, from the tester's report.** The count is stored only in the inline value.

**Test.** `tests/known_bugs/cases/count_fails_on_lost_small_collection.py`, an expected failure.

**Considered, not built.** The count byte of a damaged record is unverified, and no index has another. A sound fix stores the count in the
index entry, which needs a new segment format and memory for each key.
For existing files no fix is possible in general: once a bad sector has taken the record on every copy, the count is on no disk.
