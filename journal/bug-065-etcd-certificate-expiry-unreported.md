# Bug 65: etcd certificate expiry unreported

Found by an independent tester (model), external contracts.

**How it shows.** After etcd's certificate expires no failover works, and `status` says healthy.

**Cause.** The health check read etcd every 4 s, which kept one connection open for ever. A failover runs on another
event loop and needs a new one.

**Fix.** No connection to etcd is reused after 10 s. So the check meets whatever prevents a new one: an expired
certificate at either end, a firewall rule or a removed name.

**Test.** `EtcdLoginTest.RegularReadsFailOnceNewConnectionsDo`, which failed before the change.

**Cost.** One more connection, with its TLS handshake, every 10 s for each event loop that uses etcd.
