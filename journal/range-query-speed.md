# Speed of cached range queries and updates

## Problem

On 10 million members the aims are about 3 us per ZINCRBY, and 8 us per rank or top-100. The first version missed all three.

## Method

`range_index_benchmark` with a 2 GiB budget, on a 32-core AMD EPYC VM. Figures are microseconds of thread CPU time per
operation, with flushes and merges and without the log. Other jobs held the load average between 17 and 180, and one
binary varied by up to 2x between runs, so small differences prove nothing. Each row adds to the one above.

| Version (runs) | ZINCRBY | Rank, Zipf | Rank, uniform | Top-100 | Pop | Top-100 after 1M pops |
| --- | --- | --- | --- | --- | --- | --- |
| First version (1, with twice the updates) | 6.7 | 10.6 | 13.7 | 23 | 77 | 1,241 |
| Edge cache (1) | 6.3 | 6.9 | 9.7 | 2.2 | 5.8 | 1.6 |
| Compact separator array, prefetching (9) | 4.5-5.7 | 3.8-7.4 | 6.4-10.1 | 1.2-2.4 | 3.5-5.2 | 1.4-2.8 |
| Huge pages (8) | 3.4-4.9 | 3.4-7.4 | 4.9-12.3 | 1.1-2.4 | 3.4-5.7 | 2.2-3.8 |
| Node search by counting (3) | 3.4-4.4 | 3.5-7.5 | 4.8-11.8 | 0.9-2.1 | 3.7-5.0 | 3.2-4.0 |
| The same, on a quieter machine (3) | 3.2-3.9 | 5.1-5.9 | 7.2-7.4 | 1.1-2.3 | 3.6-4.1 | 3.0-3.6 |

The last row's ZINCRBY phase contained no full merge, and left two runs for the queries. Ten members at a random offset
took 20 to 29 us there. Loading with a 32 MiB budget took 21 to 24 s.

## Findings

- **Seeking past cancelled entries was not enough.** One survivor in 10,000 pops makes top-100 a hundred offset queries.
  The edge cache keeps about 350 live keys per end and is updated by writes. It does not affect ranks: their change in
  that row comes from noise and one run fewer.
- **Huge pages gained less than expected.** One run with the whole heap on huge pages halved the uniform rank (9.3 to 4.6).
  With only memtables and cached blocks on them, ZINCRBY won six of eight simultaneous pairs, and ranks stayed within the noise.
- **Counting in nodes** won four of five simultaneous ZINCRBY pairs, by 5 to 20%.
- **A 16 MiB memtable did not help**, although it fits the CPU cache better: 5.1 us against 5.3, with 44% more bytes written.

Memtable descents are still about a third of the profile. An update makes three of them in sequence; overlapping their
cache misses came [later](range-cache-misses.md).
