# Bug 75: full seed port evacuates node

Found by an independent tester (model), guards.

**How it shows.** 10,000 idle clients on a seed port get a healthy node evacuated.

**Cause.** Probes use the seed port, and were refused like clients. A refusal on the seed port raised no condition.

**Fix.** Beyond the limit, a port reads the first request. `PINKV`, `TIME`, `NODEAUTH` and `AUTH admin` are served in a separate set of 256
connections, in which a logged-in node or administrator is closed last. Everything else gets the error. The seed port raises `connections_refused`
too.

**Rejected.** Plain headroom above the limit would be taken by the next clients. A separate port would change the protocol and the firewall rules.

**Test.** `ConnectionLimitTest.FullSeedPortAnswersProbesAndReportsRefusals`, which failed before.

**Cost.** A refused client that sends nothing gets its error after 1 s. With TLS, a refusal costs a handshake, and the client can now read it.
