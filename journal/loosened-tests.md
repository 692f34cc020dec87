# Tests that were loosened after they failed

A model that wrote none of these changes read each commit and ran each test at fae8941, on 32 shared cores with a load average of 80 to 140.
Another such model made a [second review](#second-review). For "seeds" of a scenario, a number was added to its fixed seed.

## Restored

| Test | Loosened | Now | Evidence |
| --- | --- | --- | --- |
| `NextTargetPrimaryReusesTheFiles` | The total from 1.35 to 1.45 (1e3ac16, bb9aa45), and a receive window in the network model (a923975) | 1.35, and also the limits before and after the fault | At most 1.11 in 30 seeds, and 1.17 in 10 seeds with the old network model. The new model stays, because real downloads set that window. |
| The two `DiskSpaceScenario` cases with a lease on one shard | The writes that a lease survives, from 8 to 6 MiB (0cebbf3) | 8 MiB | In 30 seeds the lease is revoked after 8.2 to 8.4 MiB |
| `CacheMemoryFollowsThePrimaryRole` | Ratios from 5 to 4 and from 3 to 2 (9dc2356) | Above 5, and at least 3 | 5.2 or 5.6, and 3.0 or 3.2, in 30 seeds. The original excluded exactly 3, which is 15 steps of 64 KiB against 5. |
| The simulator's read-back | Its timeout, drawn from 300 ms, 1 s and 4 s, became 30 s | Drawn again; 4 s in the seeds with bulk keys, whose pipelines have up to 160 cold reads of up to 8 ms | No read-back failed in 1,453 seeds |
| `ClockFaults::MayHaveExpired` | Never changed, but it excused every jump of all clocks, also after the fix of bug 15 | A jump above a second excuses an early expiry only after its delay, or once a copy has opened without the earlier time | With the delay removed from the server, 11 of seeds 1 to 1,200 fail P1, and the old check passes all 11. No false alarm in 4,453 seeds. It is still more lenient than the guarantee, which requires that all copies restart. |
| `MigrationStartsAgainIfTheSourceHasLostItsCut` | Lost its write after the recovery (2e4e02a), which had relied on bug 180 | The source accepts a write once the target answers, and the target must have it | Fails without the check of `recovery_epoch` |
| `DamageDirectories` | A flipped bit became a read error (1e889ab), because salvage now corrects one bit | `RejectsADirectoryWithTwoFlippedBitsAndFindsItsRecords` has the original assertions, for a directory that is readable and wrong | Passes in 30 seeds |
| P5's text and the retention monitor (9bdb73e, 757d695) | Excluded the files of `verify` | Restored with the fix of bug 84 | The commits changed only the text and the monitor's output |

## The test was wrong

| Test | Why | The replacement |
| --- | --- | --- |
| `faults/copy_directory.py` (0e02d08) | `RecordLog::ReleaseBefore` keeps the batch that ends at the cut without any lease, and P5 covers only what leases keep | Exempts just the segments of that batch, and allows one leftover segment fewer. 8426638 created these checks. `test_retention.py` passed 12 of 12 runs. |
| The congested handover (3535fb6) | Replica reads time out in 13 of 100 seeds at a link delay of 150 ms, 10 at 140 ms, and none at 95 or 70 ms. That fits three delays against a timeout of 300 ms, not the two that its comment named. | Excuses only requests to that replica before the handover. `AnswersEveryRequestIfThreeLinkDelaysFitInItsTimeout` is new, and excuses nothing at 95 ms. |
| `--replica-timeout` (e771400, 841eda9) | After 250 ms the generator itself closes the connection to a former primary, and so causes the unknown outcomes that it counts | Any unknown outcome still fails. The tests no longer limit a handover's hold in real time; `HandoverScenario` does in virtual time. With 250 ms, 16 of 16 runs of the two fault tests passed, so the failure was not reproduced. One stall of the machine would cause it, so the value stays. |
| `ConcurrentSyncTest` | Its 120% for each seed was luck. In 60 seeds 0.3.0 sends 100 to 122% and fae8941 100 to 121%, each with one seed above 120%. | The mean of 12 seeds alone would have passed one seed at 170%. Now at most one may exceed 120%, and none 130%. |
| `RelayTest` | Its limit of 54 MB needs 9 compressible files of 12, and 0.3.0 drew 10 | As strict: 0.3.0 sent 52.7 MB, and the fixed 9 send 53.4 MB. 8 send 54.1 MB, and none 60.0 MB. |
| Two `DownloadTest` cases | The staging table has a reserve file since bug 86 | As strict: `staging` and `staging.reserve` take the two blocks exactly, so any other block fails |

## Tests that could pass without testing

| Test | Change | Evidence |
| --- | --- | --- |
| `test_primary_answers_no_read_that_it_cannot_confirm` | CLIENT LIST must show that GET has executed and that its reply is held. If GET came too late for that, the fault is repeated. An answer fails any attempt. | 12 of 12 runs. Fails if the server skips confirmations. |
| `test_node_returns_with_an_old_directory` | After its 2 s, it waits until the stale copies of every shard have logged an election that cannot seal | 30 of 30 runs. Fails if a restarted copy is trusted. |
| The replacement gate of `bench/fleet` | Counts only the syncs to the new node, over the time of `replace-node`. A concurrent `rebalance` that syncs to that node still counts. | `test_replacement_gate_counts_no_concurrent_move` |

## Dependence on timing

Each ran 12 times, except the last.

| Test | Verdict |
| --- | --- |
| `test_limit_rolls_back_the_script_while_other_keys_proceed` | Failed once: a short script ended before the test's thread began its first write. `write_during` now always writes once. The 20 writes during a script that reaches its time limit stay. |
| `test_ten_stalling_syncs_finish_under_a_tight_cap` | After its 40 samples, the stall now lasts until leases retain half the cap. No failure. |
| The two other tests of `test_retention.py`, `test_interrupted_command_is_atomic`, `test_scan_returns_each_key_once_across_a_failover`, and the epochs in `test_large_data.py` | No failure. They are unchanged, and still depend on timing. |
| `test_slow_script_renews_the_keys_that_were_alive_at_its_start` | With the fix of bug 121, its script waits for a signal instead of 3 s. Read, not run. |

## Not settled by the first review

| Test | State |
| --- | --- |
| Resident size in `test_limits.py` and `test_long_commands.py` | The system is wrong: bugs 107 and 173. With `memory` at 256 MiB, 40 runs peaked at 229 to 262 MiB with slow readers, 230 to 273 MiB with KEYS, and 250 to 308 MiB with a value of 40 MiB. The bounds fell from 400 to 320, 320 and 360 MiB. `clients_exceed_memory.py` demands 256 MiB, as an expected failure. |
| `test_sorted_set_larger_than_memory_migrates` | Never loosened, but 2 of its 12 runs peaked at 67 and 78 MiB with `memory` at 64 MiB. Three other runs of its workload peaked at 53 or 54 MiB. With pauses of 200 ms, the migration phase reached 61 MiB, in 0.3.0 too. The system was wrong: [bug 221](bug-221-small-node-exceeds-memory.md). |
| `test_overload.py` (70ab468, d42f7e0) | The second review restored the original load's bound of 1/2. Its ratio was 0.85 to 3.98 in 11 runs, but the lowest write rate (31,000/s) and the highest read rate (68,000/s) together would give 0.45, like the failure that prompted the change. The ratio compares a shared disk with a processor, so a slow disk can still fail it. The case with small values demands 2/3. |
| The three default-client cases of `test_client_outages.py` | They were right, and all three fail when put back. They tested the failover hints, whose removal is the recorded cost of [bug 6](bug-006-failover-hint-reorders-requests.md). Nothing replaces them. |
| The congested handover's pause | One of 100 other seeds pauses for 28 ms, against a limit of 10 ms. Not examined. |
| Simulator seeds with latent damage | 5 of 3,800 new seeds fail, such as 9101294: a copy is discarded as damaged. In the four that were examined, the damaged chunk has a block index, as in bugs 39 and 183. |

## Second review

It read every line of the tests of 0.3.0 that was removed or changed up to 1a53ecd, the short insertions into them, and two later commits. Unless a row gives runs, its verdict comes from reading.
The two tests that could pass without testing now fail unless the server shows their trigger.

### Restored

| Test | Change | Evidence |
| --- | --- | --- |
| `SyncLeavesASourceThatHasLostItsDisk` | Exactly three offers had become at most three (bf2e86e) | Exactly three in 30 of 30 seeds. The added count of downloads stays. |
| `test_overload.py` | 1/2 had become 1/3, and the case with small values does not test the checkpoints' share | Ratios of 1.51 to 2.08 in four runs, at a load average near 100 |
| `ClockFaults::GetMinTime` | Never changed, but it still excused the 10 ms of bug 122 | Seeds 1 to 1,600 and the fixed seeds pass without that allowance |

### Confirmed

| Test | Was the old test wrong? | The replacement |
| --- | --- | --- |
| `ReceiverKeepsItsFilesThroughAPowerLossDuringAnUpdate` (bf2e86e) | Yes. Its 4 s also covered a varying number of later updates. It passes its own seed, but fails 5 of 30 others, and 1 of 30 in 0.3.0. | As strict on reuse: the download ends in 4 s, and the whole sync sends at most the bytes of 4 s. It no longer limits the time of the installation. It fails 1 of those 30 seeds. |
| `BacklogIsBoundedByTheShardSizeAndTheFreeSpace` (7b1cdd2) | Yes: deletions could end the shortage that it had set up. None did in 30 seeds. | The same second and the same assertions, with a disk that stays full |
| `AllClocksJumpBackAndReturn`, `ExpireCartByJump` and `test_deadlines_work_again_after_all_clocks_have_jumped_and_returned` (bf2e86e) | Yes: following a jump at once was bug 15 | The same assertions after a minute. That delay is the fix's recorded cost. |
| The simulator's wait for convergence (0a603de) | Yes, for the same reason | Longer by that delay, and only if a shard has adopted the jump |
| `ShardGoesOnWithOneHostOnlyAfterADemotion`, `NewEpochStartsOnTwoHostsOrDemotesTheRemoteVoter` (64a9c56) | Yes: they required bug 31 | They require the opposite |
| The epoch assertion of `reconfiguration.pml`, from `==` to `<=` (02ba82b) | It excluded the provisional primary of bug 139 | The stated property, that no later epoch is active. For an activated primary the two are equivalent. |
| Four tests that flipped one bit of a manifest (f0e7c01), and `RanksOutsideALostIntervalStayExact` (e337ac4) | Their damage is now repaired | More damage and the same assertions. `DamagedManifestTest` and `UnreadableOrderingByScoreIsDerivedFromTheMembers` cover the lesser damage. |
| `RevealsNothingUncommittedOnAnIsolatedPrimary` (6e3d115), `LimitsConnectionsAndSharesOneRoutingTimeout` (e6c4ae7) | The refusals have changed | Still only refusals, each with an exact code |
| `RefusesAnInvalidPayloadWithoutWriting` (93d6af7), `SecretFileTest`, the redirect in `TopologyReplyScenario` | Yes: they required bugs 119, 42 and 6 | They require the opposite |
| `RejectsInvalidAdminCommands` (08b2d48) | Its limit of 4,096 bytes was bug 220 | Tests the limit of 1 MiB; `test_placement.py` tests that of 1,024 ranges |
| The two slow renewal scripts (ed0d1d3) | Yes: they needed TIME to advance, which was bug 121 | Both still assert that the script runs during the reads |
| `CorruptReadTest`, from 16 to 24 reads (fa6193c) | The number only ensures that every read is corrupted once | Stricter |
| `SeedingTest` and `StorePair` (0c1472f) | They follow the new steps and the lease of `verify` | As strict |
| `test_lost_value_is_reported_and_survives_backup_as_an_error` (6eec55a) | Its one wrong byte in a member is now corrected | Four wrong bytes and the same assertions. A new test covers one byte. |
| `SuccessiveJumpsOfTwoReplicasAreNoMajority` (8f199c3) | It no longer caught its mutation | The same timing, and one more assertion |
| node-redis in `test_session_clients.py` (c3aca2d) | Yes for writes: without `useReplicas` the client itself rejects its commands in flight. The failed reads were bug 118. | Tests both documented setups, and retries no other error. `ReplicaDrainTest` covers the reads, and the remainder is an expected failure. |
| The close hook for ThreadSanitizer (ba7aca2, [bug 267](bug-267-race-test-fails-on-a-reused-descriptor.md)) | The suppression that it replaces could hide races | In a small program, the hook and `close` each report an unordered use of the descriptor, and neither hides a race on memory. Operations that io_uring performs are invisible to the sanitizer, as before. |

### Not settled

| Test | State |
| --- | --- |
| `GrowthOfOneShardRevokesTheLeaseOnAnIdleOne` | Its lease went from 8 to 6 MiB (0cebbf3), and back only to 7.5 MiB. One of 8 MiB survives in 30 of 30 seeds. But the test also demands that 342 values fit, which is now luck: 24 of those 30 seeds store 340 or fewer with 7.5 MiB, and 7 with 8 MiB. At b5eba9c its own seed fails with 8 MiB, so that is not restored. 0.3.0 stores 360 to 367. The value segments of the scenario now take 36.5 KiB per value of 32 KiB instead of 34.3, probably for the duplicates in [salted files](salted-files.md). The limit is unchanged. |
| `clients_exceed_memory.py --load replies` (2d530f2) | Its load went from 2,000 clients with 200 reads to 9,900 with 5. That hid no failure: the old load now peaks at 161 to 175 MiB of 256, in three runs. But no real-process test keeps it, and the new load no longer shows bug 173: it passed six of six runs, the last three at 169 to 188 MiB. `--load requests` still shows bug 107, at 266 to 303 MiB. |
| `test_limits.py`, `test_long_commands.py` and `test_client_outages.py` | As in the first review: the system is wrong or has lost a feature, so these cannot be confirmed |

## Third review

| Test | Verdict of a second reader (model) |
| --- | --- |
| `WritersProceedBesideSeveralLargeTransactions` | Its predecessor asserted the outage of bug 210, so it was wrong. The replacement had lost the guard against moving all records in one step. It now counts the steps, and fails without their limit or without the yield. |
| `SalvageIsRestoredAfterEtcdWasRebuiltWithoutAnotherShard` | It asked a random node, also a stopped one. Its seed and assertions are unchanged. |

## Fourth review

A model that wrote none of the changes read `git diff 19aa736 bad0215 -- tests tools`. It wrote the replacements below, so those need another reader.

### Scenarios that depended on their seed

In all three the test was wrong. Each replacement was also run against a deliberately broken server.

| Test | Cause | The replacement | Evidence |
| --- | --- | --- | --- |
| `GrowthOfOneShardRevokesTheLeaseOnAnIdleOne` | At the refusal no lease pinned anything, and the disk held only live files and the reserve. But a salted segment has one more block, and the scenario writes about 130 segments of 1 to 4 values. That took the whole margin of the limit. | Two runs. With unsalted files the original limit applies. With salted ones that block counts as stored. The lease is 8 MiB again, and is checked on the original disk. Its last 0.5 MiB are written with 1 MiB more space, because a running checkpoint revoked it in 1 of 31 seeds. | Passes 61 of 61 seeds: 356 to 362 unsalted values, and 11,376 to 11,652 KiB salted against a limit of 10,923. Fails if the free space does not limit leases. |
| `RemovedCopyFinishesItsUpload` | When both replicas are being replaced, a sync reads from the lower copy id, which is random. In 13 of 31 seeds that was not the copy that is removed first. | The first sync, whose source is determined, is now the one that loses it. It must still run 5 s after the removal. | Passes 41 of 41 seeds. Fails without the fix of bug 85. |
| `ReceiverKeepsItsFilesThroughAPowerLossDuringAnUpdate` | Its fixed limits also covered the files that the source had written meanwhile: 0.8 to 1.6 MB in the first variant. 61 seeds passed at bad0215, the worst at 97% of the limit. | No file may be downloaded twice, and two thirds must be reused. The limits on bytes and time follow from the new files, plus 32 KiB and 1 s. There is no longer an absolute limit. | Passes 41 of 41 seeds. Fails if a restart forgets one staged file. |

A wrong guess: sorting the replicas by copy id did not repair the second test, because voters are removed in the order of the record. Deleting the large key did not either,
because the next checkpoint still has its segment; FLUSHALL drops it at once.

All 565 scenarios were then run with three other seeds. Only `ExpiryTimesAndOverwrittenKeysDoNotCountAsKeys` failed: it selected the primary by the text of its script instead of its key.
With the same workload and assertions it now passes 31 of 31 seeds.

### The diff

It loosens no test beyond the two of the third review. Its new scenarios pass 15 of 15 seeds.

| Test | Finding |
| --- | --- |
| `DelayedScriptsShareOnePoll` | Its upper bound held if no script was delayed. It now requires a delay. |
| The expected failures of bugs 39, 183, 199 and 210 | At bad0215 each shows its bug, and its control does not. The former triggers of 39, 183 and 210 pass on real processes. That of 199 is a passing scenario. |
| The new expected failures of bugs 105, 271, 272, 273 and 280 | Each shows its bug at bad0215, and its control does not |
| `DISABLED_RebuildInfersARecoveryThatNoExportHasSaved` | Its exports are also those of two ordinary elections, so the attempt that [lost writes](bug-266-full-disk-keeps-saved-records-outdated.md) passes it. Passing it does not prove a fix. |
| The three default-client cases of `test_client_outages.py` | Replaced by `test_default_client_uses_other_shards_during_a_freeze_and_all_after_it`. That is weaker, because the frozen shard need only resume after the freeze. The originals need the hints that caused bug 6. |

## Fifth review

A model that wrote none of the changes read the diff of `tests` and `tools` since bad0215. "Fails without" means a run against a server with that part disabled.

| Test | Verdict |
| --- | --- |
| `KeepsItsLeaseWhileASlowReplicaStagesTheFiles` | As strict for the lease: it fails without the renewal. But the old test was right for the old behaviour. It also showed that an idle shard's voter with a disk of 42 KB/s keeps its vote. That is the recorded cost of [bug 293](bug-293-stalled-disk-blocks-import.md), and such a voter already lost its vote under writes. |
| `IsolatedPrimaryAnswersNoKindOfRead` | The null reply is right, but the test had lost the refusal of a block. It now also sends an unwatched one, and fails if that is answered unconfirmed. |
| `MigrationDoesNotWaitForAVoterThatCannotConnect` | Stricter than the expected failure: both links are blocked, in two ways, with 45 s instead of 90. It fails if the voter is not skipped. The old trigger is in `VoterThatCannotConnectToItsPrimaryStagesFromTheOtherVoter`, with 25 s, which fails without the relay. |
| `GrowthOfOneShardRevokesTheLeaseOnAnIdleOne` | Confirmed. The unsalted run has the original lease and limit, and it fails if the free space does not limit leases. The salted run permits one block per file more, and the lease's last 0.5 MiB have 1 MiB more space. Both are costs of the system, not of the test. |
| `RemovedCopyFinishesItsUpload` | Stricter, by its 5 s. It fails without the fix of bug 85. |
| `ReceiverKeepsItsFilesThroughAPowerLossDuringAnUpdate` | Stricter on repeated bytes: it fails if a restart forgets one staged file. It no longer limits what the source has rewritten meanwhile. |
| `ExpiryTimesAndOverwrittenKeysDoNotCountAsKeys`, `DelayedScriptsShareOnePoll`, `RecoveryRefusesAnOlderCopyThanItsDryRunNamed` | As strict or stricter, by reading |
| The default-client cases | Weaker than those of 0.3.0, as the fourth review says. All three pass. They replace no test that could pass without bug 6. |
| `SyncToASmallDiskFinishesUnderUniformOverwrites` | The test was right and is unchanged. Its dependence on the seed was [bug 304](bug-304-slow-log-restart-repeats-for-ever.md). |
| Expected failure of bug 105 | The new load shows the bug. The old one peaked at 215 of 256 MiB in one run. `test_concurrent_member_writes` keeps one of its three rounds, and permits no error reply. |
| Expected failure of bug 173 | Its load is the original one again, but showed the bug in only 1 of 5 runs, at 266 MiB. With 4,000 and 6,000 clients, one run each peaked at 227 and 280 MiB. A pass does not prove a fix. The load of bug 107 is now a passing test. |
| Expected failure of bug 257 | The new load shows the bug. The old one is the passing `ManySyncsNeverFillTheReceiverDisk`, unchanged. |
| Expected failure of bug 148 | Its move to the data of 0.3.0 had dropped the check of the count, and passed on any other error. Both are restored. `LostSmallCollectionsKeepTheirCounts` covers new files. |
| `IsRefusedWhileADrainedNodeRunsAnOlderRelease` | Removed with the first fix of bug 297, which was undone. `DrainedNodeOfAnOlderReleaseIsNoReplacement` tests the refusal that replaced it. By reading. |
| `MigrationWaitsForATargetWhoseClocksJumpDuringItsRun`, `WritesThatOutrunTheTailAreSlowed` | By reading: the second only moved into a fixture. The first keeps its assertions and adds one, but its source now gets a write each second, so it no longer covers an idle source. |

## The simulator's final status check

Seed 16,004,836 failed at bad0215 and later. A primary's activation had met an outage of etcd, so it served provisionally until the request's timeout, and `status` was rightly not healthy.
`IsSettled` does not look at that, and the check allowed only four heartbeats. It now first waits up to 4 s, as for conditions, until etcd has each serving epoch. Its own limit is unchanged.
A second reader (model) confirmed that the activation ends by itself after 1.2 s, and accepted the replacement.

## A paused node that had not stopped yet

`test_a_message_of_a_request_without_keys_waits_for_earlier_writes` failed once on a busy machine: a
message arrived although both replicas were paused. EXEC waits for the connection's earlier replies, so
the write before it must have committed. SIGSTOP stops a process only once one of its threads has run to
handle it. In 17 of 300 trials at a load of 40, a thread had not stopped 2 ms after the signal. The test
is unchanged, and `pause_node` now waits for every thread.

## The fixes of 0.6

Independent testers (models) that wrote none of the changes read the tests that had changed up to 758ae164. Of these they ran only `test_upgrade.py`.

### Weaker

| Test | Change | Verdict of the second reader |
| --- | --- | --- |
| The simulator's operator (`CheckedCluster`) | After the faults, it declares every wiped or rolled-back disk that reports `copy_missing` (bug 397) | It does not check that another voter had restarted or was silent, so a needless wait passes every seed. `DiskIsReplacedWithoutAnOperatorWhileTheOtherCopiesRun` is the remaining guard. It also bypasses the `pinkv` command, which hid bug 545. |
| `CopiesThatAreWronglyDeclaredOffStopServingWithTheirLease`, `RecoveryOfTheFirstPrimaryStopsItsUnknownSuccessor` | They require a refusal first, and after a wrong `--disk-lost` wait 35 s before they check that the old primary has stopped (bug 402) | One reader calls that wait weaker. The other finds that it matches the new promise. Since 1bb6917a, a variant of each with a true declaration checks at once again; that has no second reader. |
| `VoterThatStartsWithoutEtcdDoesNotRejoinTheSilentPrimary` | It checks only that the recovery is refused | Both readers note that. The other recovery fence scenarios are as strict. |
| `test_recover_shard_refuses_a_seed_of_the_previous_release` | Deleted when the previous release became 0.5 | One reader accepted that. The other found no replacement, and bug 553 behind it. It is restored. |
| `queue_clients/celery_app.py` | It uses the shipped transport, and its producer suppresses `OperationalError` | That also covers `test_celery_loses_no_job`, where a failed `delay()` in a planned move used to end the producer. Only the overload test should suppress it. |
| `tools/harness/resp.py` | It strips `CLUSTERDOWN-` for every test | Slightly weaker: only the phpredis tests would notice a misplaced prefix |
| The reproduction of bug 22 | It also accepts `copy_missing`, because the node creates no empty successor | It no longer exercises the cause. Only the unchanged unit test `RebuiltRecordsNameEveryCopyOnDiskAndTolerateOneMissingVoter` does. |

### As strict

| Test | Change | Verdict of the second reader |
| --- | --- | --- |
| `PushFollowsTheReplyOfTheRunningRequest`, `ReplicaReadDoesNotOvertakeARedirectedWrite`, `Level5Test.ExpiryReadsEachName...` | They required bugs 418, 414 and 510 | Stricter, as is `test_standby.py` |
| `WatchedBlockIsAbortedInsteadOfRedirected` | It required bug 406 | As strict. A new test keeps the redirect for another shard. |
| `test_repeated_command_keeps_the_writes_of_the_targets_clients` | It required bug 508 | It requires the refusal, and still restarts over an unfinished export |
| `test_slow_script_renews_the_keys_that_were_alive_at_its_start` | A pause of 0.5 s after a redirected replica read | As strict for expiry. The pause worked around the cause of bug 558, and went with its fix. |
| `StartFromBeforeTheRecordedStopOutdatesItsDisk`, formerly `DiskFromBeforeTheRecordedStopWaitsForEtcd`, and the rest of `outage_test.cc` | The old disk may now start | As strict: it requires the write and its survival |
| `test_etcd_rollback.py`, and the lost-handoff and operations scenarios | They declare a disk lost (bug 397) | They keep their assertions, but no longer require recovery without an operator |
| The salvage and regression scenarios | Another description of the survivor, and the file `ports` | They keep their assertions |
| `test_upgrade.py`, `test_outages.py`, `upgrade_test.cc`, the reproduction of bug 401 | The format levels | As strict |
| `test_source_with_tls_and_a_password` | The password is in a file (bug 523) | As strict |
| Five `FollowingScenario`s | The slots get a position, or the import ends, before a read | As strict |
| `standby_test.cc`, `command_translator_test.cc` | Helpers moved | No test was removed. The helpers were not compared. |
| The mutations `store-no-start-without-etcd`, which replaces `start-without-a-claim`, and `ignore-abandoned-watch`; `command_fixture.cc`; `tcp_connection.cc` | They follow the new code | As strict |

### Without a second reader

| Test | Change |
| --- | --- |
| `StandbyScenario.ExpiresOnlyWhatTheSourceHas` | **A change of timing:** 1 s more before one check. With new random draws, another shard still showed `standby_lagging`. That cause is from reading. |
| `ArchiveScenario.AdvancesWithoutEtcd` | It unblocks a host name once the writes are restorable. By reading, the block also reached the restore target's node. |
| `node_test.cc`, `PortReuseTest.RestartedNodeReserves...` | The first expects the file `ports`. The second deletes it, to imitate 0.4. |
| `redis_location_test.cc` | `EveryPartIsParsed` has no password. `PasswordIsRefusedAndNotQuoted` replaces `ErrorOmitsThePassword`. |
| The reproduction of bug 399 | The original waits for the stop's write to etcd, which is gone, and is inconclusive. The adapted case holds, and shows the bug on 0.5. |
| The reproduction of bug 428 | The original cuts the source off before `promote --force`, which now refuses, and is inconclusive. The adapted case cuts it off at the mark. |
| The reproductions of bugs 409 and 411 | `celery_loses_jobs.py` uses the shipped transport. With the old one, that of bug 409 still lost jobs in 1 of 2 runs. |
| The expected failures of bugs 468, 471 and 529 | Stronger triggers than the finders'; see their entries |
| `DeferredMergeTest.OverwritesDuringTheDeferralAreChargedUntilTheDeferralEnds` | Its predecessor required a charge for new members, which was bug 557. It requires none for those, and the same charge for overwrites. |
| `RestoreDuringARetentionPassIsRefusedBeforeItChangesASlot` (586f7b52) | It now requires a refusal exactly if the time is no longer offered. It checks the refusal's text, and that nothing was read. |
| `test_health_reports_an_etcd_alarm_and_an_outage` | It required no write to etcd for 5 s, and failed on a host with 10% of steal time, which each node rightly publishes. A probe under load found that field as the only change. It now allows one write for each 10% by which that field rises, and none otherwise. A second reader (model) found it as strict while the field is constant, but a rise of 30% in one write allows three. |
| `test_unanswered_command_reports_an_unknown_outcome` | Its mock node reports format level 6, because `recover-shard` now refuses level 5. |

An independent tester (model) has since read some of those. `DeferredMergeTest`, `AdvancesWithoutEtcd` and the adapted reproductions of bugs 399 and 428 are as strict.
`ExpiresOnlyWhatTheSourceHas` is looser by its added second, and is not restored: it should wait until every shard has caught up.

`LocalClusterTest` repeats `status` for up to 30 s while it reports that etcd does not answer, and runs alone ([bug 562](bug-562-status-waits-for-its-own-probe.md)). Any other degradation still fails it at once.

`FollowingScenario.EachTransactionCommitsOnceThroughFaultsAndMigrations` now has the simulator's operator, who declares a wiped disk lost after 20 s. New random draws wiped a primary's disk just after a
replica's power loss, where the shard [must wait](bug-397-empty-mount-point-counts-as-lost-disk.md) for that declaration. Its checks are unchanged, and it passes with 40 further seeds.

`BlockedClientsTest.ReplicaWithABacklogServesNoChannelOfADepartedSlot` deferred a replica that could become the migration's exporter, and so failed for half of all seeds. It now defers both, and makes
the same assertions on the other one. A second reader (model) found it as strict.

`DiskSpaceScenario.PausedReplicaLosesItsLeaseBeforeAWriteIsRefused` is **looser by a sixteenth.** It required that a log lease survive 8 MiB of values on a disk of 16 MiB. Those pin 9.8 to 10.1 MB,
and the documented limit allows 9.5 to 10.1, depending on a checkpoint's progress. So it failed for 10 of 60 seeds at d3ac0156, and new random draws made the default seed one of them. It now checks after
7.5 MiB, and also that the lease pins 8 MiB by then. The total of writes is the same, and 201 seeds pass. The limit seems to count a running checkpoint's output twice, as used space and in the reserve
(from reading); that is unchanged.

An independent tester (model) has read these. `EachTransactionCommitsOnce...` is looser: the operator declares every wiped disk, so the test no longer requires a recovery without one. If the double count is
real, the old disk space test was right, so that is an open lead. `LocalClusterTest` is slightly looser. `MultiplexingClientsKeepTheirGoodput`, which required more refusals than answers only because of
[bug 486](bug-486-disk-overload-refuses-cached-keys.md), and `RequestCostTest` are as strict. Unit tests have replaced the scripts of bugs 486, 556 and 560; the last is narrower, and checks neither the revocation nor
the disk use. Scenarios have replaced those of bugs 467 to 469.
