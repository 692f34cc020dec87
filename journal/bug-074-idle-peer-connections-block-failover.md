# Bug 74: idle peer connections block failover

Found by an independent tester (model), guards.

**How it shows.** Idle connections to peer ports block elections.

**Cause.** A peer port took one of 256 permits before each accept, and an idle connection held it for 5 s. Real peers waited behind the backlog. The
monitoring port had the same pattern with 64 permits.

**Fix.** Both use `PendingConnections`, which always accepts and closes its oldest connection for a new one, once that has had 50 ms. A monitoring
connection that has sent its request is closed last.

**Rejected.** Without the minimum time, a burst of real peers would close each other's handshakes.

**Test.** `PeerNetworkTest.IdleConnectionsDoNotKeepAPeerWaiting` and `ConnectionLimitTest.IdleConnectionsDoNotBlockTheMonitoringPort`. Both failed
before.

**Cost.** While more than 256 connections wait, a handshake that takes over 50 ms can be closed, and is retried. A sustained flood of over 5,000
connections per second still fills the backlog; that takes a firewall.
