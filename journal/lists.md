# Lists

**Problem.** No job queue ran, and Laravel's returned a job id without storing the job. A list may
exceed memory, LINDEX needs a rank, and a queue must not slow down with the number of items that
have passed through it. [Blocking commands](blocking-commands.md) have their own entry.

## Layout

A small list is an inline value. A large one has one entry per element in a counted key space, keyed
by [position](../docs/formats/lists.md). It has no header: its length is the space's count.

| Rejected (reasoned) | Why |
| --- | --- |
| Chunks of elements, as in a quicklist | Each push would log a whole chunk, and ranks would count chunks |
| A header with the head and tail positions | A second record for each push and pop |
| Dense integer positions, as in Kvrocks | LINSERT and LREM would move up to half of the list |

## The ends

A pop leaves a cancelled entry until a merge meets the insertion, and a scan passes up to 512 of
them before it searches by rank. The plan was a range tombstone for every pop, since those unite.
Reading the memtable's rule showed the flaw: a push at the same end writes into the tombstone, which
starts a layer, and after eight layers no small tombstone is written until the next flush. A stack,
or a queue that returns a failed job to its head, would get there at once.

So pops and trims of up to 16 elements write one record each, and larger ones a tombstone.
`EndCache` keeps a bound for both ends of recently used key spaces. A scan starts there, and a push
reads its position from it. A miss costs one search by rank. The scan of an aborted transaction may
run while the content changes, and a wrong bound would make a push overwrite an element, so a scan
stores its result only if no write has intervened.

## LINSERT

Positions have 64 bits of fraction, so 64 insertions at one point use up a gap. Keys that grow instead
were rejected: inserting between the two newest elements adds a bit each time, without a bound, even
while the list stays short.

A full gap spreads a window of neighbors evenly. The window doubles until its gaps are wide enough,
and a larger one needs wider gaps, as in order maintenance. At an end of the list there is always
room. A window that does not fit a transaction copies the list to a new collection, which is the
path that a huge LREM needs anyway. Of 3,000 insertions at one point, in three patterns, each logs
under 400 bytes on average; a test holds that.

## Measurements

CPU microseconds of the primary per pipelined request, pinkv / Valkey 9.1 without persistence. They
are medians of 15 alternating samples at a load average near 70, so a ratio varies by about a third
between runs.

| Requests | 16 elements | 100,000 elements |
| --- | --- | --- |
| LLEN | 0.7 / 0.8 | 0.7 / 0.8 |
| LINDEX | 0.8 / 1.0 | 2.0 / 3.1 |
| LSET | 1.7 / 1.2 | 4.6 / 4.2 |
| LRANGE of the last 10 | 1.0 / 1.1 | 3.2 / 2.4 |
| LRANGE of all | 0.8 / 1.7 | 4,400 / 10,000 |
| LPOS | 0.5 / 1.2 | 1,900 / 1,500 |
| LINSERT and LREM | 2.3 / 4.9 | 8.4 / 5.0 |
| LMOVE | 2.0 / 2.5 | **5.2 / 2.3** |
| RPUSH and LPOP | 3.2 / 3.2 | 6.2 / 3.7 |
| LPUSH and LPOP | 3.4 / 2.0 | **7.4 / 3.7** |
| LPUSH and BRPOP | 3.9 / 2.5 | 7.6 / 4.4 |
| LPUSH and LTRIM | 3.4 / 3.6 | 7.3 / 3.9 |
| DUMP | 1.6 / 1.7 | **9,600 / 1,500** |
| COPY | 1.6 / 2.4 | **143,000 / 200** |

The first version searched by rank, and took 10.4 / 1.9 for LINDEX, 11.7 / 4.1 for LSET and 6.4 / 2.4
for the last 10. It now interpolates a position between the ends, and starts the scan at that key's
exact rank. Without LINSERT and LREM the estimate is exact; otherwise it is only a hint.

Valkey copies and dumps whole listpacks, where pinkv handles, and for COPY logs, each element. Only
shared files could close that gap.

`bench/throughput list-queue --queue-items 100000000` keeps a backlog of a million items of 64 bytes.
Per item, in each ten million, while the load average rose from about 60 to 85:

| System | Microseconds |
| --- | --- |
| pinkv | 6.7, 7.2, 7.0, 6.4, 6.1, 7.2, 7.5, 6.8, 7.8, 8.2 |
| Valkey, afterwards | 3.4, 3.4, 3.3, 2.9, 3.6, 3.2, 3.3, 3.6, 3.5, 3.5 |

The last two samples are the highest. This run cannot tell that from the load, and the machine has
no instruction counter. A copy had 380 to 620 MB of files partway through. The profile is flat: its
largest entry, 7%, is the memtable's hash lookup.

## Libraries

Laravel's queue needed nothing else. Celery 5.6 has no cluster client, so the test gives it a
connection class that finds the primary and reconnects after `MOVED`. The first version retried on
every connection. It passed the planned moves, and the workers then stopped for good after a crash:
kombu stops polling when one of its asynchronous connections closes, and expects the error that the
retry had hidden.
