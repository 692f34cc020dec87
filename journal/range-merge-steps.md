# Merging a 40 GB range index in steps

## Problem

A merge wrote its whole output before it released any input. At 40 GB that needs 40 GB of free space beside a reserve of 24 GB, and starts over after every restart.
During a sync it also replaces up to 40 GB of leased files under a cap of 10 GiB. One sorted set can be most of the index, so slots are too coarse a unit.

## Options

| Option | Verdict (reasoned) |
| --- | --- |
| Record the partial output in the manifest | Resumes, but needs the space all the same, and a new format |
| Give each run a lower key bound, and drop files below it | No extra writes, but every query, transfer and 0.2.0 node must honour the bound |
| Cut each input at its own file boundary | For some keys the output would lie between two unmerged runs in age, so weights could leave [-1, 1] |
| **Merge one key range into the oldest input, and write the rest of each cut section again** | Chosen. Every intermediate state is a list of ordinary runs |

The output of a step and the rest of the oldest input have disjoint key ranges, so they form one run. A merge therefore never adds a run, the query code is unchanged, and so is the format.
The position needs no record either: it is the first key of the newer inputs. A restarted copy resumes a merge whose newer inputs all start well inside an older run.

A step takes a 32nd of the index, but 8 to 32 segments: 1.25 GB at 40 GB. It ends at a section boundary, and grows until the sections that it cuts are at most a quarter of those that it ends.
Files of the oldest input that no newer key falls into are skipped. So are the clean files of a run that is rewritten for its deleted collections.

`MergeStepTest` merges five runs of one sorted set, 250,000 members in about 15 MB, with a restart after every step:

| Members of the runs | Bytes written / index size |
| --- | --- |
| Interleaved | 1.03 |
| Ascending scores | 0.82 |

The same merge finishes with a fifth of its size free. The whole-run merge finishes in neither test.

## Leases

Steps alone would still replace every leased file. A merge waits while its inputs have more than one step of leased files. Newer runs merge among themselves meanwhile, as they do beside any long merge.
At 12 runs, or when four merges are open, it goes on, and the cap decides about the lease: otherwise the lease would slow writes.

## Mistakes

- Beyond a step's end, some inputs still have entries in their cut sections and others have none. The merger read on, saw two insertions without the removal between them, and stopped the copy. The model test's 12 seeds passed; 132 did not.
- A slot's first section counts as starting at the slot's lowest key. That keeps a run's files in key order for every slot. But a rewrite that had dropped the sections before its cursor then skipped the next one.
- `CheckpointsShareUnchangedFiles` began to fail. Its load had left runs of 2.6 MB, 309 KB and 63 KB, which are all within the level ratio of a 178-byte flush, so the policy merged them once. It had passed by timing, and now starts from one run.
