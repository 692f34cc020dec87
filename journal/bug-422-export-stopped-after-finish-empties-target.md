# Bug 422: an export that stops just after its finish empties Redis at its next start

Found by an independent tester (model) of import, feed and export. `export --finish && systemctl
stop` ended the export before it had recorded the finish in the archive. Its next start with
`--replace` deleted the clients' keys.

The record was written after `--finish` had been told of the success. It is now written when an
export with `--follow` takes the target, before any deletion. Moving it to just before the release
would have fixed this case, but not a target whose export keys someone removes by hand after the
loss of the cluster (bug 508). A store that is unreachable delays the export. One that denies the
write still only warns, so that read-only credentials keep working.

Cost: none. Test: `test_restart_is_refused_before_a_finish_can_report_its_success`, with
`test_repeated_command_keeps_the_writes_of_the_targets_clients`.
