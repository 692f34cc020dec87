# Bug 54: one failed link at a handoff left slots unserved

Found by an independent tester (model), migrations. Fixed.

**How it showed.** The link between the two primaries failed right after the source had committed the handoff. The slots got TRYAGAIN until it returned, and `status` said healthy.

**Cause.** The target asked only the source's primary for the decision.

**Fix.** If that fails, it asks the other voters ([not the learners](bug-190-abandoned-copy-confirms-handoff.md)). One that has applied the handoff answers with the decision, its time and its expiry state; the target then checks in etcd that the source was
not recovered meanwhile. While no copy can tell, the target raises `handoff_unresolved`, once its 15 s of retries on the tail stream have ended.

**Rejected.** Letting a replica answer `DecisionRequest`: one that lags would say "no handoff", and the target would drop slots that the source has given up.

**Tests.** `HandoffProgressScenario`: `TargetLearnsTheDecisionFromAReplica` and `UnknownDecisionIsReported`.

**Cost.** A new peer request, which 0.3.0 refuses.
