# A download keeps the indexes that pass through it

## Problem

On a 150 MiB/s disk, a 2.8 GB sync downloaded for 50 s at 90% of the link, and then spent 19 s installing.
A value segment stores each slot's index after that slot's records. With 16,384 slots the sections are
small, so loading the key index read every byte again.

## Options

| Option | Result |
| --- | --- |
| Store all indexes at the end of the file | Also shortens a restart, which has the same cost: 7 s per GB. But a slot is then no longer one byte range, on which migration and dropped slots rely. Reasoned. |
| Load each file while later ones download | Hides the time, but spends the disk's bandwidth, and the store would hold a partial index across retries. Reasoned. |
| **Copy the index bytes from the verified chunks** | The installation took 5.9 to 7.6 s instead of 19 s. The highest resident size of any node rose from 408 to 418 MiB. |

The loader frees each file's bytes once it has passed that file. They are not charged to the memory
budget. A file that was resumed or reused after a retry is read from disk as before. We did not profile
the remaining 6 s; it builds tables for 5.8 million keys on one core.

The index copy in [restart-speed.md](restart-speed.md) has since replaced this: a download writes the same bytes to the file instead of keeping them.
