# Bug 469: the import sweep deletes a sync's staged slot groups

Found by an independent tester (model), syncs. Open; no fix has been attempted.

**How it shows.** A sync's source is away for 13 s. The receiver waits for it, but its 36 MiB of
staged files fall to 6 or 7, and the slot starts from zero. The first slot group resumes correctly.

**Suspected cause,** from reading. `ListStagedImports` exempts only the first of a sync's four
download ids, so `DiscardAbandonedImports` takes the others for abandoned imports.

**Proposed fix.** Testing `IsSyncDownload`, also for `GetStagedSlots`.

**Tempting, but wrong** (reasoned). A later sweep would keep abandoned imports longer, and still
lose the files in a longer outage.

**Test.** `tests/known_bugs/cases/sweep_deletes_staged_slot_group.py`, an expected failure that may
miss, because it depends on timing or load.
