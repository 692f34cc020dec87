# Bug 314: shards kept two copies in one zone

**Found by** an independent tester (model), on 12 real nodes.

**Symptom.** A lost zone was drained and replaced. After two rebalances, 5 of 16 shards still had two
copies in one zone, and `status` was healthy. The next zone loss stopped them. Such a shard also
committed with the replica beside its primary, so that loss could take acknowledged writes with it.

**Cause.** Zones were only a preference of the node selector. Hosts had three more mechanisms: the
planner separated them, `status` counted them, and commits spanned them. `rebalance` only evens out
copy counts. `replace-node` preferred NEW to a free zone, which was a second way into that state.

## One rule for hosts and zones

Five places had their own idea of "the same host": the selector, the separation, the move check, the
commit rule and the membership policy. They now call `ShareDomain(domain, left, right)`.

A shard shares a domain *avoidably* if exchanging one voter for a node with room adds such a domain
and loses no host. The planner and `status` ask the same function, so a shard is unhealthy exactly
while the planner has a move for it.

| Option for "avoidable" | Verdict (reasoned) |
| --- | --- |
| An unused zone has a node with room | Wrong if that node's host has another copy. Hosts come first, so the selector refuses it, and the shard would stay unhealthy forever. |
| The target has fewer peers in its domain than the source | The same for three voters. With the fourth voter of a replacement in two zones, it flags 3 + 1 although nothing is to be done. |
| The exchange adds a domain and loses no host | Chosen. The pair (hosts, zones) rises with each move, so separations end. |

With two zones every shard shares one for good, and each planning round on each node would try every
node for every shard. The search therefore uses a sample of each zone: five hosts, and five nodes
of each. A seeded test compares it with the exhaustive search on 500 random clusters.

A copy that its primary cannot reach may still be repaired into a used zone, though not onto a used
host. If the link stays broken, the separation moves it back, the old copy remains a voter meanwhile,
and the repair may follow again after `repair-delay`. That costs transfers. The alternative was to
leave the shard with two voters.

An operator who adds a zone runs `rebalance` at once, and on real nodes that first rebalance failed.
It planned its copy moves from the view before its one-second sample, during which separations had
changed the placements. It now plans from the view after the sample. A separation in the few
milliseconds before the operation is stored can still fail it, with "repeat the command".

## The commit rule

| Option | Verdict (reasoned) |
| --- | --- |
| Treat zones as hosts: never reduce the voters to one | A cluster in two zones would stop whenever either does, for every shard. Surviving a zone is why zones exist. |
| Wait for the other zone until etcd has demoted its voter | The strongest statement: a voter in another zone has every write. But a shard must serve with any one replica even without etcd, and with two zones, one of them holds etcd's majority. |
| Wait for the other zone while a voter there keeps up, decided by the primary alone | Chosen. |

`Quorum::GetCommittableAddress` is the minimum of three maxima: over the counted voters, over the
voters on other hosts, and, while `IsVoterKeepingUp` holds for one of them, over the voters in other
zones.

*Safety.* The third term only lowers the result, and the commit address never falls. So every commit
is one that the old rule allowed, at a later time. The seal rule and `reconfiguration.pml` assume
nothing about when a commit happens, and are unchanged. Nothing is stored or sent, so the rule needs
no format level, and it holds with each primary of the new version.

*Liveness.* A voter stops keeping up when its connection ends, when the primary pauses its stream for
a full disk, or when its measured lag reaches 1 s. The primary's tick evaluates that, so no message
is needed. The meter overstates a lag by up to a factor of two; the guarantee says half a second.

Details that came from reading the code:

- The maximum is over *all* voters in other zones, not only those that keep up. Otherwise one that
  has just died silently would hide a slower one for a second.
- A voter that has not connected yet in this epoch counts as keeping up. Otherwise the near replica,
  which connects first, would commit the first writes of each epoch alone.
- Activation commits the old primary's last writes. So a candidate also waits up to 1 s for a holder
  in another zone, if the activated record has a voter there. A dead primary is not such a voter, so
  the loss of its zone costs no extra time.
- Reads need no round trip to another zone. Their host rule guards against stopped clocks, which a
  zone does not share.
- Only the replica in the other zone can be the prompt one. A delayed feed would otherwise add 25 ms
  to each write.
- With three zones, or none, the set is empty, and a commit does no additional work.

**What it does not promise.** If the two zones are cut apart, and the primary's zone is destroyed more
than a second later, the writes in between are lost with it. That is the price of serving through the
loss of the other zone, which looks the same to the primary.

**Cost.** Where the primary shares its zone with a replica, a write takes a round trip between zones,
and waits about 1 s once if the other zone fails silently.

## Tests

`ZoneScenario.*`, `DomainSpreadTest.*` and `QuorumTest.WaitsForAnotherZoneOnlyWhileThatIsRequired`.
Half of the simulator's seeds had zones already, and checked nothing about them. Now a cluster has
settled only when no exchange of a node adds a host or zone. An acknowledged write must be in log
blocks in two zones if its shard's voters spanned two, except within 5 s of a fault. Both checks take
the zones from the simulator's options. With the mutations `commit-in-one-zone`, `keep-shared-zone`
and `separate-containers` applied together, 11 of the seeds 1 to 150 failed the zone check, 1 the host
check, and 8 did not settle.
