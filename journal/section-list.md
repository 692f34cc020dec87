# The memory of section directories

## Problem

A file has one section per slot, and each took 24 bytes of memory. That is nothing for a production shard with 68 slots. But a shard that owns all 16,384
slots and checkpoints often writes nearly one section per record.

With 3.6 million keys, the indexes took 195 MB where the keys and the leaderboard need 142 MB. Under load they grew by about 3 MB every 10 s. At 217 MB of a
312 MB limit **the node refused writes**, although the data had not grown. We found it because a run acknowledged only 34,000 of 60,000 requests/s.

## Options

| Option | Result |
| --- | --- |
| Compact files with small sections early | Reasoned: bounds the memory, but rewrites every byte once more on every copy |
| Read a directory from disk when it is needed | Reasoned: a restart needs all of them at once, and checkpoints and leases query them synchronously |
| Fixed fields of 32 bits | Reasoned: 10 bytes per section |
| **Varint deltas, with a sample every 64 sections** | 5 bytes per section. The same data directory went from 208 to 155 MB of indexes. |

Nearly every user reads a range of sections in order, so a forward iterator suffices. The files did not change.

It also removed cache misses from the longest step of a checkpoint, 1.4 ms on average, in which every file's directory was binary-searched to see whether it has a live section.

## Open

The memory still grows with the number of files until garbage triggers compaction, now a fifth as fast. Compaction does not consider it.
