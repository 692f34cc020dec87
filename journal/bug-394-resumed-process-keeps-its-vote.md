# Bug 394: a replaced process kept its vote

Found by an independent tester (model), elections, on real processes. This file has the design for
[bug 395](bug-395-restored-node-votes-twice.md) too.

**How it showed.** A machine hung, and its copy was demoted. A snapshot of its disk started on another
machine under the same host name, and was promoted. The old machine resumed. A partition then
separated the primary and the new machine from the others. INCR had acknowledged 25, and a replica
returned 1, in 7 of 7 runs.

**Cause.** A copy id stood for one process. Binding the port was taken as proof that the previous one
was gone ([bug 310](bug-310-empty-node-takes-a-paused-name.md)), which is false if a name or an
address has moved. The old process was still trusted, found its id among the voters, and won an
election with the third copy.

## Options

| Option | Verdict (reasoned unless noted) |
| --- | --- |
| A process id in the node's record, and an exit on seeing another | Built, but no fix by itself: the old process may never reach etcd |
| Compare addresses or boot ids | A host name hides the first, containers share the second, and the voter's record may be outdated |
| Log the new process as a membership change | A quorum may be the primary and the new process, so the third voter lacks it. It also needs a primary, and etcd. |
| Require `--disk-lost` for a moved directory | pinkv cannot tell that a directory has moved |
| Every member stores each start on its disk | A restart beside a member with a hung or full disk would wait for ever, because that member cannot be demoted without the restarted one |
| **Incarnations in etcd and in the members' memory, and on their disks only without etcd** | Chosen |

## Fix

Each opening of a copy takes an *incarnation*: a number above all that it has heard of, and a random
id. The survey that restores its promise announces it. Promises, seal replies and both ends of a log
stream carry the sender's table of incarnations. Nothing counts from a sender with an outdated one,
and a process that hears of a later incarnation of its own copy exits.

| The start | Why the old process can no longer win |
| --- | --- |
| With etcd, as one of three voters | The shard's record has it, and the survey needs every voter anyway |
| With etcd, in any other role | Every election in which it votes is then reserved, or uses a later record. Both read its incarnation. |
| Without etcd | All voters and the witness store it first. A primary copies what it knows into the record with each membership change, for the new members. |

An incarnation never changes once the copy takes part. The first design took a higher one when etcd
returned, but that would outrank a process which had replaced it meanwhile, without telling anyone.

A member that restarts without etcd relearns the table from the others, and can miss an announcement
that is under way. The first design repeated a request if another reply showed a later incarnation of
that member. That fails if the member restarts twice and its second incarnation is lower, which two
starts that know nothing of each other allow. So a registered start asks twice, and needs the same
incarnations in both rounds. Doing that always made a scenario fail in which two restarted copies lost
their link before the third answered. The second round now runs only if a member has stored a start
without etcd.

A service manager restarts the old process, which would then take the name back. So a node now asks
its own advertised address who answers, before it registers or starts without etcd.

## The model

`tests/model/reconfiguration.pml` identifies a copy with a Spin process throughout, and its searches
with restarts already take tens of millions of states. `tests/model/incarnation.pml` therefore
abstracts the election further, and adds a second machine, outdated records and late registrations.
`WEAKEN_IGNORE_INCARNATIONS` is the old protocol, and loses a write.

No search found a violation. Each has one election and one write. In all but the first, the candidate
is the copy with the old disk, and stands after the last start.

| Search | States |
| --- | --- |
| A second process, and any candidate | 329,211 |
| A second process, a demotion and a promotion | 669,267 |
| A registered second process, and a member that restarts twice | 814,418 |
| A second process without etcd, and two restarts of the other members | 6,031,017 |
| An orderly stop and two starts | 976,277 |
| The same, and the replacement of a voter | 2,086,361 |
| A stop, its proof, a member's restart, and a second process without etcd | 10,223,301 |

Without those restrictions, one restart beside a second process exceeded 4 GiB at 19 million states.
The weakening of the second round first had no counterexample, because it needs two restarts.

Not covered: liveness, a second election, two replaced processes in one shard (two rolled-back disks), an etcd rollback,
and a change of the voters that is logged but not swapped, which is only reasoned.

## Cost

- Each start of a copy takes one more write to etcd, and in a shard that has had a start without
  etcd, one more round trip to each member. Each start of a node writes its record. While etcd
  refuses writes, a node starts as if etcd were down.
- The hot path gains one lookup in a map of three entries for each stream message.
- A process can exit although no second one runs, if it has started without etcd and its predecessor's
  registration had reached no other member. Its next start succeeds.
- It is format level 6. Two processes that both started during the upgrade are not told apart.

**Tests.** `SecondProcessScenario`, `IncarnationTableTest`, `Model.incarnation.*`, and
`resumed_node_keeps_its_vote.py` on real processes.
