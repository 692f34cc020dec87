# The handoff is decided in the source's log

## Problem

A slot must have exactly one owner after a migration (P3), whichever primary fails at whichever step,
and its writes may pause for only a few milliseconds.

## Options

| Option | Verdict | Evidence |
| --- | --- | --- |
| Swap the owner in etcd | Rejected. The slot is held while the swap's outcome is unknown, so an etcd outage would stop it. The pause would also include an etcd write. | Reasoned |
| Move ownership first and pull data on demand, as Rocksteady does | Rejected. Once the target has accepted writes, neither side has the whole slot, so there is no abort. | Reasoned |
| A handoff record in the source's log | Chosen. The pause is four log commits: the source's last writes, prepare, handoff, activation. | Reasoned |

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
