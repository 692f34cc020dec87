# Bug 63: expired certificate keeps primary

Found by an independent tester (model), external contracts.

**How it shows.** A primary with an expired certificate keeps its role.

**Cause.** The primary's log streams were opened before the expiry and stayed open, so no replica suspected it. Only a
primary started a handover, and that request needs a new connection.

**Fix.** A replica takes over by itself (`src/node/primary_takeover.cc`) if two checks 4 s apart find that the primary's
node is lost, or that a certificate prevents a new connection to it. The first covers any fault that spares old
connections, such as a stateful firewall. The second avoids waiting for `repair-delay`. It first polls the other voters,
and goes on only if they satisfy the seal rule without the primary.

**Rejected.** Letting the primary step down, or the replicas drop its streams: those streams cannot be opened again, so
without a second replica or without etcd the shard would stop for its connected clients too. Taking over after any
failed connection to the primary: that may concern one link only.

**Tests.** `LostPrimaryScenario.AReplicaSucceedsAPrimaryThatOpensNoConnection` and
`tests/cluster/test_certificate_failover.py`, which both failed before the change. In the tester's script a new client
wrote 7 s after the expiry.

**Cost.** With TLS between peers, each replica opens one more connection every 4 s.

The fix caused [bug 192](bug-192-takeover-stops-two-host-shard.md).
