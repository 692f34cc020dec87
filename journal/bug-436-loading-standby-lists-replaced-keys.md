# Bug 436: a loading standby listed, and backed up, the keys that it replaces

Found by an independent tester (model), archives. Fixed.

**How it showed.** After `standby start --replace`, GET answered `LOADING`, but SCAN, KEYS, DBSIZE and
RANDOMKEY had the old keys. `pinkv backup` reported a complete backup, whose restore had those keys
and none of the source's.

**Cause.** The old keys stay until the load replaces them, and only commands with a key asked whether
the slot was loaded.

**Fix.** `SelectLoadingSlots` answers for every reader. A scan fails with `LOADING` when a page reaches
such a slot, and a count when it includes one. Both check again after their reads. Both kinds of
backup refuse a checkpoint with such slots. A continuous archive needs its snapshot anyway, so a
restore follows the sessions and positions through the log, and reports the slots as lost.

**Rejected.** The manual said that SCAN omits such slots. That would make a standby look empty or
partial without any error, and during an import's reload it would omit keys that never changed. A
backup with lost slots was the other option, but it would replace a good one.

**Cost.** SCAN, KEYS and DBSIZE fail during a load. A directory backup fails only after its download,
because only the checkpoint says what held at its cut. A backup that version 0.5 took of a
loading standby now restores those slots as lost ones.

**Tests.** `SourceRulesScenario.LoadingSlotsAreNeitherListedNorCounted`, `.BackupsRefuseLoadingSlots`
and `.ArchiveRestoresLoadingSlotsAsLostOnes`.
