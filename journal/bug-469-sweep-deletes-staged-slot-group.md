# Bug 469: the import sweep deleted a sync's staged slot groups

Found by an independent tester (model), syncs.

**How it showed.** A sync's source was away for 13 s. The receiver waited for it, but its 36 MiB of
staged files fell to 6 or 7, and the slot started from zero. The first slot group resumed correctly.

**Cause.** `ListStagedImports` exempted only the first of a sync's four download ids, so
`DiscardAbandonedImports` took the others for abandoned imports after 5 to 10 s. `GetStagedSlots`
counted their slots as those of a migration too.

**Fix.** It tests `IsSyncDownload`, as `AdoptStagedFiles` already did. No other code compares a
download's id with the copy's. There is no cost.

**Tempting, but wrong** (reasoned). A later sweep would keep abandoned imports longer, and still
lose the files in a longer outage.

**Test.** `SlotSyncScenario.LaterGroupResumesAfterALongOutageOfItsSource`. Without the fix, none of
its 39 staged files is reused. The first version cut the source's power, which the receiver notices
only after 10 s of silence, and the sweep skips a running download. The test kills the process
instead.
