# Bug 524: a snapshot that was mounted over a running node hid its later writes

**Found by** an independent tester (model), operator's tools, on real processes.

**Symptom.** A snapshot was mounted over a replica's `data-dir`. The copy kept appending to its open
segment on the hidden volume, and `status` stayed healthy. The next restart rolled that disk back, at
a time when another disk was rolled back too, and a write was lost.

**Cause.** Nothing failed, so [no check before a reopening](bug-396-vanished-volume-reopens-empty.md)
ran. The snapshot also has valid `identity` files.

**Fix.** Once a second, the node compares the device and inode of `data-dir` with those of its locked
descriptor. If they differ, it exits as in a crash: an orderly stop would write its record to the
wrong volume. The restarted copies are untrusted until they have caught up, so the rollback is
repaired within seconds, and the shard is unhealthy meanwhile.

Opening all files relative to the descriptor would not help, because the next start still reads the
other volume.

**Cost.** Two `stat` calls a second, outside the event loops.

**Test.** `test_node_exits_once_its_data_directory_is_replaced`.
