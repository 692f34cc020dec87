# Bug 382: an export misses the loss of a slot's clear

Found by reading, in unreleased code. A load into a Redis cluster sets each slot's position, deletes
its keys, and writes the new ones. The deletion did not advance the position. A replica that had the
position but not the deletion therefore looked complete after its promotion, unless the slot had got
a key since. Old keys survived `--replace` or a flush, and `--finish` succeeded.

The script that finds the slot empty now advances the position. The earlier ones must not: a
repetition after a lost reply would pass as done, with keys left.

Test: `test_notices_that_the_target_has_lost_the_deletion_of_old_keys`.

An eviction is invisible in the same way, and managed services evict by default. The manual asked for
`noeviction`; the export now refuses another policy when `maxmemory` is set.
