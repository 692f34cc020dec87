# Lost slots

## The problem

A loss marker needs a key's digest. Three situations lose keys without one: a recovery from a copy that
missed a migration (bug 137), a salvage without a slot's whole index or with a gap in its log (bug 280),
and a restore of a nameless marker under another hash seed. All three then answered "absent".

## Where the state lives

| Option | Verdict |
| --- | --- |
| A list in etcd | Rejected. It is not atomic with the adoption or the restore, replicas would read it at another time than their log, a backup would not have it, and `recover-etcd` would have to rebuild it. |
| A field of `MigrationState` | The first plan. That state is opaque to the store, so every path that replaces a slot's data (flush, abort, handoff, import, restore) would have to remember it, and the request path would need a second lookup. |
| A reserved key in each slot | Rejected. It travels by itself, but each request would look it up, or a cache of it would need the same plumbing. |
| A slot set of the store that belongs to the slot's *data* | Chosen. |

With the last one a single rule covers everything: dropping or importing a slot's data ends its loss, and an
import brings the loss of its checkpoint along. Migrations, restores, syncs and backups needed no code of their
own, because they already move checkpoints. A handoff that is reverted keeps the state, since it keeps the data.

The log record is a difference (`lost_slots`, `accepted_slots`), not the new set. The primary then needs no
pending copy of the set, and the filter of a migration's tail can see which slots a record touches. It ends the
run at such a record. Otherwise an `accept-loss` during a migration would be undone by the handoff.

## The request path

`SlotTable::GetAccess` tests whether the set is empty, beside its test for holds, and a transaction on a lost
slot fails at its admission. So commands, MULTI, scripts and active expiry are covered in one function. The record
that adopts slots holds them until it is applied, because a primary otherwise serves new slots from the append on.

## Decisions

- **Writes fail too.** A restore would erase them.
- **A flush ends the loss.** After it, "absent" is right for every key. Keeping the state would make a test
  cluster's FLUSHALL succeed and leave slots that fail, for no reason that a user could act on.
- **A prepared import counts as lost.** The survivor may have every key, as in
  `TargetWithoutItsActivationKeepsTheImportedKeys`. But a hold can time out after the prepare record, and the source
  then takes more writes, so the log proves nothing. The keys are kept, and `accept-loss` serves them.
- **The condition is a warning with a critical alert.** An unhealthy condition makes `/health` answer 503, which would
  take a node with thousands of working slots out of service.
- **Below format level 5 the slots get no owner.** A replica of 0.4 rejects the record, and leaving the field out
  would be the old bug. Keeping the state in the primary's memory would end at the first failover. The cost is
  `TRYAGAIN` on those slots until the upgrade ends or the old nodes are drained.
- **A restore requires level 5,** as it required level 4 before: its checkpoint may have the new field.
