# Bug 343: `recover-shard` took a rejected connection for a stopped node

Found by a second reader (model), from a caveat in [the fence's design](recovery-fence.md). Fixed.
No release had the fence.

**How it showed.** An nftables rule `reject with tcp reset` separated a primary and one replica from
etcd and the other nodes. The dry run named no wait, and the recovery took 1 s. Both primaries then
acknowledged `INCR` on one key, each with 1, 2 and so on. With five nodes that lasted until the old
lease ended. With three it did not end, because the pair was most of the cluster.

**Cause.** `ECONNREFUSED` counted as proof that the node's process had ended. Firewalls, proxies and
Kubernetes services without endpoints refuse connections too.

**Fix.** `Network::IsPortUnused` sends no packet. It binds the address, and only a loopback one,
because `ip_nonlocal_bind` and address translation make a free port prove nothing elsewhere. All
other silent nodes may be cut off, as those that drop packets always could.

**Cost.** On real hosts, the recovery waits 35 s although the processes have only stopped. If they
are most of the cluster, it needs `drain-node --disk-lost`. Both already applied to machines that
are off, which is the usual reason for the command. `pinkv local` does not wait.

**Rejected.** Connecting to a second port as a control: a rule for the whole host rejects that too.

**Tests.** `NetworkContractTest.RefusalAtAnotherAddressThanLoopbackProvesNoUnusedPort` fails with the
old check. The firewall needs privileges, so that run is not in the suite. Repeated after the fix,
the command refused with three nodes. With five it waited, and the old primary acknowledged nothing
afterwards.
