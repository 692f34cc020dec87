# Bug 116: a copy without a log stream did not redirect

- **Found by** an independent tester (model), replication.
- **Symptom.** Each read waited 8 s for an error, although the primary served.
- **Cause.** A member knew its primary only through the stream.
- **Fix.** After 1 s without one, requests are redirected to the primary that etcd names. They still wait if an epoch is reserved, if that node is down, or if
  the other members agreed in the last poll that the primary has failed.
- **Rejected** (reasoned). `FindPrimary` also decides the role and the end of a resignation, so only routing uses the fallback.
- **Tests.** `LostStreamScenario.ReplicaRedirectsToTheRecordedPrimary`, and `ReplicaHoldsRequestsWhileAFailoverWaitsForEtcd` for the exception.
- **Cost.** A learner, or a voter that reaches nobody, may redirect to a dead primary until that node is marked as down, as a seed port does.
- **Changed test.** `ClientConnectionTest.RevealsNothingUncommittedOnAnIsolatedPrimary` expected TRYAGAIN from a deposed primary that still reaches etcd.
  It now requires MOVED to the successor, and still that no reply reveals the uncommitted write.
