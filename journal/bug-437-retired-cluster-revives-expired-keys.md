# Bug 437: a retired cluster revived expired keys

Found by an independent tester (model), the feed and the standby. Fixed.

**How it showed.** Keys were overdue but not yet deleted when the cluster read the promotion mark. Of
200 that had answered nil, 195 to 200 had their value again, for good.

**Cause.** A retirement is a source session, and every session suspended expiry. That is for a source
that may still renew the key, and a retired slot has none.

**Fix.** `IsExpirySuspended` excludes retired slots. Reads, scans, counts and the floors of a clock
correction use it. No deletion is logged, because the standby is finishing that archive.

**Remainder.** A hash's fields expire only by a logged removal, so they stop expiring in a retired
cluster. None comes back.

**Test.** `SourceRulesScenario.KeysExpireInARetiredCluster`.
