# Bug 377: a full seed port refused probes again

Found by the testers' script for [bug 75](bug-075-full-seed-port-evacuates-node.md). Fixed. No release has it.

**How it showed.** In a cluster without a cluster secret, 10,000 idle clients on a seed port got a
healthy node marked as lost, and its copies moved away.

**Cause.** A port at its limit serves only a connection whose first request is a node's. At level 5 a
probe began with a large PING, which tests the link's packet size.

**Fix.** The PING follows the probe.

**Test.** `ConnectionLimitTest.FullSeedPortAnswersProbesAndReportsRefusals` had passed, because no probe
was due within its 15 s. It now requests one.
