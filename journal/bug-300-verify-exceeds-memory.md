# Bug 300: `verify` exceeds memory

Found by a developer (model), through the memory gate of `bench/main-job`, which [one of three runs](cost-of-fixes.md) had failed.

**How it showed.** `bench/main-job --shard-size 250MB --members 500000 --rate 10000` failed that gate in two of two runs, on an overloaded machine, at 186 and 180 of 175 MiB.
Samples of the second run put the peak in the final `pinkv verify`, within a second of its start.

**Wrong guess.** The leaderboard's first memtables beside full caches. That phase reached 170 MiB.

**Cause.** A digest kept up to 16 MiB of verified indexes, and loaded 4 MiB of index at a time into tables, in four concurrent ranges. Neither followed `memory`.
With 600,000 keys, that added 41 MiB per copy, and a node keeps about 24 MiB for bursts.

**Fix.** Both follow the copy's flush buffer, which follows its share of `memory`: half of it for the kept indexes, and a quarter, from 1 to 4 MiB, for each load. The same digest adds 8 MiB.

**Test.** `test_verify_fits_the_burst_reserve`, which fails without the change. One run of that job then passed at 168 MiB, on a less loaded machine; its migration came close to the limit.

**Cost.** With a small flush buffer, a digest makes up to four times as many passes over the files, and an import reads more indexes twice. Their speed was not measured.

**Not covered.** A first `verify` after 600,000 SETs took nodes of 64 MiB to 87 MiB, against 116 MiB before. It also takes the first checkpoint, whose flush or compaction probably needs the rest.
That remainder counts as [bug 299](bug-299-restore-exceeds-memory.md).
