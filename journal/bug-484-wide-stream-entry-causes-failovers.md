# Bug 484: RESTORE accepts a stream entry whose every read causes a failover

Found by an independent tester (model), secured cluster. Open; no fix has been attempted.

**How it shows.** A valid payload of 0.7 MB has one entry with 16 million fields, where XADD reaches
524,286. Each later XRANGE blocks the event loop for 1.1 to 1.8 s, and the shard fails over. The
user `readonly` can send it.

**Suspected cause,** from reading. `StreamDecoder::DecodeNode` limits an entry's bytes, but not its
fields, and `WriteStreamEntry` does not yield.

**Proposed fix.** Refusing more fields than XADD can take, in RESTORE and in the import.

**Tempting, but wrong** (reasoned). Pacing only XRANGE would leave XREAD, XINFO, DUMP and the
standby.

**Test.** `tests/known_bugs/cases/wide_stream_entry_causes_failovers.py`, an expected failure that
may miss, because it depends on timing or load.
