# Bug 299: a restore of many small keys exceeds memory

Reproduced by a developer (model), from an earlier report. Fixed for a restore, and open for the first checkpoint.

**How it showed.** A backup of 600,000 one-byte values took nodes of 64 MiB to 77 to 82 MiB, and to 60 to 68 MiB with three shards. 200,000 values of 1,000 bytes stayed below 60 MiB.

**Cause.** An import reserves the memory of its finished tables, but not what the loader needs meanwhile. It kept up to 16 MiB of verified indexes. A heap profile then showed 15 MiB for
four concurrent ranges of slots, each with its input and a sorted copy. The loader also prefaulted huge pages, which small tables do not use.

**Fix.** The kept indexes follow the copy's memory ([bug 300](bug-300-verify-exceeds-memory.md)), which lowered the peak to 74 MiB. Below 160 MiB of `memory`, a node also verifies one file
and loads one range at a time, and prefaults no pages. The peak was then 50 to 56 MiB. These three changes were measured only together.

**Test.** `test_restore_of_small_keys`, which failed at 68 MiB without the change.

**Cost.** Such a node loads keys on one worker, at a start too, and compacts tiny records into up to four times as many files. Speed was not measured.

**Still open.** After 600,000 SETs a node of 64 MiB is at 53 MiB. The first `verify` or `backup` takes a checkpoint, whose many segments are merged at once, beside the digest.

| Change, below 160 MiB of `memory` | Peak of the first `verify`, MiB |
| --- | --- |
| None. A heap profile showed 16 MiB for the compaction's relocations, index copy and survivors | 84 to 86 |
| A compaction's outputs have 65,536 entries instead of 262,144, and it copies 4,096 survivors at a time instead of 32,768 | 75 to 76 |
| Also the loader's changes | 70 to 71 |

Smaller outputs would count as small segments and be merged again. Not tried: pausing the compaction during a digest, and a flush without huge pages.
The expected failure is `first_verify_exceeds_memory.py`.

**Pausing the compaction during a digest, not kept.** The peaks were 67, 67 and 72 MiB. The node is at 61 MiB before the `verify` starts: 21 MiB of index,
19 MiB of mapped program files, and 21 MiB of other heap. The checkpoint adds 9 MiB within 50 ms, before any compaction. So the cause is the fixed
reserve of 24 MiB, which is less than an idle process needs. Raising it would lower the number of keys that a small node accepts.

**The program grew.** By the release of 0.5 its text had 23 MB, and a node had 24 MiB of mapped program
files. `test_restore_of_small_keys` then peaked at 62.6 to 64.2 MiB in eight runs, and failed in CI. A node
in low-memory mode now unmaps its read-only pages after parsing its settings. That left 20 to 20.4 MiB
mapped, and peaks of 59.2 to 59.8 MiB in four runs.
