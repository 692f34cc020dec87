# Bug 490: `archive start --wait` returns before the present is restorable

Found by an independent tester (model) of backups, the archive and the standby. After a stop, an
idle shard extended the old restorable interval by a moment, and the command returned while another
shard had a gap.

It accepted any change of the interval's end. Now a restore to that end must pass a [log
barrier](log-barrier.md) that was created before the start. Comparing the end with the command's own
clock was rejected.

Cost: on a running archive the command takes up to 3 s instead of 1.5 s. Test:
`archive_start_after_gap.py`.
