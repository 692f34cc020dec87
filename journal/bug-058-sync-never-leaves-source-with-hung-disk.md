# Bug 58: a sync never left a source with a hung disk

- **Found by** an independent tester (model), replication.
- **Symptom.** The sync stayed at one byte count with an empty detail.
- **Cause.** The upload's heartbeats satisfied the receiver's only timeout.
- **Fix.** Each event loop tracks its oldest pending disk operation. An upload fails, naming the cause, once it has sent nothing for 10 s and an operation is that old.
  The receiver changes its source after the usual 30 s. Migrations and backups use the same upload.
- **Rejected** (reasoned). The receiver cannot tell a hung disk from a long checkpoint or a relayed file.
- **Remaining.** A source of version 0.3 still waits.
- **Test.** `HungDiskScenario.SyncLeavesItsSource`.
- **Cost.** One list insertion and removal per disk operation; not measured.
