# Bug 85: a sync's source was deleted under its lease

- **Found by** an independent tester (model), replication.
- **Symptom.** During two replacements, the slower sync lost its source and started again from another copy.
- **Cause.** A removed copy closed after 2 s, whatever it was uploading.
- **Fix.** It stays open while it has an upload, which ends with its connection or its lease. It closes anyway if the shard is removed,
  or if the placement returns to its node, which then reopens the same files.
- **Rejected** (reasoned). Delaying the membership change keeps a fourth voter, and the spread of bug 33, for the whole sync.
- **Test.** `VoterChangeScenario.RemovedCopyFinishesItsUpload`.
- **Cost.** The removed copy keeps its memory and disk space until the upload ends.
