# Bug 48: a replica that missed several imports downloads them in turn for ever

Found by an independent tester (model), scale.

**How it showed.** A replica was down during a migration above 4 GiB. It then downloaded import 1, 2, 1 and so on, and never became a voter.

**Cause.** It appended a log message only once all its imports were present. Until then no record named a fetched import, so the sweep
for abandoned imports deleted it while the next one was fetched. An election's log fetch used the same loop.

**Fix.** The batches before a missing import are appended before that import is fetched. The sweep also counted a running download as unused,
so it could discard the files at the moment when the download ended or was interrupted. It now skips running downloads.

**Test.** `MissedImportScenario.ReplicaFetchesEachSlowImportOnce` never settles without the fix.

**Cost.** None known.
