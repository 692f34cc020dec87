# Bug 482: long field names that expire together cause endless failovers

Found by an independent tester (model), data types. Open; no fix has been attempted.

**How it shows.** 1,200 fields with names of 64 KiB have one deadline. They are never removed, every
command on the hash fails, and the shard has 3 to 14 elections in 30 s. Names of 16 KiB work.

**Suspected cause,** from reading. `Collection::RemoveDueFields` takes 2,048 fields whatever their
size, without yielding. The transaction exceeds its 192 MiB, so it fails, and is repeated every
second.

**Proposed fix.** Bounding each removal by bytes too, and pacing the loop.

**Tempting, but wrong** (reasoned). A larger transaction limit would only lengthen the stall.

**Test.** `tests/known_bugs/cases/expiry_of_long_field_names_never_ends.py`, an expected failure
that may miss, because it depends on timing or load.
