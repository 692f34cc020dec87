# Bug 521: an import answered with absent keys and partial collections during a load

Found by an independent tester (model), clients. Fixed.

**How it showed.** An importer restarted after the source's backlog had passed it, and took a new
snapshot. GET of a key that never changed returned null, and HLEN a part of the fields.

**Cause.** The importer clears the slots and fills them with ordinary transactions. The node could not
tell a load from the stream, and answered `LOADING` only for a standby.

**Fix.** The snapshot id at the start of each position is 0 during a load. Once all of the snapshot is
committed, the importer gives every slot the real id. A slot with the id 0, or without a position, is
loading, with everything that [bug 436](bug-436-loading-standby-lists-replaced-keys.md) attaches to that.

**Rejected.** A flag in the session needs a new format, and a change of the session aborts migrations.
"Loaded means a nonempty position" fails for the lowest slot, which stores the load's progress. With
the id, an importer of version 0.5 needs no gate: its ids are never 0, so it only keeps the bug.

**Cost.** One empty transaction per slot and snapshot. Reads fail during the first load too.

**Test.** `FollowingScenario.SlotsAnswerLoadingUnlessTheyHaveAWholeSnapshot`. Five other scenarios read
slots that had no position, and now give them one first, or finish the import.
