# Bug 347: the last container of version 0.4 stopped every shard

Found by a model that reviewed the host ids of bug 317. Fixed before a release.

**How it showed.** Three nodes with addresses of their own ran on one kernel, and were upgraded from
the real 0.4 binary one by one. Writes took 10 to 20 ms while the first two were stopped. While the
third was stopped, they failed with `TRYAGAIN` for the whole 16 s of the attempt. Nothing was lost.

**Cause.** The upgraded nodes had equal boot ids, and the old one had none. The shards thus seemed to
span two hosts, with the old node as the only remote voter. Every commit needs that voter, and no
demotion may reduce a shard to one host. By reading, a larger cluster would also have separated its
copies onto the nodes that were not upgraded yet.

| Option | Verdict |
| --- | --- |
| A node without a boot id shares a host with every node | Reasoned: the old nodes of a real fleet would stop counting as remote, which voids the host rule during each upgrade. |
| Nodes publish their ids only after the gate has opened | Reasoned: they would publish at different times, and a node that dies in between causes the same stall. |
| The ids count only from format level 5 | Chosen. All nodes change their rule at one revision of etcd, and until then the cluster has the guarantee that 0.4 gave. |

**Test.** `HostScenario.ContainersOfOneMachineServeThroughAnUpgrade`. On real processes, the write
beside the stopped third node now takes 10 ms.
