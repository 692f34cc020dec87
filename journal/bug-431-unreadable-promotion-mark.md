# Bug 431: a promotion mark that the nodes cannot read leaves both clusters writable

Found by an independent tester (model) of backups, the archive and the standby. `promote --force`
ran as root on a `file://` store. The mark had the mode 0600, the nodes ignored their failed reads,
and both clusters took writes.

There were three causes. The command took silence for a lost source; it now needs the confirmation
(bug 427). Root's objects belonged to root; they and their directories now get the owner of the
store's directory, which also mends `readers/` after a restore as root. And nothing reported the
failure; the condition `promotion_mark_unreadable` now does, if the root object can be read.

Retiring at any failed read was rejected: a policy that denies only this name would stop a cluster
that has no standby. So after `promote` without `--force`, a returning cluster that cannot read the
mark still takes writes, with that condition.

Cost: none. Tests: `PromotionScenario.PlannedSwitchFailsUnlessTheSourceConfirmsItsRetirement`,
`SourceReportsADamagedMark` and `DirectoryStoreTest.ObjectsOfRootBelongToTheOwnerOfTheDirectory`.
