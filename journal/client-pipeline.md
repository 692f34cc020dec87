# The client pipeline

## Problem

A write may be answered only after two disks have it, and a read only after another voter has confirmed the epoch. Both
take hundreds of microseconds, far longer than executing the request. Replies must stay in order, must not reveal
uncommitted state, and must not show a planned move to the client.

## Waiting for commits

| Option | Result |
| --- | --- |
| Wait for each request's commit before executing the next | One request per commit and connection: the first row below |
| One task per request | Reasoned: a frame and a wakeup per request, plus extra ordering between one connection's requests |
| Execute a received batch, wait for its last barrier, send | Reasoned: requests that arrive during the wait miss a group commit, which up to doubles the latency of multiplexing clients |
| **One task executes, another sends** | Chosen |

Replies are encoded into one buffer per connection, with a fixed-size entry each for its size and barrier. The sender
waits only for the oldest barrier and then sends every passed reply at once. Requests are parsed 32 at a time and their
index entries prefetched; arguments stay in the socket's buffer. The gain of the prefetch alone is not measured.

Durable 256-byte SETs on one shard with three copies, loopback, one shared disk, three alternating runs of 2 s
(`pinkv-bench --workload set --value-size 256 --keys 20000 --slots 9000-9999`). The 32-core machine had a load average of
130 to 190 from compilers, so the table shows only that pipelined requests share commits. It is not a capacity figure.

| Connections × requests in flight | Writes/s | p50, ms |
| --- | --- | --- |
| 1 × 1 | 951, 849, 528 | 0.64, 0.69, 1.12 |
| 1 × 64 | 24,050, 25,865, 42,016 | 1.29, 1.14, 0.94 |
| 64 × 16 | 40,135, 55,984, 78,778 | 16.2, 14.3, 6.9 |

Merging a batch's barriers into one would save those entries. It was rejected because a failed read can be replaced by a
redirect while a failed write must close the connection, and a merged barrier cannot tell them apart. A failed read is redirected
only if no write follows it ([bug 5](bug-005-former-primary-reorders-pipeline.md)), and a refusal covers the rest of its
slot's pipeline ([bug 8](bug-008-pipeline-runs-after-refusal.md)).

## Routing

A stock client gives up after a few redirects, and two nodes with stale views would use them up in milliseconds. So a
copy trusts its own log first. When the view names its shard for a slot that its log does not own, or an import awaits
activation, the request waits for the next change. Topology replies use the same rule, because clients refresh from the
node that just redirected them. The requests of one receive share one 8 s deadline; a deadline per request would make a
pipeline of 1,000 take two hours to fail.

A planned failover and a 100-slot migration under 20,000 checked requests/s with replica reads gave 102 redirects and no
error, lost connection, wrong answer or lost write (one run).

## Details that are easy to get wrong

- A transaction can suspend on a cold read while its primary begins a handover. The role is checked again just before
  the commit, and the transaction is rolled back and routed again if it changed.
- Errors reveal data too: WRONGTYPE or a size limit can result from an uncommitted write, so they have barriers.
- SCAN and DBSIZE see applied records only. A barrier after the read would miss the connection's own pipelined writes,
  so they wait first and read afterwards.
- A work bound per connection does not protect heartbeats from 1,000 busy connections. Each port also has a bound:
  4,096 requests per turn, against 256 per connection. Both are reasoned, not tuned.
- The first version listed a replica's own address before the other replica, so CLUSTER SLOTS differed between ports.
  The test that compares all ports found it; replicas are now sorted by id.

## Open

- One connection's cold reads of range-index blocks do not overlap. Those of values do: see [throughput-profile.md](throughput-profile.md).
- Input and output are bounded per connection, not per node, and are not charged to `--memory`.
