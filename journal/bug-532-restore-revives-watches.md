# Bug 532: a restore from a directory revived ended watches

**Found by** an independent tester (model), operator's tools.

**How it showed.** A watch was open at a backup's checkpoint, and then ended properly. After the restore,
that host's plain blocks on its key got `EXECABORT` for a minute.

**Cause.** An import takes over its checkpoint's watches, as a migration needs. A restore from an object
store removed them first, but one from a directory or a salvage did not.

**Fix.** `ConvertCheckpoint`, which every restore calls, removes them. A watch that is really open is in the
target's own log, and the restore modifies it.

**Cost.** None.

**Test.** `test_restore_revives_no_watch`.
