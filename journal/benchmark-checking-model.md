# How the benchmark checks answers

## Problem

A throughput figure counts only with no wrong answer and no lost write. The check runs online at a million requests per second, on Zipf
keys where dozens of writes to one key are in flight, and through failovers that leave writes with unknown outcomes. It must raise no
false alarm, because one fails the run.

## Options

| Option | Result |
| --- | --- |
| One request in flight per key | Exact, but a hot key is capped at one write per round trip, and the server's uncommitted overlay is never exercised (reasoned) |
| Each key belongs to one connection or thread | No locks, but no race between connections, and the key distribution depends on the thread count (reasoned) |
| Record the history and check it afterwards | About 40 MB/s of history, and a general search is exponential in the concurrency (reasoned) |
| **One shared model with striped locks** | Chosen. Locking is 11% of the generator's CPU in the mixed workload (`perf`, one run) |

## The model

**Overwritten values** are registers with unique versions, and the bytes are a function of (seed, key, version). Unique values remove the
search: if A took effect before the start of a request that wrote or saw B, then A precedes B. A register keeps only the versions that a
pending or future request may see, and returns to 16 bytes when idle. Time is a logical clock per register, advanced under its lock, so no
clocks are compared across threads and the event loop's cached time cannot cause a false alarm.

Overwritten versions are in a second list that is searched only back to the request's start. With one list, a read stuck on a paused
server would make every request on a hot key scan all versions since (reasoned: 50,000 more per second).

**Increments** add a fixed step per counter, so a value is a count with a lower bound (seen or acknowledged before the request) and an
upper bound (sent and not refused). Bounds alone accept two concurrent increments with the same result, so the results not yet returned
are kept in a set. A retry is a new attempt: an increment that was refused but executed exceeds the upper bound.

**Ranks** depend on all members. A shared order-statistic tree would serialize the threads, and a tolerance of "increments in flight"
(about 1,000) would hide the off-by-one errors that counted runs are prone to (both reasoned). Instead, initial scores are a permutation
of 0 to N-1, and two arrays hold the number of members at or above each score: by acknowledged increments and by sent increments. An
increment of at most 16 points updates at most 16 adjacent elements of each, and a bound is one load. Scores above N share buckets.

## What failed

- The first top-100 check compared one sampled leader with the model. The test that serves every tenth ZREVRANGE from an old snapshot
  passed it: order and upper bounds hold in a stale reply, and the sampled member had not moved. It now samples the four most popular
  members and five rotating ones. Sampling all 128 would take 128 locks per request.
- Kvrocks reports standalone mode with a different message than assumed. Only running it showed that.

## Evidence that it can fail

`tests/unit/bench/benchmark_test.cc` runs the whole benchmark on a simulated cluster with one defect at a time: 24 combinations of lost,
repeated, refused-but-executed, stale and corrupted commands. Each fails the run. On Valkey 9.1 without persistence, one run each:

| Fault | Unknown outcomes | Wrong answers | Lost writes |
| --- | --- | --- | --- |
| Standalone server killed and restarted | 879 | 15,281 | 108,112 |
| Primary killed, replica promoted | 141 | 0 | 0 |
| The same, after pausing the replica for 2 s | 231 | 30,031 | 5,207 |

We expected the plain failover to lose writes. It lost none, probably because on loopback the replication stream is in the replica's
socket buffer by the time the client has its reply. Killing a process on one machine is a weak test of durability.
