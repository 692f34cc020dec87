# Bug 497: one stream's DUMP crashes Redis 7.4

Found by an independent tester (model), data types. Open; no fix has been attempted.

**How it shows.** An entry has a value of exactly 16,378 bytes. Redis 7.4.7 accepts the payload, and
closes the connection at the first XRANGE. With `sanitize-dump-payload` it refuses that size, and
2,097,146.

**Suspected cause,** from reading. `ListpackWriter::FinishElement` writes the back length of a
16,383-byte element in two bytes, as Valkey 9.1 does. Redis 7.4 expects three, and the payload
claims its version.

**Proposed fix.** Giving such a payload a version that Redis 7 refuses.

**Tempting, but wrong** (reasoned). Always writing three bytes may break the newer servers; that is
untested.

**Test.** `tests/known_bugs/cases/stream_dump_crashes_redis_7.py`, an expected failure.
