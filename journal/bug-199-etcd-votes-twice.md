# Bug 199: one machine's clock voted twice, as a node and as etcd

**Found by** an independent tester (model), request records.

**Symptom.** etcd ran on the nodes' machines under host names, and the nodes advertised addresses. With two machines answering, one wall clock stepped by 90 days, and a minute later a
30-day key was gone. The first fix of bug 14 introduced this, by asking etcd in every tie.

**Cause.** An etcd member counted as a third machine if its host had another spelling. Its vote then outranked two monotonic clocks that showed which wall clock had stepped.

**Fix.** Hosts are compared by their resolved addresses, and a loopback address belongs to the own machine. That cannot recognize a second interface or a load balancer, so etcd also has no
vote against two machines' agreeing extrapolations.

**Tests.** `EtcdClientTest.RecognizesAnExcludedHostUnderAnotherName` and `ClockConfirmationScenario.EtcdDoesNotOutvoteTwoMonotonicClocks`. Both failed before.

**Cost.** If both machines were wrong and only one is corrected, etcd no longer moves the shard's time; the other's correction or a third node does.

**Limit.** A member behind an address of its own still counts as another machine when its host drifts or is paused. etcd's API does not identify a machine.
