# Bug 519: the feed's flush line had no id

Found by an independent tester (model), clients. Fixed.

**How it showed.** A consumer dropped the ids that it had seen, as the manual advises. After a restart it
applied a flush again, dropped the 100 later writes as repeats, and had no keys.

**Cause.** Only lines with a key had an id.

**Fix.** A flush prints one line for each slot, whose id has the shard, the log position and the slot.

**Rejected.** One id for the event. Slots that have just arrived by a migration may pass a flush later
than the others, so one run prints two lines where the next prints one. With the same id a consumer
would drop half of a flush, and with an id from the slots it would repeat one. `reset` stays without an
id: reading the keys again is as safe the second time as the first.

**Cost.** A flush of the cluster is 16,384 lines.

**Test.** `test_flush_has_the_same_ids_however_the_slots_are_grouped`.
