# Bug 212: a busy etcd was taken for a restored one

Found by an independent tester (model), upgrades. Fixed. It came with the fix of [bug 136](bug-136-etcd-snapshot-restore.md); 0.3.0 does not have it.

**How it showed.** A node that had once started while another program wrote to etcd refused that etcd at every later start, as restored from a snapshot.

**Cause.** etcd's status reads the revision before the applied index, so each write in between raises their difference. The node saved one such reading, less a
tolerance of 64, as the lowest legal value.

**Fix.** The saved minimum is never above 0, which the difference of an unrestored etcd always exceeds. It is negative for an etcd that was restored before
`recover-etcd` used it. For that case the node reads the revision before and after the status, which bounds the error. It saves the lower bound and checks the upper one.

**Rejected.** A larger tolerance, or the lowest of several readings, would only make it rarer.

**Test.** `ForeignEtcdScenario.BusyEtcdIsNotTakenForARestoredOne`, which failed before the change. The tester's script then passed 231 starts.

**Cost.** Two more reads at startup. The status reveals a restore only until the difference is back at 0, not at its former value.
