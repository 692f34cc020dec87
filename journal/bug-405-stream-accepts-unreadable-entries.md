# Bug 405: after a loss in its last block, a stream acknowledged entries that nobody could read

**Found by** an independent tester (model), engine. Fixed.

**Symptom.** One entry in a stream's last block was lost on all copies. The next 1,000 XADDs were acknowledged, and XRANGE, XREAD and XREADGROUP answered
`ERR data loss` for each of them.

**Cause.** The last block's lost interval has no upper bound. Most writes look their member up first, and so fail inside an interval. XADD knows that its ID is
new, and inserted without a lookup. So did a first delivery, both in the pending entries and in their index by consumer, and a field's deadline in the index by
deadline.

**Fix.** Those insertions first call `KeySpaceView::CheckInsertion`, which fails with `ERR data loss` inside an interval, as RPUSH and HSET do.

**Rejected** (reasoned).

| Option | Problem |
| --- | --- |
| End the interval above the stream's last ID | The stream would stay writable. But the repair works on opaque keys, and salvages and released versions have written unbounded markers, so the check is needed anyway. |
| Serve the stored entries of an interval | A consumer would skip the lost ones silently. |
| Look the key up, as other writes do | It can read the disk for every XADD. |

**What remains.** An entry that was added between the damage and its marking is in the interval, like the block's other intact entries. It is kept, but no scan
reads it until the loss ends.

**Test.** `StreamLossScenario`. Its three refusals fail without the check. A loss in a middle block leaves XADD working.

**Cost.** One search of an empty map for each insertion. After such a loss the stream takes no entry until it is restored or deleted.
