# Bug 192: takeover stops a two-host shard

Found by an independent tester (model), etcd and handovers. A regression from the fix of bug 63. Fixed.

**How it showed.** The primary's certificate expired, and both replicas shared the other host. The shard stopped for its connected clients,
which 0.3.0 kept serving.

**Cause.** `CanElectWithoutPrimary` checked only the seal rule. The replica ended the log streams, and the host rule then forbade its activation.

**Fix.** It also applies `ReducesVotersToOneHost` to the voters that answered.

**Test.** `LostPrimaryScenario.ReplicasThatShareAHostKeepFollowingIt` failed before the change. In one run of the tester's script the longest
write gap was 0.07 s.

**Cost.** In this layout the primary keeps its role, as in 0.3.0, and new clients cannot connect until its certificate is renewed.
