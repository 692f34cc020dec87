# Bug 299: a restore of many small keys exceeds memory

Reproduced by a developer (model), from an earlier report. Open.

**How it shows.** A backup of 600,000 one-byte values took nodes of 64 MiB to 77 to 82 MiB, and to 60 to 68 MiB with three shards. 200,000 values of 1,000 bytes stayed below 60 MiB.

**Cause.** An import reserves the memory of its finished tables, but not what the loader needs meanwhile. It kept up to 16 MiB of verified indexes. By reading, it also sorts
four ranges of slots at once, each with its input, a sorted copy and prefaulted huge pages.

**Partial fix.** The kept indexes follow the copy's memory ([bug 300](bug-300-verify-exceeds-memory.md)). The peak fell from 82 to 74 MiB, in one run each.

**Not tried.** One range at a time on a small node.

**Test.** The expected failure `restore_exceeds_memory.py`.
