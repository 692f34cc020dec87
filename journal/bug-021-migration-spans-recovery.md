# Bug 21: a migration that spanned `recover-shard` lost later writes

Found by an independent tester (model), retries. Fixed.

**How it showed.** The target had the files when the source was recovered from a copy that ended before the cut. The source handed off
without sending any log, and 200 writes made after the recovery were deleted with the slots.

**Cause.** A tail request names a committed address without an epoch. A recovery discards committed records and reuses their addresses.

**Fix.** A run remembers the source's `recovery_epoch` from before it leased the files. It fails, and starts again from a new cut, if the
value differs. The view is checked before each stream, so that no request names an address in the middle of a batch. etcd is read after
the first message of each stream to the primary, and before that stream can prepare: a stream belongs to one epoch, so a recovery before
it is always seen.

**Rejected.**

- Refusing only an address beyond the log's end: the recovered log soon grows past it.
- The view alone: the survivor may be the old primary with a rolled-back disk, which a stale view still reaches.
- An epoch in every tail message needs no etcd read, but is a protocol change, and would protect nothing until every node is upgraded.

**Test.** `LostHandoffScenario.MigrationStartsAgainIfTheSourceHasLostItsCut`.

**Cost.** One etcd read per tail stream, outside the hold. No new tail stream can hand off while etcd is down.
