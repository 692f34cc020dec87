# Bug 268: GLIDE's cluster scan missed slots that migrated into the scanned shard

**Found by** an independent tester (model), clients. Version 0.3.0 has it too.

**Symptom.** With one `migrate` between two pages, the scan ended without an error and lacked 1,228 of 20,000 keys, in 4 of 4 runs. Valkey missed none.

**Cause.** When a server's cursor ends, GLIDE counts all of that server's present slots as scanned, unless its `cluster_my_epoch` has changed. Valkey raises that
number in an import. Ours was the epoch of the election.

**Wrong guess.** [Bug 45](bug-045-scan-misses-migrating-slot.md) said that the server cannot help a client's own loop.

**Fix.** `cluster_my_epoch` adds the log address of the shard's routing record and the copy's count of ownership changes. The first survives a restart, and the second
needs no etcd. GLIDE scans replicas, so one that has been scanned waits for its read index before it answers CLUSTER INFO.

**Rejected.** The highest generation of the shard's slots: an import can have a lower one. A hash of the slots: it is the same after a slot has left and returned.

**Test.** `test_glide_scan_includes_slots_that_arrive_behind_its_cursor`. `OwnEpochOfAScannedReplicaCoversTheSlotsOfItsPrimary` fails without the wait for the read index.

**Cost.** GLIDE also repeats a shard that only lost slots. On a scanned replica without a primary, CLUSTER INFO can take 1 s.
