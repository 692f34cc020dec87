# Bug 214: during an upgrade, an old seed port flushed some shards

**Found by** an independent tester (model), upgrades.

**Symptom.** The changelog said that a seed port refuses FLUSHALL until every node is upgraded. A seed of 0.3.0 flushed the shards with an old primary, and reported an error for the others.

**Cause.** The changelog was wrong. Only upgraded nodes check the format level, and no upgraded node takes part in a flush between two old ones. The error is accurate.

**Fix.** The changelog describes both kinds of seed port. No code changed, so there is no test.

**Rejected.** Letting upgraded primaries accept the old request would complete the flush, but bring back bug 10 for the duration of the upgrade.
