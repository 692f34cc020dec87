# Unions, intersections and differences

## Problem

ZUNIONSTORE of 60 sorted sets of 5,000 members took 1.1 to 1.5 s against Valkey's 0.03 s. The command timing had missed it, because its union has two inputs and no scores.

The profile was memtable updates (`CountedTree`, `PayloadIndex`) and zeroing of new pages. A union accumulated in its destination, so every input that had a member changed its score:
300,000 log records for a result of 5,000 members, each also replicated and applied twice more.

Timing other shapes found a second, larger ratio. SDIFF of 20,000 members minus 300 sets of 100 took 1 s against 0.015 s. Each candidate was searched in each inline input, linearly.

## Options

| Option | Result |
| --- | --- |
| Accumulate in memory, and merge into the destination when memory is full | Reasoned. Adding partial sums rounds differently from Valkey, so each flush would have to read the totals back first |
| Merge all inputs with a heap | Reasoned. Needs a buffer for every input at once, and a command may have a million inputs. Inline inputs would need sorting |
| Windows of the hash order, with a hash table for all three operators | Built, and not committed. It fixed both cases. In one run dense intersections took twice as long as with the existing merge join (49 against 26 ms, 33 against 15 ms). A later run did not confirm that (column 3 below) |
| **Windows, with a hash table for unions and a merge join for the other two** | Chosen. The merge join builds no table, and also serves inline inputs by bisection |

The range index stores names in hash order. One range of hashes is therefore a contiguous part of every input, and holds all occurrences of its names. A window applies the inputs one after the
other in Valkey's order (ascending size, then argument index), so sums round identically. Its result is final, and each member is written once. The STORE, CARD and reply forms share this code.

- **Size.** A window opens and seeks each input, so its target is 64 KiB per input, at most 32 MiB and a 32nd of the client memory limit. The first range assumes disjoint inputs with short names. Each later
  one is scaled by its predecessor's size. With LIMIT, the first range holds about that many members.
- **Overflow.** A window that reaches twice its target, or that the quota refuses, is discarded and retried with a quarter of the range. Less than 64 KiB is never refused, so a STORE form also completes
  while other clients hold the whole quota.
- **Steps.** A scan yields after 1,024 members. The union's table has partitions of about 1,024 entries, so no step rehashes or frees it whole.

## Measurement

`bench/throughput set-algebra`: milliseconds as a client sees them, the median of three alternating runs. **These are indicative only**: the 32-core machine had a load average of 75 to 100, and repeated runs
differed by up to 2×. Valkey 9.1 runs without persistence; pinkv commits durably on three copies.

| Command and inputs | Before | Hash table for all | Chosen | Valkey |
| --- | --- | --- | --- | --- |
| ZUNIONSTORE, 60 × 5,000, equal | 745 | 46 | 45 | 48 |
| ZINTERSTORE, the same | 34 | 36 | 28 | 131 |
| ZINTERCARD, the same | 27 | 24 | 21 | 121 |
| ZUNIONSTORE, 60 × 5,000 of 20,000 | 1,071 | 109 | 102 | 69 |
| ZUNION, the same | 153 | 72 | 82 | 95 |
| ZDIFFSTORE, the same | 4.0 | 4.7 | 3.9 | 2.9 |
| ZUNIONSTORE, 20 × 3,000, disjoint | 193 | 170 | **202** | 81 |
| ZDIFF, the same | 16 | 13 | 10 | 16 |
| SUNIONSTORE, 1,000 × 100 of 3,000 | 52 | 14 | 12 | 13 |
| SUNION, the same | 31 | 13 | 13 | 14 |
| SDIFFSTORE, 20,000 minus 300 × 100 | 954 | 16 | 15 | 16 |
| SDIFF, the same | 953 | 17 | 13 | 13 |
| SINTERCARD, 2 × 50,000 of 99,000 | 13 | 16 | 17 | 12 |
| SINTERSTORE, the same | 67 | 57 | **62** | 15 |

Further shapes were timed after the design was fixed, with `--memory 128MiB` and a second client that sent PING every millisecond. Both builds ran at the same time; one run unless there is a range.

| Command and inputs | Before, s | Chosen, s | Slowest PING, ms |
| --- | --- | --- | --- |
| SUNIONSTORE, 8,000 × 60, disjoint | 1.14 | 1.15 | 4.7 |
| SDIFFSTORE, 100,000 minus 300 × 60 | 8.0 | 0.23 | 3.1 |
| SUNIONSTORE, 5 × 300,000 of 500,000 names of 200 bytes, on disk | 10.9 to 16.2 | 10.9 to 14.2 | 6.9 |
| SINTERCARD, the same | 2.5 to 3.4 | 1.9 to 3.1 | 16 |
| SDIFFSTORE, the same | 2.3 to 9.6 | 3.9 to 4.7 | 4.3 |

The slowest PING with the old code was 14 ms. The peak resident size was 86 MiB against 76 MiB.

## What remains

A STORE form whose result is about as large as its inputs did not improve, and takes 2.5 to 4 times Valkey's time. It logs every resulting member and waits for a commit after each 32 KiB, as COPY does;
[collection-commands.md](collection-commands.md) has the options. Every window rereads the inline inputs whole, so a union of very many disjoint small sets reads them once per window.

## Several batches in flight

A STORE form now lets four of its batches be uncommitted. ZUNIONSTORE of 20 disjoint sets of 3,000 took 106 ms instead of 153, and Valkey 96 (medians of five alternating runs on a noisy 8-core VM). SINTERSTORE of 25,000 members
did not improve: 44 ms instead of 42, and Valkey 17. The rest is CPU time, about 1 µs per member in a flat profile: the memtable 30%, the flush 9%, the kernel a third. Only a record for many members, or
writing runs directly, would halve that.
