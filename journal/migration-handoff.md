# The handoff is decided in the source's log

## Problem

A slot must have exactly one owner after a migration (P3), whichever primary fails at whichever step,
and its writes may pause for only a few milliseconds.

## Options

| Option | Verdict | Evidence |
| --- | --- | --- |
| Swap the owner in etcd | Rejected. The slot is held while the swap's outcome is unknown, so an etcd outage would stop it. The pause would also include an etcd write. | Reasoned |
| Move ownership first and pull data on demand, as Rocksteady does | Rejected. Once the target has accepted writes, neither side has the whole slot, so there is no abort. | Reasoned |
| A handoff record in the source's log | Chosen. The pause is a few log commits, counted below. | Reasoned |

## Simplifications found while implementing it

- **No abort record.** A handoff is appended only by a live tail stream. The target's question
  revokes that stream and is answered after a commit barrier and a confirmation round, so "no" is
  final without logging it. A stream on a deposed source primary cannot commit, and a stream from a
  deposed target primary cannot get a new prepare record committed.
- **No confirmation message.** The source keeps the decision and the data until the routing map
  shows a claim of that generation. Shards publish committed state only, so the claim proves the
  activation, and the map never has a slot without an owner.
- **The store knows no migration protocol.** One control record can import files, drop slots,
  replace the owned set and replace an opaque state. All transitions are pure functions in
  `migration_state.cc`.
- **When to hold.** Catch-up proceeds in rounds, each ending when the target has committed it. A round
  takes about as long as the hold would, so the source holds after a round of 2 ms or less. The bound
  grows by a quarter per round, which adapts it to slow links without a setting. A byte threshold
  would ignore the target's disk and the link's round trip.
- **Large ranges move in runs of about 4 GiB.** A run pins the source's log while its files are
  copied. Moving a whole 150 GB shard in one run would pin 17 minutes of log and exceed the cap.

## Removing commits from the pause

Two of seven handoffs on VMs took more than ten round trips. A commit is one round trip and one disk write.

| Step | First version | Now |
| --- | --- | --- |
| Running commands end | Their disk reads | The same |
| The source commits its last writes | 1 commit | Overlaps the next two steps |
| Records to the target, and its answer | 1 round trip | The same |
| The target commits them with the prepare record | 1 commit | The same |
| The source commits the handoff | 1 commit | The same |
| **The hold** | **4 round trips, 3 disk writes** | **3 round trips, 2 disk writes** |
| MOVED to the client and its retry; meanwhile the decision to the target | 1 round trip | The same |
| The target commits the activation | 1 commit, half a round trip of it hidden | Shared with the retried write |
| **The delay of a redirected write** | **5.5 round trips, 4 disk writes** | **4 round trips, 2 disk writes** |

- **Uncommitted records.** The handoff follows them in the source's log, so it commits only if they do. If a failover truncates them, the
  target has a write that never happened. Its next tail request therefore names their epoch and address, and the new primary refuses it. Without
  that check the model fails (`WEAKEN_RESUME_TRUNCATED_TAIL`).
- **Serving before the activation commits.** Ownership is already decided. Every reply waits for the activation's address, so no client can tell.
- **No separate confirmation round** after an appended record. That round waited for the end of a commit group.
- **Rejected: committing prepare and handoff in parallel.** The hold would be two round trips, but the source could no longer resume on its own
  while the target is unreachable (reasoned).

With 20 ms round trips in the simulator, a test requires a hold below 3.3 of them. On VMs the gain is within the noise: holds of 8.9 to 13.9 ms
before, and 8.3 to 19.5 ms after, five each. On an idle loopback they were 4.2 to 5.8 ms before and 2.4 to 5.2 ms after.

A hold that timed out was not logged, so the benchmark had not seen it, and its timeout was at least 20 ms. It is now three acceptable rounds,
6 ms at first, and every hold is logged.

## Showing that other slots do not pause

The longest stall of any other slot was 44 to 220 ms with or without a move, which says nothing about a hold of 10 ms. A probe now writes to the
moved slot and to another one at the same instants. If the shard paused as a whole, no partner of a held write could be acknowledged before the
first redirect, because it would need a commit after the hold.
