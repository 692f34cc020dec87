# Bug 396: a volume that vanished under a running node reopened empty

**Found by** an independent tester (model), upgrades and recovery, on real processes.

**Symptom.** A replica's volume was replaced while its node ran. The copy failed, reopened as an empty
store under its old id, and voted. With two such nodes, the stale third copy was elected. With one,
the copy synced, but had no `identity`, so the next restart discarded it.

**Cause.** Only a starting node checked `identity`. A reopening went straight to `Store::Open`, which
creates a directory that is absent.

**Fix.** The supervisor requires the `identity` file before each opening and after each closing: the
copy's, or the node's for a new copy. The copy checks once more after `Store::Open`, because the
volume can vanish between the two. If the file is missing, the node exits with the cause. Its restart
applies the rules for [a missing copy](bug-397-empty-mount-point-counts-as-lost-disk.md), and locks
the directory again. The check after a closing matters: a missing data file reads as damage, and a
damaged copy may be superseded at once.

| Option (reasoned) | Verdict |
| --- | --- |
| Rewrite `identity` | The empty copy would still vote |
| Close only that copy | The node's lock, stop claims and saved records are gone too |

**Cost.** Three `open` calls for each run of a copy. Deleting a live copy's directory now restarts
the whole node.

**Test.** `MissingDataScenario.CopyDoesNotReopenOnceItsVolumeHasVanished`.
[Bug 524](bug-524-snapshot-mounted-over-running-node.md) covers a copy that never closes.
