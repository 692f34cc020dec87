# Bug 404: one missed probe made a drain put all voters on one host

**Found by** an independent tester (model), moves, on real processes.

**Symptom.** With two hosts, a drain began while the drained node's only neighbor was paused for a
second. It succeeded with three voters on the other host, and the drained copy was deleted.

**Cause.** The request stored the nodes that missed one probe, and the drain avoided them to its end.
A placement on one host also tells the primary that one host is intended.

**Fix.**

- The coordinator probes the excluded nodes of drains and replacements too, and readmits those that
  answer. The drain of a resize uses the current list of that resize.
- While the old node answers, a move that would share a host or a zone waits if a silent node could
  avoid that. The wait ends when that node answers, is drained or is marked as down. `replace-node`
  refuses to start instead.
- If a node of another host returns while the old node still votes, the unfinished copy goes there.
- A migration from several hosts to one waits. The tester had that as a lead: `add-shard` can place a
  shard on one host after the same missed probe, and `migrate` accepted it. A resize that
  drains all other hosts [is exempt](bug-547-resize-waits-for-its-own-drain.md).

The drain of a node that does not answer at first waited for nobody. Its shard may be stalled, and two
silent nodes of one host look like the dead host for which the command exists. But the operator has
given up only the named node, and one missed probe of its neighbor then put acknowledged writes on one
host. That drain now waits too, but only where it would reduce a shard to one host. A short timeout was
rejected (reasoned), because a longer pause defeats it. `replace-node` of a silent node still does not
wait, since it names its target.

**Cost.** With a dead neighbor, the drain of a live node starts up to half of `repair-delay` later.
If one of two hosts dies, its shards resume only once all of its nodes are drained or marked as down.
While no second host has room for a new shard, slots of shards on several hosts do not move to it.

**Tests.** The tests of `SilentReceiverScenario`.
