# Bug 74: idle peer connections block failover

Found by an independent tester (model), guards. Open; no fix has been tried.

**How it shows.** Idle connections to peer ports block elections.

**Cause, from the tester's report.** They hold all handshake permits, which are taken before accept.

**Test.** `tests/known_bugs/cases/idle_peer_connections_block_failover.py`, an expected failure.
