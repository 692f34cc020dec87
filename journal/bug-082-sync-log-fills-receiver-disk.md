# Bug 82: a slow sync fills its receiver's disk with log, and then stalls

Found by independent testers (models), migrations, replication and stress.

**How it showed.** The receiver became `disk-full`, its other copies were demoted, and the sync stayed at 100% for ten minutes or for good.

**Cause.** A syncing copy keeps all log since it joined. A full disk pauses its stream, and it then waited for the log up to a newer checkpoint's cut.

**Fix.** A syncing learner with four or more segments of log drops that log when its node has less than 1.5 times the reserve free, or when a download
finds no room. It reconnects without its history, so the existing handshake picks the new origin and protects a copy that has just become complete.
The staged files stay, and the next attempt reuses them. If the disk is full for another reason, the operation's detail says so.

**Rejected, by reasoning.** A limit at `lease-cap` would restart every large sync. A local reset could wipe a copy that has been promoted meanwhile.

**Test.** `SyncLimitsScenario.LogOfASlowSyncDoesNotFillTheReceiverDisk`.

**Cost.** Each restart costs the source a checkpoint, and the receiver the files that have changed.

**Later.** Restarts could repeat for ever under uniform overwrites: [bug 184](bug-184-sync-restarts-log-for-ever.md).
