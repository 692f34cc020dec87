# Reaching etcd through its JSON gateway

## Problem

A failover needs a read and two transactions in etcd within its one-second budget, issued from the copy's event loop. The binary must
stay free of shared libraries beyond libc.

## Options

| Option | Result |
| --- | --- |
| The gRPC C++ library | Its own threads and completion queues, a thread hop per call, and protobuf, c-ares and TLS libraries to link (reasoned) |
| gRPC over our sockets with an HTTP/2 library | No extra threads, but flow control, trailers and generated messages to maintain, for four calls (reasoned) |
| **The JSON gateway over our sockets** | Chosen. Beast parses HTTP and nlohmann parses JSON; both are headers. |

One etcd 3.4.23 member on loopback; 1,000 sequential calls per run, six runs. The 32-core machine was oversubscribed (load average up to
175) and its disk was shared, so these are upper bounds.

| Call | p50 | p99 |
| --- | --- | --- |
| Read on a kept-alive connection | 0.86 to 1.0 ms | 6.0 to 7.6 ms |
| Read on a new connection | 1.4 to 1.8 ms | 6.9 to 8.3 ms |
| Transaction of 500 bytes | 4.7 to 6.9 ms | 15 to 67 ms |

That is about 1% of the failover budget at the median, so a faster transport has nothing to gain.

## Details that decide correctness

- **A transaction is sent once.** If the first attempt took effect, a repetition fails its own comparison, and the caller would read that
  conflict as "nothing was written". Only connecting is retried.
- **A conflict is a missing field:** HTTP 200 without `succeeded`. The body `{}` from a proxy would look the same, so the revision header is
  required too. Every other failure is reported as an unknown outcome.
- **Idle connections are watched for a close.** Otherwise the first transaction after an etcd restart would go to a dead socket and end with
  an unknown outcome for no reason.
- **A member without a leader keeps a watch open** unless the request has `Grpc-Metadata-Hasleader` (etcd-io/etcd 10819).

## Silent watches

A watch on a paused member, or on a connection that a firewall dropped, looks like an idle cluster.

| Option | Result |
| --- | --- |
| etcd's progress notifications | Every 10 minutes unless the server has an experimental flag |
| TCP keep-alive | The kernel of a paused process still answers (reasoned) |
| A heartbeat key | Each write goes to etcd's disk and then to every node (reasoned) |
| **Read etcd's revision after 2 s of silence** | Chosen. If it is ahead and 2 s more pass without an event, the watch is reopened. That is 500 reads/s and no write for 1,000 idle nodes. |

After a broken watch a node always lists again instead of resuming. One path then covers a compacted history and a restored etcd. The
cost is one listing per node after an etcd restart, about 1 MB each at 1,000 nodes (reasoned); the retries are jittered.
