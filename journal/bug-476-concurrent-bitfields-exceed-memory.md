# Bug 476: concurrent BITFIELDs exceed `memory`

Found by an independent tester (model), data types. Open; no fix has been attempted.

**How it shows.** 200 BITFIELD_RO requests, each with 5,400 scattered GETs, take a node of 1 GiB to
2.3 GiB. With adjacent fields the peak is 58 MiB.

**Suspected cause,** from reading. `StringPatchSet::Load` keeps every page that it has read,
uncharged, and yields meanwhile. That is 11 MB per request.

**Proposed fix.** Keeping only changed pages, and charging them.

**Tempting, but wrong** (reasoned). Not yielding would bound the memory, but stall the event loop
instead.

**Test.** `tests/known_bugs/cases/concurrent_bitfields_exceed_memory.py`, an expected failure that
may miss, because it depends on timing or load.
