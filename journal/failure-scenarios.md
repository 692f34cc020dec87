# Failure scenarios and their tests

This was part of the testing page until 0.5.0. The lists helped to decide which tests were missing.

## The history checker

| Object | Requests |
| --- | --- |
| Register | Swaps unique strings |
| Sequence | Pipelines writes across a shard's slots |
| Leaderboard | Updates a sorted set in transactions that also increment a version |
| Transaction | The same for 72 strings, hashes and sets, through MULTI, WATCH and EVAL, with APPEND, SETRANGE, SMOVE, COPY and DEL |
| Expiry | Creates strings and large sets with deadlines, extends some, and reads them around the deadlines |
| TTL | Writes each key once, with a relative or absolute TTL of 0.2 s to 30 days, and reads old and recent keys. Its rules allow twice the clock tolerance, because a TTL can start and end on different nodes. |
| Scan | Iterates over a changing set, with each page from any copy |

Clients send 70% of reads to replicas, and 5% of requests to a random copy. No request is sent twice.
Only the recorder may migrate its slots during a recording.

| Rule | Violation |
| --- | --- |
| `linearizability` | The order of writes contradicts real time. A write with an unknown outcome may take effect at any later time. |
| `lost-write` | Two writes replaced the same value or got the same version |
| `refused-write` | A refused write took effect, or a write did so twice |
| `stale-read`, `backward-read` | A read missed an earlier acknowledged write, or an earlier read's result on any connection |
| `prefix-order` | A copy showed a write, and then lacked one that preceded it in another slot |
| `two-owners` | The shard that answers for a slot changed without a migration |
| `leaderboard-content` | A score, rank, count or range differs from the model's at that version |
| `transaction-content` | A reply differs from the model's at that version, as after a partial transaction or script |
| `watch` | EXEC succeeded although the watched key had changed |
| `early-expiry`, `late-expiry`, `reverted-expiry` | A key was absent before its deadline, present after it, or present after it was reported expired |
| `incomplete-scan` | A scan lacked a member that existed throughout |
| `planned-disruption` | Without a fault, a request got `CLUSTERDOWN`, `TRYAGAIN` or `LOADING`, or no reply within 15 s |
| `unwritten-value`, `unexpected-error` | A value that no client wrote; an error that is not a refusal |
| `incomplete-history` | No write was acknowledged, or the final state was not read |

## Known failure scenarios

Each has occurred in a comparable system. `*Test` suites are in `tests/unit`, `*Scenario` suites in
`tests/simulation/scenarios`, and `test_*` functions in `tests/cluster`.

| Scenario | Tests |
| --- | --- |
| A slow sync outlasts ten checkpoints | `test_throttled_sync_spans_ten_checkpoints_on_its_first_attempt`, `DownloadTest.SlowTransferSpansManyCheckpointsInOneAttempt` |
| The collector races with a new lease | `LeaseTest.HasAllFilesAndItsTailAtEveryInterleavingWithPublication` |
| A connected receiver reads nothing | `DownloadTest.ReceiverThatStopsReadingIsVisibleAndLosesItsLease`, `test_stalled_receiver_keeps_its_files_until_the_cap_is_reached` |
| Ten stalling syncs compete for the cap | `ConcurrentSyncTest.AllFinishWithinTheCapDespiteStalls`, `test_ten_stalling_syncs_finish_under_a_tight_cap` |
| Failover during a sync from a replica | `ReplicationScenario.SyncFromReplicaKeepsItsTailWhenThePrimaryChanges` |
| Any copy fails at each step of a slot group; a flush, a migration or damage meets an incomplete copy | `SlotSyncScenario`, `IncompleteCopyScenario`, `StoreModelTest`, `tests/model/sync.pml` |
| A sync's source or receiver fails between two checkpoints | `FileShippingScenario` |
| A replaced replica is needed after it has stopped applying | `ApplyDeferralScenario` |
| A released checkpoint shares a file with a newer one | `LeaseTest.SharedFileCountsOnceAndOutlivesTheOlderCheckpoint` |
| Checkpoints of a range index that is idle after a restart | `CheckpointTest.UntouchedRangeIndexKeepsItsFiles` |
| Crash while a lease shrinks or ends | `LeaseTest.StoredLeaseNamesNothingDeletedAfterCrashAtAnyStep` |
| A receiver crashes near the end | `RestartTest.SendsUnderFivePercentAgain`, `test_receiver_killed_late_serves_nothing_partial_and_reuses_its_chunks` |
| A resumed sync finds equal names with other content | `ResumeTest.DoesNotReuseFilesWithSameNameAndSizeButOtherContent` |
| Increments and index growth during a checkpoint | `CheckpointTest.TotalsAreExactWhenCheckpointsRunDuringIncrements` |
| An old shard runs out of descriptors | `AgingTest.NothingGrowsInAYear`, `ManyFilesTest.OpensWithFewDescriptorsAndShrinks`, `test_node_serves_more_files_than_it_has_descriptors` |
| A merge is larger than the free space or the time between restarts | `MergeStepTest.MergeNeedsOnlyAFractionOfItsSizeInFreeSpace`, `MergeStepTest.MergeFinishesAlthoughTheCopyRestartsAfterEveryStep` |
| Damaged manifest or data file | `CheckpointTest.DamagedOrMissingFileIsCorruption`, `test_node_returns_with_damaged_files` |
| Late I/O of an abandoned checkpoint | `CheckpointTest.InterruptedCheckpointHasNoEffect` |
| No space for the next log segment | `CheckpointTest.RecoversFromNoSpaceAtSegmentRollover` |
| Latent damage on two copies surfaces when the third is replaced | `DamageScenario.TwoDamagedCopiesRestoreALostThird`, `test_two_damaged_copies_restore_a_lost_third` |
| No copy can read a record | `DataLossScenario`, `test_lost_value_is_reported_and_survives_backup_as_an_error` |
| A wiped primary returns unnoticed | `ReplicationScenario.PrimaryWithEmptyDiskNeitherLeadsNorVotes`, `test_primary_returns_with_an_empty_directory` |
| Logs diverge in successive failovers | `ReplicationScenario.PrimariesOfTwoEpochsEachTruncateTheirTail`, `ReplicationScenario.TwoQuickFailoversTruncateDivergentTails` |
| A handoff message is lost | `MigrationScenario.DroppedMessageLeavesOneOwner` |
| Source or target fails over during a migration | `MigrationScenario.FinishesUnaidedWhenEitherPrimaryFails` |
| The target's disks fail | `MigrationScenario.DataSurvivesWhenNoCopyOfTheTargetCanStore` |
| The new owner loses its primary at once | `MigrationScenario.ReplicasHaveTheRangeIndexWhenTheTargetPrimaryIsDestroyed` |
| An aborted migration is repeated | `MigrationScenario.RetryAfterAbortHasNoLeftovers` |
| The expiry in the copied checkpoint is outdated | `MigrationExpiryScenario.KeyArrivesWholeIfItsExpiryIsExtendedAfterTheCut` |
| A migration exceeds memory | `test_strings_larger_than_memory_migrate_under_load`, `test_sorted_set_larger_than_memory_migrates`. They check memory and the absence of failovers, but not that the rate is steady. |
| Variants of the client handshake | `test_handshake_and_topology_have_the_shapes_of_valkey` |
| Topology commands on each port | The same, and `test_every_port_lists_the_same_reachable_copies` |
| Reads on a replica that cannot apply its log | `ReplicationScenario.ReplicaThatCannotApplyRedirectsByItsDeadline` |
