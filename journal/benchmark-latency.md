# How the benchmark measures latency

## Problem

The latency gates apply to the shard that is moving, while it moves. A load generator can hide a stall (it stops sending while it
waits) or spread one (requests for healthy shards queue behind it). Either makes the gates meaningless.

## Decisions

| Question | Rejected (reasoned) | Chosen |
| --- | --- | --- |
| Arrivals | Fixed gaps: too regular for group commit | Poisson, timed from the scheduled time through all retries |
| Bounding the backlog | A global limit on outstanding requests: one dead shard fills it | A queue per server, bounded by the request timeout |
| A held slot | Shared connections: replies are ordered, so the slot soon blocks all of them. A connection per slot: too many | Separate connections for the slots that will move |
| Finding a new primary | One query at a time: a paused seed costs a whole timeout | A query every 10 ms, rotating over all servers, without waiting for the last |
| A paused former primary | Wait for the request timeout: a closed loop stays stuck for 30 s | Abandon it when it is not a primary and has been silent for 250 ms |
| Percentiles of a move | Combine per-second percentiles: not valid | SIGUSR1 starts a phase; histograms are merged per phase |
| Stall of a slot | Gap between completions: cold slots look stalled | Time with requests outstanding and none acknowledged, separately for reads and writes |
| WAITAOF on peers | Keep sending behind it: the server executes none of it, and batches fragment | One batch and one WAITAOF per connection at a time |

A reply is timed at the start of the event-loop turn that processes it. The time to check the earlier replies of that turn is
therefore not charged to the server. Lateness in generating requests is charged, and is also reported separately.

## Measurements

A 32-core VM that was running compilers at a load average of 50 to 90, against Valkey 9.1 on loopback.

Killing one of three primaries at 20,000 requests/s (one run, node timeout 1 s): write p99 was 1,524 ms on that shard and 12 and
10 ms on the others, against 15 ms on all three before. The cluster-wide p50 stayed below 1 ms.

Generator cost, closed loop, 8 primaries, `--threads 4 --connections 16 --pipeline 512 --keys 10000 --members 10000 --value-size 256`,
three runs of 3 s. CPU time is user plus system, and includes the preload and the read-back.

| Workload | Requests/s | CPU per request |
| --- | --- | --- |
| `get` | 864k, 1,019k, 909k | 1.1 to 1.4 µs |
| `set` | 467k, 437k, 504k | 2.4 to 2.7 µs |
| `mixed` | 490k, 430k, 551k | 2.8 to 3.0 µs |

The generator used only 1.1 to 1.5 cores in these runs, so the rates are not its ceiling. By CPU time, a million mixed requests per
second need three cores; that remains to be confirmed on an idle machine. The profile is flat after locking (11%) and the lookup of
register histories (5%). An open loop at 1.2 million requests/s on the same busy machine reached 695k, and reported it: generator lag
was 1.7 s, equal to the p99.
