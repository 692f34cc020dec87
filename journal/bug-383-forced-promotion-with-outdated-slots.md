# Bug 383: a planned switch drops the writes of outdated slots

Found by reading, in unreleased code. After a gap, a restore or a recovery in the source, a standby's
slots are outdated until the next snapshot, which can take an hour. A promotion counted them as caught
up, because the archive had nothing better. That is right once the source is gone. `promote --force`
did the same, even with `--wait`: it retired a healthy source, took writes on the old data, and only
then printed a warning.

With `--force`, outdated slots now count as lag before the mark is written. The command changes nothing,
or waits with `--wait`. If part of the source is gone for good while the rest still archives,
`--detach` remains.

Test: `test_planned_switch_waits_for_outdated_slots`.
