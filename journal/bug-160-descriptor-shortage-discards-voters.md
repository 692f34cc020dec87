# Bug 160: descriptor shortage discards voters

Found by an independent tester (model), replication and migrations.

**How it shows.** If all nodes of a shard lack descriptors for 90 s, intact copies are marked as damaged, and the shard can stay down.

**Cause.** EMFILE, and every failure to listen, had the code of a disk error, which counts toward a rebuild. The guard against discarding a second
voter read the watched view, which changes only when the first voter's successor registers. Copies that failed in step all passed it.

**Fix.** A lack of descriptors, threads or kernel memory has its own code, `kResourceExhausted`. It closes the copy, but is no media error: it starts
no repair, counts toward no rebuild and does not fail the disk test. A failure to listen is `kUnavailable`. Before a voter with persistent I/O errors
renames its directory, it registers a learner in its place by compare-and-swap, provided that no other voter is superseded. A learner's decision reads
etcd too, since the view may be old. Bug 70 removes the trigger.

**Rejected.** Different delays per voter only move the race, because copies can begin to fail at different times. Neither that nor asking the other
voters was built: a copy that opens and fails again answers in between.

**Test.** `ResourceShortageScenario.CopyIsReopenedAndNeverRebuilt` and `UnreadableFileScenario.OnlyOneOfTheVotersThatFailInStepIsRebuilt`. Both failed
before; in the second, all three voters were discarded.

**Cost.** An unreadable copy is not rebuilt while etcd is unreachable. No format changes: peers receive the new code as `kUnavailable`.
