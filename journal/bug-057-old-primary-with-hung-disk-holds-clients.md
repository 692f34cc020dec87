# Bug 57: a former primary with a hung disk held its clients

- **Found by** an independent tester (model), replication. The waiting EXEC was a known issue.
- **Symptom.** After the handover, pipelined writes got no reply, and new requests waited 8 s for an error.
- **Cause.** The successor's first batch waited for room in the log, so the copy never read the activation or a commit address.
  Separately, a running EXEC had consumed its block, so it could not be restarted.
- **Fix.** Once its log is stalled and full, a replica discards batches but handles the headers. Its log is still a prefix of the primary's, so it commits up to its own end.
  When the disk resumes, it ends the stream and catches up on a new one. An EXEC that is cancelled before its commit returns its block to the session.
- **Rejected** (reasoned). Using headers before the tail is truncated would acknowledge writes that the successor has discarded.
  If the truncation itself hangs, the outcome stays unknown and the connection closes; new requests are redirected (bug 116).
- **Tests.** `HungDiskScenario.FormerPrimaryAnswersItsPipelineAndRedirects` and `FormerPrimaryRedirectsAWaitingExec`.
- **Cost.** The discarded batches are sent twice.
