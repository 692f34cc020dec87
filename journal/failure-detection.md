# Failure detection

## Problem

Writes must resume within 1 s after a primary is killed or paused, and saturated disks and links
must not cause a failover.

## Design

- A killed process closes its sockets, so its followers start an election at once. A paused or cut
  off primary is suspected after 400 ms without a byte; heartbeats go every 50 ms. Bytes, not
  messages, count, so a 64 MiB value on a slow link is not silence.
- The pre-vote asks every member, the primary included. A primary that still has a quorum vetoes.
  The candidate waits 200 ms for that veto, so a pause costs about 600 ms plus two etcd writes.
- Heartbeats need no disk. A primary whose disk has stalled therefore looks healthy, and has to
  notice by itself: after 3 s of lag it asks a voter to take over.
- Lag is counted in ticks of the leader's own timer, not read from the clock. With the clock, a
  primary that resumes from a pause would see every follower as seconds behind and demote it.

## Options not taken

| Option | Why not | Evidence |
| --- | --- | --- |
| etcd leases as the liveness signal | The shortest lease is 2 s, and an etcd outage would look like 240 dead primaries. | Reasoned |
| A pre-vote among the followers only | Two followers that stop reading because their disks are slow would depose a healthy primary. | Reasoned |
| Stepping down when the quorum is lost | During an etcd outage a short network fault would then stop the shard until etcd returns. The primary stops admitting requests instead, and resumes when a voter reconnects. | Reasoned |
