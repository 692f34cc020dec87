# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and
the choice. An entry describes the code of its time; [the manual](../README.md#documentation) describes
today's.

## The request path

- [One log per copy against a shared commit journal](commit-journal.md)
- [Detecting an IOPS cap](commit-pacing.md)
- [Lazy coroutines, cancelled by destruction](concurrency-model.md)
- [Pinning a busy loop thread to its CPU](cpu-pinning.md)
- [The flat request path](flat-request-path.md)
- [Fixed against adaptive group commit](group-commit.md)
- [Serving requests in ticks and stages](input-tick.md)
- [Lazy key locks](key-locks.md)
- [Several event loops on one thread](loop-packing.md)
- [Cache misses on one large collection](member-prefetch.md)
- [Paused input](paused-input.md)
- [Cold reads from other copies](peer-reads.md)
- [The request executor](request-executor.md)
- [Prefetching twice, and the primary's user time](second-prefetch.md)
- [Sending on other cores](send-threads.md)
- [Receiving and sending on io_uring](socket-path.md)
- [Smaller batches at the same number of packets](staggered-input.md)
- [The length of the tick, and the order of its replies](tick-length.md)
- [Fewer wakeups and sends per request](wakeup-interval.md)

## Storage

- [What grows with a shard's age](aging.md)
- [Filling a cold cache with bandwidth](cache-filling.md)
- [When to take a checkpoint, and what a full disk does](checkpoint-triggers.md)
- [Buffers for disk and socket I/O](disk-buffers.md)
- [Keeping room for checkpoints on a shared disk](disk-reserve.md)
- [One owner for a node's disk space](disk-space-manager.md)
- [Each checkpoint moves live values out of the log](eager-flush.md)
- [Deleting files without stalling the disk](file-deletion.md)
- [Format level 5 of the log and the key index](format-level-5.md)
- [The hash index and the value cache](hash-index.md)
- [The heap on huge pages](heap-on-huge-pages.md)
- [The loader sorts instead of inserting](index-loading.md)
- [Inline collections: threshold and encoding](inline-collections.md)
- [Flushes and compactions leave the event loop](key-side-cpu.md)
- [The tail of a moving shard's log write](log-write-tail.md)
- [Sorting a memtable only when it is needed](memtable-sorting.md)
- [An overlay for uncommitted writes, and one cut address](overlay-and-single-cut.md)
- [Cache misses of ZINCRBY and ZREVRANK](range-cache-misses.md)
- [Counted immutable runs](range-counted-runs.md)
- [Merge policy of the range index](range-merge-policy.md)
- [Merging a 40 GB range index in steps](range-merge-steps.md)
- [Speed of cached range queries and updates](range-query-speed.md)
- [Range tombstones](range-tombstones.md)
- [A restart reads indexes only](restart-speed.md)
- [Caching the scores of hot members](score-cache.md)
- [Splitting the interface of Store](store-interfaces.md)
- [Which values to cache](value-cache.md)
- [Compacting value segments](value-compaction.md)
- [Cold reads: only the record, and without coroutines](value-loads.md)

## Replication, elections and time

- [Holding the batch for the clock round](batch-gate.md)
- [Overlapping the clock round with the replica's log write](speculative-batches.md)
- [Wrong clocks](clock-jumps.md)
- [Reads are confirmed by a round trip, never by a clock](confirmed-reads.md)
- [One prompt replica, and a delayed feed for the others](delayed-feed.md)
- [Reaching etcd through its JSON gateway](etcd-gateway.md)
- [Lost etcd watch events](etcd-watch-loss.md)
- [Expiry by logged time](expiry.md)
- [The voters elect without etcd](failover-without-etcd.md)
- [Failure detection](failure-detection.md)
- [A node that reaches etcd but no peer](half-isolated-nodes.md)
- [Membership is logged before etcd gets it](logged-membership.md)
- [A planned handover must not start before it can finish](planned-handover.md)
- [Own log replication, with etcd as arbiter](replication-protocol.md)
- [A second cluster on the same etcd](second-cluster.md)
- [Two copies on one host](shared-hosts.md)
- [One log is the write-ahead log and the replication stream](single-log.md)
- [A primary on a failing disk](slow-disks.md)
- [The promise is not stored on disk](volatile-promise.md)
- [Watch relays](watch-relays.md)

## Syncs, migrations and placement

- [Finding the background rate](background-pacing.md)
- [A path for bulk data](bulk-path.md)
- [Compression](compression.md)
- [A download keeps the indexes that pass through it](downloaded-indexes.md)
- [Which copies apply the log](file-shipping.md)
- [A syncing copy takes its log tail from the primary's ordinary stream](full-sync-tail.md)
- [Relieving a hot shard](hot-shard-relief.md)
- [Per-file references, and a cap that is checked before each publication](lease-cap.md)
- [The link controller](link-controller.md)
- [Electing and moving primaries by load](load-balancing.md)
- [A p99 of seconds in a migration](migration-backlog.md)
- [The handoff is decided in the source's log](migration-handoff.md)
- [A migration keeps its files through a failover](migration-retries.md)
- [The speed of a migration](migration-speed.md)
- [Why migrations were slow, and why clients noticed them](move-pacing.md)
- [Where a move takes its data from](move-sources.md)
- [A planner without an election](placement-planner.md)
- [Operations with a target instead of a fixed plan](placement-reconciler.md)
- [Planned moves that clients do not notice](planned-moves.md)
- [Repair and rebalancing](repair-and-rebalancing.md)
- [The size of a slot group](slot-group-size.md)
- [Sync by slot range](sync-by-slot-range.md)
- [Resumable transfers](transfer-pipeline.md)
- [Urgent repairs](urgent-repairs.md)

## Overload and memory

- [Admission control](admission-control.md)
- [Short turns under overload](admission-queue.md)
- [Bounding the memory of all clients](client-memory.md)
- [A reserve of huge pages](huge-page-reserve.md)
- [Dividing a busy loop, and slowing writers](loop-scheduling.md)
- [The memory of many clients](memory-of-many-clients.md)
- [Giving the overhead back to the caches](memory-overhead.md)
- [Per-thread free lists for frames and buffers](memory-pool.md)
- [Dividing a node's memory](memory-shares.md)
- [Bounding the reads at the disk](read-limit.md)
- [The memory of section directories](section-list.md)

## Commands and clients

- [Bitmaps and HyperLogLogs](bitmaps-and-hyperloglogs.md)
- [Blocking commands](blocking-commands.md)
- [The client pipeline](client-pipeline.md)
- [Client tracking](client-tracking.md)
- [The slowest commands on large collections](collection-commands.md)
- [Cursors for HSCAN, SSCAN and ZSCAN](collection-scan-cursors.md)
- [Deadlines of hash fields](field-deadlines.md)
- [Commands with huge results](huge-collections.md)
- [SCAN reads ahead in disk order](key-scan.md)
- [Keyspace events](keyspace-events.md)
- [Lists](lists.md)
- [`cmsgpack`, `struct` and the settings of `cjson`](lua-libraries.md)
- [Lua scripts on an event loop](lua-scripts.md)
- [APPEND and SETRANGE on long strings](paged-strings.md)
- [The end of a refused pipeline](pipeline-order.md)
- [One port per shard copy](port-per-copy.md)
- [Pub/sub](pub-sub.md)
- [Unions, intersections and differences](set-algebra.md)
- [Draining clients at shutdown](shutdown.md)
- [Outages as stock clients see them](stock-client-outages.md)
- [Streams](streams.md)
- [What a port says about the topology](topology-replies.md)
- [Wrong replies that the differential test missed](valkey-differences.md)

## Damage and recovery

- [Content digests from a checkpoint](content-digest.md)
- [Who may delete a copy](copy-deletion.md)
- [Recovering from the loss of etcd's data](etcd-recovery.md)
- [Converting the files of older formats](format-conversion.md)
- [Lost slots](lost-slots.md)
- [Which single damaged block still closes a copy](one-damaged-block.md)
- [One rule for range repairs, and run version 2](range-repair-rule.md)
- [Repairing damaged records and ranges](record-repair.md)
- [`recover-shard` stops a primary that it cannot reach](recovery-fence.md)
- [Salted section files](salted-files.md)
- [Salvaging damaged copies](salvage.md)

## Backup, archive and cutover

- [The archive's object layout](archive-layout.md)
- [Defaults of backup, restore and salvage that only a note guarded (bug 317)](backup-and-salvage-defaults.md)
- [Backup, restore and scrubbing](backup-and-scrubbing.md)
- [The change feed: annotations, the follower and its cursor](change-feed.md)
- [The export to Redis](export.md)
- [Slots that follow an outside source](following.md)
- [Importing from a live Redis](import.md)
- [Proving that a reader has the last write](log-barrier.md)
- [A standby cluster](standby.md)

## Operations

- [What "healthy" means, and how a node finds out](health.md)
- [Threads, copies and memory within a node](node-structure.md)
- [Dropping support for running releases before 0.4](old-program-code.md)
- [Shared libraries, and commands without io_uring](packaging.md)
- [Reloading secrets and certificates](reload.md)
- [Request statistics and `pinkv top`](request-statistics.md)
- [Authentication and TLS](security.md)
- [Secret files and settings as people write them](setting-files.md)

## Testing

- [Checks for parallel work, and cost tests](checks-for-parallel-work.md)
- [Where the patches of experiments apply](experiment-patches.md)
- [Failure scenarios and their tests](failure-scenarios.md)
- [Fuzzers edit real traffic and real files](fuzzing.md)
- [Tests that were loosened after they failed](loosened-tests.md)
- [Mutations that the simulator must catch](mutations.md)
- [Spin models of the implemented protocols](protocol-models.md)
- [Tests that depended on their seed](seed-dependent-tests.md)
- [What the simulated disk and network may do](simulated-faults.md)
- [The whole-cluster simulator](simulator.md)

## Reviews and checks

- [Bugs, and what found them](bugs-found.md)
- [Every command's longest step](command-audit.md)
- [Losses that the documents described](described-losses.md)
- [Reading the code against what it relies on](external-contracts.md)
- [Checking the promises on real processes and machines](fault-tests.md)
- [The independent check of 0.5](independent-check-0.5.md)
- [Leads](leads.md)
- [Review of the archive](review-of-archive.md)
- [The reproductions of earlier bugs, on 0.5](review-of-earlier-reproductions.md)
- [Review of the logged membership and the recovery defaults](review-of-elections-and-recovery.md)
- [Review of failover and starts without etcd](review-of-failover-without-etcd.md)
- [Review of the change feed, the export and the standby](review-of-feed-and-standby.md)
- [Review of lists, blocking commands and streams](review-of-lists-and-streams.md)
- [Review of lost slots, the salvage and the safer defaults](review-of-lost-slots-and-defaults.md)
- [Histories during outages of etcd and overloads](review-of-outage-histories.md)
- [Review of admission control, placement, compaction and the read thread](review-of-overload-and-placement.md)
- [Review of zones, host ids, ports, the clock and the upgrade](review-of-placement-and-upgrade.md)
- [Review of pub/sub, client tracking and field deadlines](review-of-pushes-and-field-deadlines.md)
- [Review of the range repair, the conversion and format level 5](review-of-range-repair-and-formats.md)
- [Review of range tombstones, bitmaps and the Lua libraries](review-of-ranges-and-bitmaps.md)
- [Review of stored votes, claims of a stop and shorter migration runs](review-of-stored-votes-and-shorter-runs.md)
- [Review of the learner's takeover, disk space, the migration's tail and the recovery fence](review-of-takeover-and-disk-space.md)
- [Review of the import](review-of-the-import.md)
- [Review of the input path](review-of-the-input-path.md)
- [Review of the serving path](review-of-the-serving-path.md)
- [Review of the sync by slot range](review-of-the-sync-by-slot-range.md)
- [Review of the request executor and the fixes of bugs 8, 291 and 311](review-of-watches-and-pipelines.md)

## Measurements and history

- [The fleet's speed](fleet-speed.md)
- [One shard's speed in 0.6](release-0.6-measurements.md)
- [Baseline](baseline.md)
- [How the benchmark checks answers](benchmark-checking-model.md)
- [How the benchmark measures latency](benchmark-latency.md)
- [Changes by release](changes-by-release.md)
- [What the fixes since 0.3.0 cost](cost-of-fixes.md)
- [What the restructuring and the fixes since 29e7a7d cost](cost-of-level-5.md)
- [What the fixes of lost data since 292c9e82 cost](cost-of-the-loss-fixes.md)
- [Measurements of releases 0.1 to 0.5](earlier-measurements.md)
- [A benchmark in the shape of the fleet](fleet-benchmark.md)
- [Where a leaderboard's time goes at format level 5](leaderboard-profile.md)
- [Halving the manual](manual-for-0.5.md)
- [Writes per core on a moving shard](moving-shard.md)
- [One shard at the real size](real-size.md)
- [0.5 against 0.4](release-0.5-measurements.md)
- [The release at scale](release-at-scale.md)
- [What the slowest requests of a moving shard wait for](saturated-loop.md)
- [Scaling to 180 nodes](scale.md)
- [End-to-end profiles of the write path](throughput-profile.md)
- [Where the time goes](where-the-time-goes.md)

## Bugs

- [1: a merge of a deleted collection keeps a copy from opening](bug-001-merge-of-deleted-collection.md)
- [2: a verified backup cannot be restored](bug-002-unrestorable-backup.md)
- [3: two keys share a digest](bug-003-digest-collision.md)
- [4: a lost 4 KiB write was served as an old value](bug-004-stale-block.md)
- [5: a former primary answers a pipeline with MOVED, then success](bug-005-former-primary-reorders-pipeline.md)
- [6: the failover hint reorders requests on a healthy shard](bug-006-failover-hint-reorders-requests.md)
- [7: the failover hint fails the last read of a pipeline](bug-007-failover-hint-fails-pipeline.md)
- [8: a pipeline's start is refused and its rest runs](bug-008-pipeline-runs-after-refusal.md)
- [9: one shard's CLUSTERDOWN makes redis-py repeat writes on healthy shards](bug-009-clusterdown-repeats-pipeline.md)
- [10: FLUSHALL on a seed port ran again after its OK](bug-010-seed-flush-runs-again.md)
- [11: one FLUSHALL emptied a serving shard 30 times](bug-011-seed-flush-repeats-shard.md)
- [12: FLUSHALL on a leftover node erased another cluster](bug-012-seed-flush-other-cluster.md)
- [13: a primary confirmed the jump of its own clocks](bug-013-clock-confirms-its-own-jump.md)
- [14: with one node down, one clock moved the shard's time without bound](bug-014-replica-clock-moves-the-time.md)
- [15: a one-second jump of two clocks deleted all 30-day keys](bug-015-short-jump-of-most-clocks.md)
- [16: deadlines were wrong for 200 ms after most clocks returned](bug-016-deadlines-after-clocks-return.md)
- [17: above 300 ms of round trip, a clock step or a restart stopped the shard](bug-017-slow-links-stop-the-shard.md)
- [18: `restore` imported committed slots again](bug-018-restore-repeats-import.md)
- [19: a restore that exited with "Not restored" replaced those slots later](bug-019-failed-restore-commits-later.md)
- [20: restoring a salvage erased keys of another shard](bug-020-salvage-restore-other-shard.md)
- [21: a migration that spanned `recover-shard` lost later writes](bug-021-migration-spans-recovery.md)
- [22: `recover-etcd` took an empty successor for a voter](bug-022-empty-successor-counts-as-voter.md)
- [23: nodes accepted records rebuilt from outdated exports](bug-023-outdated-exports.md)
- [24: slots had no owner after `recover-etcd --accept-data-loss`](bug-024-ownerless-slots-after-etcd-recovery.md)
- [25: nodes that returned after `recover-etcd --accept-data-loss` never rejoined](bug-025-returning-node-after-etcd-recovery.md)
- [26: after a RENAME, salvage recovers nothing](bug-026-salvage-of-renamed-collection.md)
- [27: `remove-shard` deleted the copies that `recover-shard` had abandoned](bug-027-removal-deletes-abandoned-copies.md)
- [28: a repeated `backup` deleted foreign `shard-*` directories](bug-028-backup-deletes-foreign-directories.md)
- [29: `recover-shard` always failed if a closed copy's log took 10 s to read](bug-029-recovery-times-out-on-long-log.md)
- [30: the only remote voter was promoted without every acknowledged write](bug-030-remote-voter-promoted-early.md)
- [31: with one of two hosts away, writes were acknowledged on one machine](bug-031-writes-on-one-host.md)
- [32: a replacement reduced the spread of the voters](bug-032-voter-spread.md)
- [33: a primary shared its zone with its replacement](bug-033-voter-spread.md)
- [34: WAIT counted a replica that had the write only in memory](bug-034-wait-counts-unsynced-replica.md)
- [35: damage in leased log closed intact voters](bug-035-damaged-leased-log.md)
- [36: a damaged imported file closed copies](bug-036-damaged-import.md)
- [37: a quiet shard never freed imported files](bug-037-imports-never-freed.md)
- [38: the log and the manifest were never scrubbed](bug-038-unscrubbed-log-and-manifest.md)
- [39: a flipped bit in a block index closed the copy](bug-039-block-index-bit.md)
- [40: one flipped bit on the only working voter blocked every sync](bug-040-sole-voter-damage.md)
- [41: `recover-shard` never finished if the survivor had a flipped bit](bug-041-recovery-with-damaged-value.md)
- [42: a fragment of a wrapped password logged in](bug-042-wrapped-password-fragment.md)
- [43: a killed or timed-out script commits](bug-043-killed-script-commits.md)
- [44: `copy-keys` dropped the field TTLs of a large hash](bug-044-copy-keys-field-ttls.md)
- [45: `copy-keys` and KEYS missed a migrating slot](bug-045-scan-misses-migrating-slot.md)
- [46: a dead machine silently held back an upgrade](bug-046-dead-node-holds-format-level.md)
- [47: a long read on a replica blocks the failover](bug-047-replica-read-blocks-failover.md)
- [48: a replica that missed several imports downloads them in turn for ever](bug-048-replica-refetches-imports-forever.md)
- [49: one `verify` blocks every later sync](bug-049-verify-blocks-syncs-from-sole-voter.md)
- [50: `verify` stops the replicas' appliers](bug-050-verify-stalls-replicas.md)
- [51: a migration and the repair syncs wait for each other](bug-051-migration-blocks-repair-sync.md)
- [52: an outdated voter made the shard unsealable](bug-052-outdated-voter-makes-shard-unsealable.md)
- [53: a voter stayed uncounted after etcd refused its demotion](bug-053-uncounted-voter-after-failed-demotion.md)
- [54: one failed link at a handoff left slots unserved](bug-054-link-failure-leaves-slots-ownerless.md)
- [55: crash stops cluster with many shards](bug-055-crash-stops-cluster-with-many-shards.md)
- [56: a candidate with a hung disk blocked every election](bug-056-candidate-with-hung-disk-blocks-elections.md)
- [57: a former primary with a hung disk held its clients](bug-057-old-primary-with-hung-disk-holds-clients.md)
- [58: a sync never left a source with a hung disk](bug-058-sync-never-leaves-source-with-hung-disk.md)
- [59: a replica's read hung with its disk](bug-059-replica-read-hangs-on-hung-disk.md)
- [60: a node with a hung disk was never repaired](bug-060-hung-disk-is-never-repaired.md)
- [61: a disk with intermittent errors was never repaired](bug-061-intermittent-disk-errors-are-never-repaired.md)
- [62: etcd authentication storm](bug-062-etcd-authentication-storm.md)
- [63: expired certificate keeps primary](bug-063-expired-certificate-keeps-primary.md)
- [64: first name server down](bug-064-first-name-server-down.md)
- [65: etcd certificate expiry unreported](bug-065-etcd-certificate-expiry-unreported.md)
- [66: blocked standard error](bug-066-blocked-standard-error.md)
- [67: bind name blocks loop](bug-067-bind-name-blocks-loop.md)
- [68: invalid configuration aborts node](bug-068-invalid-configuration-aborts-node.md)
- [69: thread limit aborts node](bug-069-thread-limit-aborts-node.md)
- [70: connections close copy](bug-070-connections-close-copy.md)
- [71: unread replies of ended connections use unlimited memory](bug-071-unread-replies-of-ended-connections.md)
- [72: pipeline burst deposes primary](bug-072-pipeline-burst-deposes-primary.md)
- [73: tls handshakes](bug-073-tls-handshakes.md)
- [74: idle peer connections block failover](bug-074-idle-peer-connections-block-failover.md)
- [75: full seed port evacuates node](bug-075-full-seed-port-evacuates-node.md)
- [76: a script with very many keys deposed its primary](bug-076-script-declared-keys-depose-primary.md)
- [77: one Lua instruction deposed the primary](bug-077-lua-instruction-deposes-primary.md)
- [78: one HSET with a large last value deposed the primaries of its loop](bug-078-large-field-rotates-memtables.md)
- [79: scripts with undeclared keys livelocked](bug-079-undeclared-keys-livelock.md)
- [80: APPEND and COPY starved beside requests of over 8,192 keys](bug-080-anchor-lock-starves-writes.md)
- [81: HKEYS of a hash with large values read a hundred times its size](bug-081-hash-scan-is-quadratic.md)
- [82: a slow sync fills its receiver's disk with log, and then stalls](bug-082-sync-log-fills-receiver-disk.md)
- [83: compaction that a lease defers is not charged](bug-083-sync-defers-compaction-beyond-cap.md)
- [84: `verify` keeps files beyond the lease cap](bug-084-verify-exceeds-cap.md)
- [85: a sync's source was deleted under its lease](bug-085-sync-source-deleted-under-its-lease.md)
- [86: on a full disk, a restart ends every lease](bug-086-full-disk-lease-table.md)
- [87: a revoked migration loses its age](bug-087-revoked-migration-loses-age.md)
- [88: migration tail fills target](bug-088-migration-tail-fills-target.md)
- [89: expire fills disk](bug-089-expire-fills-disk.md)
- [90: checkpoint without space](bug-090-checkpoint-without-space.md)
- [91: full replica gets no deletions](bug-091-full-replica-gets-no-deletions.md)
- [92: migration frees no space](bug-092-migration-frees-no-space.md)
- [93: member removal frees nothing](bug-093-member-removal-frees-nothing.md)
- [94: no handover without inodes](bug-094-no-handover-without-inodes.md)
- [95: full replica blocks rebalance](bug-095-full-replica-blocks-rebalance.md)
- [96: staging failure is silent](bug-096-staging-failure-is-silent.md)
- [97: backup hangs on full replica](bug-097-backup-hangs-on-full-replica.md)
- [98: `verify` hangs if a replica's disk fills](bug-098-verify-hangs-on-full-replica.md)
- [99: overlapping commands starved a handoff](bug-099-handoff-starves.md)
- [100: `replace-node` never ended while another replica's clock was off](bug-100-replacement-waits-for-skewed-replica.md)
- [101: primary without etcd cannot be replaced](bug-101-primary-without-etcd-cannot-be-replaced.md)
- [102: dead node not repaired behind node without etcd](bug-102-dead-node-not-repaired-behind-node-without-etcd.md)
- [103: import exceeds memory](bug-103-import-exceeds-memory.md)
- [104: replica exceeds memory](bug-104-replica-exceeds-memory.md)
- [105: memtable exceeds memory](bug-105-memtable-exceeds-memory.md)
- [106: write sets exceed memory](bug-106-write-sets-exceed-memory.md)
- [107: memory limit](bug-107-memory-limit.md)
- [108: side map memory leak](bug-108-side-map-memory-leak.md)
- [109: range removal refused](bug-109-range-removal-refused.md)
- [110: a cancelled migration still handed off](bug-110-cancelled-migration-hands-off.md)
- [111: second rebalance unbalances](bug-111-second-rebalance-unbalances.md)
- [112: rebalance rejects own plan](bug-112-rebalance-rejects-own-plan.md)
- [113: failover target loses its other primary](bug-113-failover-target-loses-its-other-primary.md)
- [114: `status` omitted `cannot seal`](bug-114-status-omits-cannot-seal.md)
- [115: a replaced primary dropped SCAN](bug-115-replaced-primary-drops-scan.md)
- [116: a copy without a log stream did not redirect](bug-116-disconnected-replica-does-not-redirect.md)
- [117: starting seed reports empty cluster](bug-117-starting-seed-reports-empty-cluster.md)
- [118: node-redis failed reads in a rolling restart](bug-118-node-redis-fails-in-rolling-restart.md)
- [119: RESTORE refused every payload of Redis 8.8](bug-119-restore-refuses-redis-8.md)
- [120: COPY, RESTORE and *STORE counted against the limit on changed members](bug-120-exempt-commands-exceed-member-limit.md)
- [121: `math.random` returned 1 after any small seed, and TIME advanced within a script](bug-121-lua-differs-from-valkey.md)
- [122: a replica showed a key after its deadline, and DBSIZE counted expired keys](bug-122-expired-keys-visible.md)
- [123: long commands delay other requests](bug-123-long-commands.md)
- [124: a full sync installed a damaged staged file](bug-124-unverified-staged-file.md)
- [125: overlapping range damage counted as lost](bug-125-overlapping-range-damage.md)
- [126: a long backup gave up at its second transient error](bug-126-backup-gives-up-despite-progress.md)
- [127: `recover-shard --wait` failed when its seed died](bug-127-recovery-wait-fails-with-seed.md)
- [128: a backup on a file system without direct I/O could not be restored](bug-128-backup-without-direct-io.md)
- [129: local copy takes seed port](bug-129-local-copy-takes-seed-port.md)
- [130: operation written to foreign etcd](bug-130-operation-written-to-foreign-etcd.md)
- [131: etcd bumped snapshot accepted](bug-131-etcd-bumped-snapshot-accepted.md)
- [132: closed standard streams](bug-132-closed-standard-streams.md)
- [133: sigquit waits for resolver](bug-133-sigquit-waits-for-resolver.md)
- [134: check accepts expired etcd certificate](bug-134-check-accepts-expired-etcd-certificate.md)
- [135: idle cluster writes etcd log](bug-135-idle-cluster-writes-etcd-log.md)
- [136: etcd snapshot restore](bug-136-etcd-snapshot-restore.md)
- [137: recovery after migration](bug-137-recovery-after-migration.md)
- [138: two restarted copies](bug-138-two-restarted-copies.md)
- [139: etcd outage during handover](bug-139-etcd-outage-during-handover.md)
- [140: writes that outrun a sync revoke it again and again](bug-140-move-under-load.md)
- [141: a scan omitted a key that a partly applied batch was rebuilding](bug-141-scan-omits-key-of-partial-batch.md)
- [142: a write took effect after its lock key was reported as expired](bug-142-write-after-lock-expiry.md)
- [143: `copy-keys` erased large collections if both URLs named one cluster](bug-143-copy-keys-erases-its-source.md)
- [144: `copy-keys` skipped other databases and exited with 0](bug-144-copy-keys-skips-other-databases.md)
- [145: ZREMRANGEBYLEX removed members outside its range](bug-145-lex-range-includes-other-names.md)
- [146: an interrupted `copy-keys` left a part of a collection without its TTL](bug-146-copy-keys-leaves-a-fragment.md)
- [147: an aborted EXEC had run its server commands](bug-147-aborted-exec-has-effects.md)
- [148: count fails on lost small collection](bug-148-count-fails-on-lost-small-collection.md)
- [149: recover shard changes its choice](bug-149-recover-shard-changes-its-choice.md)
- [150: recover etcd elects stale learner](bug-150-recover-etcd-elects-stale-learner.md)
- [151: `recover-etcd` trusted a stale list of voters](bug-151-stale-voter-list.md)
- [152: after `recover-etcd`, a stale shard served slots that had left it](bug-152-former-owner-serves-after-etcd-recovery.md)
- [153: backup replaces last intact value](bug-153-backup-replaces-last-intact-value.md)
- [154: old node erases recovery epoch](bug-154-old-node-erases-recovery-epoch.md)
- [155: salvage ignores intact indexes](bug-155-salvage-ignores-intact-indexes.md)
- [156: recover shard deletes last slot data](bug-156-recover-shard-deletes-last-slot-data.md)
- [157: recover etcd exports abandoned history](bug-157-recover-etcd-exports-abandoned-history.md)
- [158: `restore` wrote a loss marker to nodes of 0.2.0](bug-158-restore-ignores-format-level.md)
- [159: after `recover-etcd`, `--wait` reported another operation's success](bug-159-operation-id-reused.md)
- [160: descriptor shortage discards voters](bug-160-descriptor-shortage-discards-voters.md)
- [161: an exporter that is being replaced withholds the log tail](bug-161-replaced-exporter-withholds-log-tail.md)
- [162: `recover-etcd` counted the export of a node that was declared as missing](bug-162-export-of-missing-node.md)
- [163: a migration made a premature loss marker permanent](bug-163-migration-keeps-premature-loss-marker.md)
- [164: an upgraded cluster read whole values to compare names](bug-164-upgraded-cluster-reads-whole-value.md)
- [165: a fault test read null for an acknowledged key](bug-165-answer-from-another-test-cluster.md)
- [166: a repair ignored a retained copy](bug-166-repair-ignores-retained-copy.md)
- [167: the repeated `recover-etcd` built on the outdated one](bug-167-repeated-recovery-uses-outdated-exports.md)
- [168: restoring a salvage erased slots that had migrated back](bug-168-salvage-restore-overwrites-returned-slots.md)
- [169: `recover-shard` kept a log end from a transient read error](bug-169-recover-shard-caches-read-error.md)
- [170: a drained 0.3.0 node deleted abandoned writes after `remove-shard`](bug-170-drained-old-node-deletes-abandoned-copy.md)
- [171: `recover-shard` waited for a destroyed host](bug-171-recover-shard-waits-for-destroyed-host.md)
- [172: a migration's lease blocks the replacement of a dead remote voter](bug-172-migration-blocks-replacement-of-dead-voter.md)
- [173: unread small replies exceed memory](bug-173-unread-small-replies-exceed-memory.md)
- [174: WAIT counted a write that had been discarded](bug-174-wait-counts-discarded-write.md)
- [175: `copy-keys` missed another database on a second primary](bug-175-copy-keys-misses-database-of-other-primary.md)
- [176: `copy-keys` failed on a large collection during a failover of the target](bug-176-copy-keys-fails-in-failover.md)
- [177: a shard without an exported copy reused its epochs](bug-177-recovery-reuses-epochs-of-missing-shard.md)
- [178: `salvage` of two copies failed after the RENAME of a paged string](bug-178-salvage-fails-on-renamed-paged-string.md)
- [179: a long `restore` gave up at its second transient error](bug-179-restore-gives-up-despite-progress.md)
- [180: a returning target erased the writes after its source's recovery](bug-180-unpublished-activation-erases-writes-after-recovery.md)
- [181: a copy that was syncing during `recover-shard` stayed stuck](bug-181-sync-spans-recover-shard.md)
- [182: a retried sync installed a damaged staged file](bug-182-retried-sync-installs-damaged-file.md)
- [183: damage in the last block before a range index closes the copy at a restart](bug-183-damage-before-range-index-closes-copy.md)
- [184: a sync restarts its log, and with it the download, for ever](bug-184-sync-restarts-log-for-ever.md)
- [185: cached data files make a primary refuse every client](bug-185-cached-files-block-clients.md)
- [186: a repair replaced current members by those of another copy's lost write](bug-186-repair-spreads-outdated-members.md)
- [187: the first start after an upgrade closed a copy despite an intact index copy](bug-187-upgrade-ignores-index-copy.md)
- [188: a copy accepted the range index of a lost write](bug-188-outdated-range-index-is-accepted.md)
- [189: `salvage` took an old value from a lost write](bug-189-salvage-uses-outdated-block.md)
- [190: an abandoned copy confirmed a handoff](bug-190-abandoned-copy-confirms-handoff.md)
- [191: provisional primary outlives its voter](bug-191-provisional-primary-outlives-its-voter.md)
- [192: takeover stops a two-host shard](bug-192-takeover-stops-two-host-shard.md)
- [193: rebalance needs a checkpoint](bug-193-rebalance-needs-checkpoint.md)
- [194: a clock jump beside a silent replica stalls writes](bug-194-jump-beside-silent-replica-stalls-writes.md)
- [195: a restore was refused by the estimate of its index memory](bug-195-restore-refused-by-memory-estimate.md)
- [196: a cancelled migration kept the slots of a recovered shard unserved](bug-196-cancelled-migration-blocks-recovered-slots.md)
- [197: voter fails during the resync of a full replica](bug-197-voter-fails-during-resync.md)
- [198: a range run was merged without end near a full disk](bug-198-merge-loop-near-a-full-disk.md)
- [199: one machine's clock voted twice, as a node and as etcd](bug-199-etcd-votes-twice.md)
- [200: a paused machine's clock won a tie](bug-200-paused-clock-wins-tie.md)
- [201: a primary whose clocks had stood still answered with its outdated time](bug-201-paused-primary-uses-outdated-time.md)
- [202: two copies on one host confirmed each other's drift](bug-202-shared-host-confirms-drift.md)
- [203: a paused replica adopted a drifting primary's time](bug-203-pauses-adopt-drift.md)
- [204: TIME reported a wrong wall clock after a pause or a restart](bug-204-time-reports-unconfirmed-clock.md)
- [205: EXEC succeeded after its watched key had been handed off and modified](bug-205-exec-ignores-handed-off-watch.md)
- [206: a lost write of 8 KiB or more replaced a range index](bug-206-long-lost-write-replaces-range-index.md)
- [207: `salvage` lost a hash after one lost write, despite intact inputs](bug-207-salvage-trusts-outdated-index.md)
- [208: one stopped replica's log lease uses up the descriptors of both other copies](bug-208-log-segments-exhaust-descriptors.md)
- [209: an emptied shard refuses writes while etcd is down](bug-209-memory-flag-outlives-data.md)
- [210: one long MULTI block or script stops all writes of its shard](bug-210-long-transaction-stops-writes.md)
- [211: an idle node refuses single requests that 0.3.0 served](bug-211-lone-request-exceeds-quotas.md)
- [212: a busy etcd was taken for a restored one](bug-212-busy-etcd-taken-for-restored.md)
- [213: a restore turned a lost key into an absent one](bug-213-restore-drops-nameless-loss-marker.md)
- [214: during an upgrade, an old seed port flushed some shards](bug-214-old-seed-flushes-during-upgrade.md)
- [215: a healthy primary repeats an outdated refusal for a hot slot](bug-215-hot-slot-stays-refused.md)
- [216: concurrent syncs fill their receiver's disk](bug-216-concurrent-syncs-fill-disk.md)
- [217: near a full disk, range merges use up the reserve and stall](bug-217-merges-consume-disk-reserve.md)
- [218: `salvage` took outdated members although other inputs had them intact](bug-218-salvage-prefers-outdated-members.md)
- [219: with full replicas, one refused range removal blocks later removals](bug-219-refused-removal-uses-reserve.md)
- [220: `migrate` refused a long list of slots](bug-220-long-slot-list-is-refused.md)
- [221: a small node exceeds memory during a migration](bug-221-small-node-exceeds-memory.md)
- [222: two replaced voters handed the primary role back and forth](bug-222-replaced-voters-hand-over-forever.md)
- [223: pacing starves a large COPY, which keeps its keys locked](bug-223-pacing-starves-copy.md)
- [224: an etcd snapshot with every record stopped the running nodes](bug-224-current-etcd-snapshot-stops-nodes.md)
- [225: raising `lease-cap` did not end pacing](bug-225-raised-cap-leaves-writes-paced.md)
- [226: the backup after an accepted loss erased the last instance of the lost keys](bug-226-backup-after-accepted-loss.md)
- [227: a few seconds without writes lowered the minimum rate of pacing](bug-227-idle-interval-defeats-pacing-floor.md)
- [228: a shard without slots on 0.3.0 kept a recovered shard down](bug-228-old-empty-shard-blocks-recovered-shard.md)
- [229: the advice of `recover-shard` was refused with one new node](bug-229-recover-shard-advice-refused.md)
- [230: after an upgrade, deletions filled a nearly full disk](bug-230-deletions-fill-disk-after-upgrade.md)
- [231: a node of 0.3.0 started in an upgraded cluster](bug-231-older-node-starts-after-upgrade.md)
- [232: the conversion of older files needed 16 GiB, and ignored leases](bug-232-conversion-needs-16-gib.md)
- [233: a salvage inferred the salt of a lost write](bug-233-salvage-infers-outdated-salt.md)
- [234: the keys of a full node did not fit an empty node with the same memory](bug-234-full-node-does-not-fit-an-equal-node.md)
- [235: a restart discarded the indexes that it had combined](bug-235-combined-indexes-discarded.md)
- [236: a compaction aborted the node if two instances of an index differed](bug-236-compaction-aborts-on-contradicting-indexes.md)
- [237: `copy-keys` reported a failure after a repeated RENAME](bug-237-copy-keys-fails-after-repeated-rename.md)
- [238: keyspace commands waited for a full or hung disk](bug-238-keyspace-commands-wait-for-the-disk.md)
- [239: concurrent runs of `verify` failed](bug-239-concurrent-verifications-fail.md)
- [240: after a restart of a full cluster, deletions freed no space](bug-240-restart-uses-up-disk-reserve.md)
- [241: DBSIZE beside a script returned a count that the shard never had](bug-241-waiting-key-count-includes-expired-keys.md)
- [242: a learner that waited for disk space kept its shard down](bug-242-paused-learner-blocks-shard.md)
- [243: two clients that did not read starved those that did](bug-243-paused-readers-slow-other-clients.md)
- [244: a migration of 8,192 separate slots deposed primaries](bug-244-fragmented-slots-stall-the-loop.md)
- [245: the first backup after an upgrade could replace the last instance of lost keys](bug-245-older-backup-misses-a-recovery.md)
- [246: a drained node of 0.3.0 served an outdated topology after the upgrade](bug-246-drained-older-node-freezes.md)
- [247: a pending format conversion counted as damage](bug-247-format-conversion-counts-as-damage.md)
- [248: after `recover-etcd`, `add-shard` reused an id and erased later writes](bug-248-add-shard-reuses-an-id-after-recover-etcd.md)
- [249: `recover-etcd` from two replaced copies needed no `--accept-data-loss`](bug-249-recover-etcd-from-replaced-copies.md)
- [250: a `recover-etcd` from a node that missed an earlier one reused its epochs](bug-250-second-recover-etcd-reuses-epochs.md)
- [251: after `recover-etcd` without any copy of one shard, the salvage of another was not restored](bug-251-generation-gap-blocks-a-salvage.md)
- [252: a small step of most clocks closed connections, so clients repeated writes](bug-252-clock-step-repeats-writes.md)
- [253: a pipeline uses an outdated time after a pause of the primary's VM](bug-253-pipeline-outlives-clock-check.md)
- [254: DBSIZE fails while scripts overlap on a slot whose keys expire](bug-254-key-count-starves.md)
- [255: a paused replica with a wrong clock stalls TTL writes for 2 s](bug-255-ttl-write-waits-for-paused-replica.md)
- [256: without a quorum, a TTL write waits 30 s for its TRYAGAIN](bug-256-clock-check-exceeds-timeout.md)
- [257: many syncs that finish together nearly fill a tight disk](bug-257-installing-syncs-exhaust-reserve.md)
- [258: the refusal of `recover-etcd` hid a definite loss behind a possible one](bug-258-recover-etcd-names-one-loss.md)
- [259: a shard whose record was lost counted as abandoned](bug-259-lost-shard-record-counts-as-abandoned.md)
- [260: `pinkv status` failed if its seed froze between two requests](bug-260-status-fails-with-its-seed.md)
- [261: a nested script interrupt left a dangling handler](bug-261-nested-interrupt-uses-a-dead-handler.md)
- [262: a salvage omitted the slots of an unfinished handoff](bug-262-salvage-omits-handoff.md)
- [263: a second generation gap blocked the restore of a salvage](bug-263-second-generation-gap.md)
- [264: `recover-shard` printed an empty list of nodes](bug-264-empty-node-list.md)
- [265: a shard that was added during a short clock jump expired the keys that it imported](bug-265-shard-added-during-clock-jump.md)
- [266: a full disk kept a node's saved records outdated](bug-266-full-disk-keeps-saved-records-outdated.md)
- [267: the race test failed on a descriptor number that was reused](bug-267-race-test-fails-on-a-reused-descriptor.md)
- [268: GLIDE's cluster scan missed slots that migrated into the scanned shard](bug-268-glide-scan-misses-migrated-slots.md)
- [269: `recover-etcd` left a new shard with too few copies](bug-269-recover-etcd-leaves-new-shard-with-too-few-copies.md)
- [270: a salvage turned lost members into invented ones](bug-270-salvage-ignores-loss-markers.md)
- [271: a waiting operation did not name the node or the reason](bug-271-waiting-operation-names-no-node.md)
- [272: redis-py asks a stopped node for the keys of a command](bug-272-redis-py-asks-stopped-node-for-keys.md)
- [273: an idle node-redis client keeps using a stopped node](bug-273-idle-node-redis-misses-a-stop.md)
- [274: a node advertised a wildcard address](bug-274-wildcard-address-is-advertised.md)
- [275: a restore reused a damaged staged file in every attempt](bug-275-restore-reuses-a-damaged-staged-file.md)
- [276: `recover-shard` asked for a second node although two ran](bug-276-recover-shard-ignores-a-retired-survivor.md)
- [277: a primary that accepted no connections re-elected itself instead of handing over](bug-277-unreachable-primary-re-elects-itself.md)
- [278: an import waited for ever for a voter that accepted no connections](bug-278-import-waits-for-unreachable-voter.md)
- [279: imports of several shards each took their node's memory headroom](bug-279-imports-share-a-stale-headroom.md)
- [280: a salvage dropped intact collections if its inputs lacked different files](bug-280-salvage-of-missing-files.md)
- [281: GLIDE fails replica reads in a graceful restart](bug-281-glide-replica-reads-fail-in-restart.md)
- [282: a deposed primary combined its old data with the present time](bug-282-deposed-primary-reads-the-present-time.md)
- [283: one request's timeout refused a later write on another slot](bug-283-expired-deadline-refuses-a-clock-check.md)
- [284: failed import attempts kept their indexes loaded](bug-284-failed-imports-keep-their-indexes.md)
- [285: a full node without an open copy was never marked](bug-285-full-node-without-open-copy.md)
- [286: delayed writers starved the transactions that they waited for](bug-286-delayed-writers-starve-transactions.md)
- [287: etcd got no clock vote after a pause had been corrected](bug-287-corrected-pause-keeps-etcd-without-a-vote.md)
- [288: one flipped bit made a whole backup unusable](bug-288-damaged-backup-manifest.md)
- [289: one block of a small run lost the whole collection](bug-289-small-block-loses-whole-collection.md)
- [290: a migration's tail never caught up](bug-290-tail-never-catches-up.md)
- [291: a client repeats a redirected block without its WATCH](bug-291-block-is-repeated-without-its-watch.md)
- [292: a step of the target's clocks during a migration expired the migrated keys](bug-292-clock-step-during-a-migration.md)
- [293: a stalled disk blocked every import into an idle shard](bug-293-stalled-disk-blocks-import.md)
- [294: a backup of thousands of separate slots deposed primaries](bug-294-backup-of-separate-slots-deposes-primaries.md)
- [295: a handover between full disks stopped reads](bug-295-handover-between-full-disks-stops-reads.md)
- [296: a copy took another shard's port, and a scan omitted that shard](bug-296-port-passes-to-another-shard.md)
- [297: FLUSHALL and `restore` wrote level 4 beside a drained node of 0.3.0](bug-297-level-4-beside-a-drained-older-node.md)
- [298: a migration whose primaries could not connect named no node](bug-298-migration-names-no-unreachable-primary.md)
- [299: a restore of many small keys exceeds memory](bug-299-restore-exceeds-memory.md)
- [300: `verify` exceeds memory](bug-300-verify-exceeds-memory.md)
- [301: a shard that was being created never served after `recover-etcd`](bug-301-new-shard-never-serves-after-recover-etcd.md)
- [302: an exported empty copy kept other shards from serving](bug-302-empty-copy-blocks-other-shards.md)
- [303: cancelling a drain returned a node to service during its replacement](bug-303-cancelled-drain-returns-a-replaced-node.md)
- [304: a sync to a small, slow disk restarted its log for ever](bug-304-slow-log-restart-repeats-for-ever.md)
- [305: a backup through a seed without etcd missed a `recover-shard`](bug-305-backup-through-a-seed-without-etcd.md)
- [306: `restore --slots` succeeded although the salvage had none of those slots](bug-306-restore-of-absent-slots-succeeds.md)
- [307: damage in the chunk of a range loss marker closed the copy](bug-307-damage-beside-loss-marker.md)
- [308: one of two hosts confirmed a time that both had left](bug-308-tie-during-a-pending-step.md)
- [309: a lease survived while its node refused writes for lack of space](bug-309-lease-survives-on-a-full-disk.md)
- [310: an empty node took a paused node's name](bug-310-empty-node-takes-a-paused-name.md)
- [311: a pipelined request is refused alone](bug-311-read-is-refused-alone.md)
- [312: damage on one replica destroyed members that two copies had](bug-312-kept-members-are-not-repaired.md)
- [313: a backup replaced the last instance of further lost members](bug-313-backup-misses-further-loss.md)
- [314: shards kept two copies in one zone](bug-314-two-copies-in-one-zone.md)
- [315: a seed port looked empty, and its FLUSHDB deleted everything](bug-315-seed-port-looks-empty.md)
- [316: `copy-keys` reported success with a wrong target](bug-316-copy-keys-reports-wrong-target.md)
- [317: a loss accepted without a dry run](bug-317-loss-accepted-without-a-dry-run.md)
- [317: defaults of clients and nodes that only a note guarded](bug-317-unsafe-client-and-node-defaults.md)
- [320: a sync adds a third log stream to the primary's link](bug-320-sync-adds-a-third-log-stream.md)
- [321: a hot shard outruns its sync, and its clients are paced](bug-321-hot-shard-outruns-its-sync.md)
- [324: a sync waits for a dead source, and then starts from zero](bug-324-sync-waits-for-a-dead-source.md)
- [331: a slow etcd counted as down](bug-331-slow-etcd-counts-as-down.md)
- [332: a restarted node opened nothing without etcd](bug-332-no-start-without-etcd.md)
- [335 and 336: a surge collapses the goodput, and abandoned writes fill the port](bug-335-surge-collapses-goodput.md)
- [338: a merge on a full disk waits five minutes for space that only it can free](bug-338-merge-step-waits-on-full-disk.md)
- [339: during an upgrade, one failover made lost slots read as absent](bug-339-old-primary-adopts-missed-slots.md)
- [340: a salvage reported no loss when the end of the log was gone](bug-340-salvage-misses-lost-end-of-log.md)
- [341: the search for a small block takes minutes](bug-341-block-search-takes-minutes.md)
- [342: merges to run version 2 keep a nearly full disk full](bug-342-run-version-2-fills-disk.md)
- [343: `recover-shard` took a rejected connection for a stopped node](bug-343-rejected-connection-taken-for-a-stopped-node.md)
- [344: three ways to lose a watch that the primary did not recognize](bug-344-lost-watch-is-not-recognized.md)
- [345: `recover-etcd` named no loss if the exports were older than the first placement](bug-345-exports-older-than-the-first-placement.md)
- [346: equal counts hide further lost members](bug-346-equal-counts-hide-further-loss.md)
- [347: the last container of version 0.4 stopped every shard](bug-347-last-old-container-stops-the-shards.md)
- [348: a promotion closes a connection in use, and misses a recent redirect](bug-348-promotion-closes-a-connection-in-use.md)
- [349: after `recover-shard`, the old primary acknowledged writes with a voter that had no etcd](bug-349-unaware-voter-rejoins-old-primary.md)
- [350: a damaged entry count let a repair drop a destroyed update](bug-350-low-count-hides-destroyed-update.md)
- [351: a block ran again without its watch after its null reply was lost](bug-351-watch-ends-before-its-null-reply-arrives.md)
- [352: after `recover-shard`, the candidate of an unfinished election acknowledged writes](bug-352-unfinished-election-escapes-the-fence.md)
- [353: WAIT ignored the writes before a discarded one](bug-353-wait-after-a-discarded-write.md)
- [354: a discarded block ended its logged watch](bug-354-discarded-block-ends-its-watch.md)
- [356: a restore returned stale data across a recovery that the archive did not notice](bug-356-restore-across-an-unnoticed-recovery.md)
- [357: log written to an unmounted or emptied URL counted as archived](bug-357-archive-written-to-an-empty-location.md)
- [358: retention deleted backups and log that its settings promise](bug-358-retention-deleted-promised-objects.md)
- [359: the score cache revived a member after a range removal](bug-359-score-cache-revives-a-removed-member.md)
- [360: a restore to a time in a pause included the writes after it](bug-360-restore-included-writes-after-a-pause.md)
- [361: a pipeline overtook a WATCH that another slot's pause had refused](bug-361-pipeline-overtakes-a-refused-watch.md)
- [362: an uncertain key answered from its last known version](bug-362-uncertain-key-answers-from-its-index.md)
- [363: a clone of a cluster continues the original's archive](bug-363-clone-continues-archive.md)
- [364: four ways in which a client's cache stayed stale](bug-364-client-cache-stays-stale.md)
- [365: a blocked client got no messages or invalidations](bug-365-blocked-client-gets-no-pushes.md)
- [366: a message overtook a write or a message of the same client](bug-366-publish-overtakes-its-pipeline.md)
- [367: a full node refused reads of a large hash with an expired field](bug-367-full-node-cannot-read-a-hash.md)
- [368: a salvage's guess could stop every copy, and its lost stream read as absent](bug-368-salvage-guess-stops-every-copy.md)
- [369: a winner that was declared lost returned, and truncated later writes](bug-369-lost-winner-returns-with-a-later-epoch.md)
- [370: `recover-shard` did not fence a copy that opens without etcd](bug-370-recovery-beside-a-start-without-etcd.md)
- [371: messages that awaited a commit had no memory bound](bug-371-messages-without-a-bound.md)
- [372: HLEN of a lost hash counted expired fields](bug-372-lost-hash-counts-expired-fields.md)
- [373: a start from an older snapshot erased the claim of the last stop](bug-373-older-snapshot-erases-stop-claim.md)
- [374: a pause of the server could end a refused pipeline](bug-374-pause-ends-refused-pipeline.md)
- [375: `copy-keys` dropped the pending entries of deleted entries](bug-375-copy-keys-dropped-pending-entries.md)
- [376: a closed witness outside the placement got no successor](bug-376-closed-witness-has-no-successor.md)
- [377: a full seed port refused probes again](bug-377-probe-refused-by-a-full-port.md)
- [378: a slot moved to a shard that had just followed a clock step](bug-378-migration-across-a-clock-step.md)
- [379: a corrected clock expired imported keys at the finish](bug-379-clock-correction-expires-imported-keys.md)
- [380: a successor refused to count beside a lost primary](bug-380-successor-waits-for-a-lost-primary.md)
- [381: a repeated export empties a target that clients use](bug-381-repeated-export-empties-a-live-target.md)
- [382: an export misses the loss of a slot's clear](bug-382-export-misses-a-lost-clear.md)
- [383: a planned switch drops the writes of outdated slots](bug-383-forced-promotion-with-outdated-slots.md)
- [384: an import took one of two primaries, and its finish succeeded](bug-384-import-takes-one-of-two-primaries.md)
- [385: a repeated `import finish` succeeded without the source's later writes](bug-385-repeated-finish-ignores-later-writes.md)
- [386: a standby of a standby has wrong keys](bug-386-standby-of-a-standby.md)
- [387: an empty shard removed itself before the planner admitted the removal](bug-387-empty-shard-removed-before-admission.md)
- [390: after a stall of the server, timers preceded input that had arrived](bug-390-timer-precedes-input-after-a-stall.md)
- [391: a congested port held all replies of a multiplexer](bug-391-congested-port-holds-a-multiplexers-replies.md)
- [392: an immediate retry was refused again](bug-392-immediate-retry-is-refused-again.md)
- [393: a standby keeps the keys that expired during an outage](bug-393-standby-keeps-keys-that-expired-in-an-outage.md)
- [394: a replaced process kept its vote](bug-394-resumed-process-keeps-its-vote.md)
- [395: a node that was restored at another address voted twice](bug-395-restored-node-votes-twice.md)
- [396: a volume that vanished under a running node reopened empty](bug-396-vanished-volume-reopens-empty.md)
- [397: an empty mount point counted as the lost disk](bug-397-empty-mount-point-counts-as-lost-disk.md)
- [398: copies without their log files opened at their last checkpoint](bug-398-missing-log-opens-as-empty.md)
- [399: a late stop record escaped its claim](bug-399-late-stop-record.md)
- [400: a former member vouched for an old disk](bug-400-former-member-vouches.md)
- [401: during an upgrade, `recover-shard` gave two primaries](bug-401-unfenced-recovery-during-upgrade.md)
- [402: a resumed VM acknowledged writes after `recover-shard`](bug-402-paused-primary-outlives-recovery.md)
- [403: after a restore of all volumes, migrated slots had no owner](bug-403-rollback-of-all-volumes.md)
- [404: one missed probe made a drain put all voters on one host](bug-404-missed-probe-drains-to-one-host.md)
- [405: after a loss in its last block, a stream acknowledged entries that nobody could read](bug-405-stream-accepts-unreadable-entries.md)
- [406: a refused block on another slot was repeated without its WATCH](bug-406-refused-block-loses-its-watch.md)
- [407: over TLS, a closed waiter popped a job](bug-407-tls-waiter-consumes-after-close.md)
- [408: a closed waiter with unread requests popped a job](bug-408-close-behind-unread-input.md)
- [409: Celery lost jobs after a planned move](bug-409-abandoned-watch-loses-celery-jobs.md)
- [410: phpredis took a refusal for `false`](bug-410-phpredis-takes-a-refusal-for-false.md)
- [411: Celery crashed and lost jobs in an overload](bug-411-celery-loses-jobs-in-an-overload.md)
- [412: XREAD BLOCK on a replaced replica missed entries](bug-412-replaced-replica-ignores-waiter.md)
- [413: a replaced replica kept subscriptions of a slot that had left](bug-413-replaced-replica-keeps-subscription.md)
- [414: on a former primary, a read or SPUBLISH overtook its pipeline's redirected write](bug-414-replica-read-overtakes-redirected-write.md)
- [415: in back-to-back pipelines, writes executed after an earlier one was refused](bug-415-back-to-back-pipelines-reorder.md)
- [416: messages arrived twice after a replacement at the same address](bug-416-reused-address-duplicates-messages.md)
- [417: a restarted node dropped messages for confirmed subscriptions](bug-417-restarted-node-drops-messages.md)
- [418: WAIT held back invalidations](bug-418-wait-holds-invalidations.md)
- [419: a later BLPOP overtook an earlier waiter](bug-419-later-pop-overtakes-waiter.md)
- [420: the last backup before a mass deletion was pruned](bug-420-backup-of-garbage-displaces-the-good-one.md)
- [421: after one shrink, a later flush kept no good backup](bug-421-second-shrink-keeps-no-backup.md)
- [422: an export that stops just after its finish empties Redis at its next start](bug-422-export-stopped-after-finish-empties-target.md)
- [423: an export empties the source of a running import](bug-423-export-empties-source-of-import.md)
- [424: a repeated `export --finish` reports the success of an earlier one](bug-424-finish-reports-earlier-result.md)
- [425: with a slow clock, `export --finish` omits the last writes](bug-425-finish-with-slow-clock.md)
- [426: the target evicts keys after its failover, and the finish succeeds](bug-426-target-evicts-after-failover.md)
- [427: a planned switch drops the source's upload backlog](bug-427-planned-switch-drops-upload-backlog.md)
- [428: a repeated promotion opens outdated slots](bug-428-repeated-promotion-opens-outdated-slots.md)
- [429: one hung request makes a promotion drop archived writes](bug-429-hung-request-drops-archived-handoff.md)
- [430: readers of the archive omit the slots of a shard that was removed during a gap](bug-430-readers-miss-removed-shard.md)
- [431: a promotion mark that the nodes cannot read leaves both clusters writable](bug-431-unreadable-promotion-mark.md)
- [432: an earlier generation restored a later backup's data](bug-432-snapshot-number-is-reused.md)
- [433: retention deleted objects under a registered restore](bug-433-retention-deletes-under-a-restore.md)
- [434: a forward jump of the clocks deleted the archived log](bug-434-clock-jump-deletes-archived-log.md)
- [435: a full store and one replacement left a gap](bug-435-stalled-uploader-counts-as-lacking-the-log.md)
- [436: a loading standby listed, and backed up, the keys that it replaces](bug-436-loading-standby-lists-replaced-keys.md)
- [437: a retired cluster revived expired keys](bug-437-retired-cluster-revives-expired-keys.md)
- [438: expiry dropped a name that was only briefly unreadable](bug-438-expiry-drops-an-unreadable-name.md)
- [439: an export left a stale PFCOUNT](bug-439-export-leaves-stale-count.md)
- [440: an import from Redis 6.2 dropped claimed pending entries](bug-440-import-drops-claimed-entries.md)
- [441: `AWS_CA_BUNDLE` still trusted the system's authorities](bug-441-bundle-keeps-system-authorities.md)
- [442: pattern subscriptions stalled every node](bug-442-patterns-stall-nodes.md)
- [443: no handover succeeds while etcd refuses writes](bug-443-no-handover-while-etcd-refuses-writes.md)
- [444: replicas without etcd refuse an urgent handover](bug-444-replicas-without-etcd-refuse-handover.md)
- [445: a second orderly stop counted as a crash](bug-445-second-orderly-stop.md)
- [446: outdated shard records block a failover without etcd](bug-446-outdated-records-block-failover.md)
- [447: `--disk-lost` succeeds, but a shard on two hosts keeps waiting](bug-447-lost-disk-of-second-host-is-awaited.md)
- [448: dead machines silently end failover without etcd](bug-448-dead-machines-count-as-nodes.md)
- [449: without etcd, a failover inside a handoff leaves the slots unserved](bug-449-handoff-waits-for-etcd.md)
- [450: node-redis hangs without an error after one crash](bug-450-node-redis-hangs-after-crash.md)
- [451: a migration silently ends ioredis' shard subscriptions](bug-451-migration-ends-ioredis-shard-subscriptions.md)
- [452: one ordinary WATCH conflict failed its host's plain blocks for 60 s](bug-452-watch-conflict-aborts-plain-blocks.md)
- [453: a repair deadlocks a replica that catches up](bug-453-repair-deadlocks-lagging-replica.md)
- [454: one large transaction puts a standby into endless failovers](bug-454-large-write-stops-standby.md)
- [455: a promotion waits for ever after its mark](bug-455-promotion-hangs-after-its-mark.md)
- [456: a hung mount disables every object store on the node](bug-456-hung-mount-blocks-every-store.md)
- [457: a listing that takes over 10 s stops the archive and every restore](bug-457-slow-listing-prevents-restore.md)
- [458: a token that is renewed a second late ends an export, a feed or a restore](bug-458-expired-token-ends-long-commands.md)
- [459: a rotation of secrets silently stalls an importer](bug-459-rotation-stalls-importer.md)
- [460: after a clock correction, `export --finish` cannot succeed](bug-460-finish-after-clock-correction.md)
- [461: a deleted collection stayed under a lease at 15 times the cap](bug-461-deleted-collection-under-a-lease.md)
- [462: writes were refused while leases kept uncharged garbage](bug-462-uncharged-garbage-on-a-full-disk.md)
- [463: a resumed repair and a migration's import wait for each other's space](bug-463-sync-and-import-wait-for-each-other.md)
- [464: removing members from a full disk stalls, and frees nothing](bug-464-member-removal-never-frees-full-disk.md)
- [465: full replicas end all consuming and trimming of a stream](bug-465-full-replicas-refuse-trims.md)
- [466: a trim of large elements frees no space](bug-466-trim-of-large-elements-frees-no-space.md)
- [467: resuming a transfer takes longer than starting again](bug-467-resumed-transfer-rereads-its-files.md)
- [468: short latency bursts cut a repair to a quarter of its rate](bug-468-latency-bursts-slow-repair.md)
- [469: the import sweep deletes a sync's staged slot groups](bug-469-sweep-deletes-staged-slot-group.md)
- [470: a restart or a replacement takes a node to twice its `memory`](bug-470-index-loads-exceed-memory.md)
- [471: one PUBLISH to many subscribers exceeds `memory`, and causes a failover](bug-471-publish-fan-out-exceeds-memory.md)
- [472: one XADD to many blocked readers exceeds `memory`, and causes a failover](bug-472-stream-fan-out-exceeds-memory.md)
- [473: a node with full caches refuses small bursts](bug-473-full-cache-refuses-bursts.md)
- [474: with full caches, one large SET exceeds `memory`](bug-474-full-cache-and-large-value-exceed-memory.md)
- [475: small streams take a node 40% above its `memory`](bug-475-small-streams-exceed-memory.md)
- [476: concurrent BITFIELDs exceed `memory`](bug-476-concurrent-bitfields-exceed-memory.md)
- [477: many migrations beside an archive exceed `memory`](bug-477-archive-timeline-exceeds-memory.md)
- [478: S3 over TLS takes an empty node above its `memory`](bug-478-s3-over-tls-exceeds-memory.md)
- [479: one small, malformed RESTORE exceeds `memory`](bug-479-stream-restore-exceeds-memory.md)
- [480: capped streams block the event loop, and cause failovers](bug-480-capped-streams-stall-event-loop.md)
- [481: range tombstones make the repair of one bit take minutes](bug-481-tombstones-slow-down-repair.md)
- [482: long field names that expire together cause endless failovers](bug-482-long-field-names-never-expire.md)
- [483: one HTTL stops the event loop for 10 s](bug-483-httl-stops-event-loop.md)
- [484: RESTORE accepts a stream entry whose every read causes a failover](bug-484-wide-stream-entry-causes-failovers.md)
- [485: a thousand idle consumers of one group overload the shard](bug-485-idle-consumers-overload-shard.md)
- [486: a disk overload refuses cached keys most of all](bug-486-disk-overload-refuses-cached-keys.md)
- [487: concurrent scripts all exceed their time limit](bug-487-concurrent-scripts-all-time-out.md)
- [488: requests behind their own blocking command count as an overload](bug-488-blocked-multiplexers-look-overloaded.md)
- [489: `backup --url` fails on repairable damage, and starts no repair](bug-489-url-backup-never-repairs-damage.md)
- [490: `archive start --wait` returns before the present is restorable](bug-490-archive-start-returns-early.md)
- [491: a mount that was absent for 20 s made a standby load everything again](bug-491-absent-mount-outdates-standby.md)
- [492: a bucket with Object Lock refuses every upload](bug-492-object-lock-bucket-refuses-uploads.md)
- [493: the feed reports a gap that does not exist](bug-493-feed-reports-false-gap.md)
- [494: a stopped reader of the feed loses its log](bug-494-stopped-reader-loses-its-log.md)
- [495: `import --scan` ignored function libraries](bug-495-scan-ignores-functions.md)
- [496: one lost field with a TTL disables its whole hash](bug-496-lost-deadline-disables-hash.md)
- [497: one stream's DUMP crashes Redis 7.4](bug-497-stream-dump-crashes-redis-7.md)
- [498: field TTLs cut the member limit to a third](bug-498-field-ttls-lower-member-limit.md)
- [499: stream reads differ from Valkey after an expiry, a change of type and a half-close](bug-499-stream-reads-differ-from-valkey.md)
- [500: on two hosts, a drifting clock expired keys early while the other host was down](bug-500-drift-while-the-other-host-is-down.md)
- [501: a promoted standby revived keys that had expired during a clock jump](bug-501-promoted-standby-revives-expired-keys.md)
- [502: a stop went unrecorded beside a silent etcd member](bug-502-stop-beside-a-silent-etcd-member.md)
- [503: a replica with a wrong clock reported wrong idle times](bug-503-idle-times-from-a-wrong-clock.md)
- [504: streams stop while the time is unconfirmed](bug-504-streams-stop-while-time-is-unconfirmed.md)
- [505: `failover` selects the node with a wrong clock, and fails without a cause](bug-505-failover-selects-wrong-clock.md)
- [506: planned failovers in quick succession hold replies for 250 ms](bug-506-renewed-redirect-holds-replies.md)
- [507: garbage in leased files passed the cap](bug-507-garbage-outlives-its-charge.md)
- [508: a restarted export empties a Redis that clients use without a finish](bug-508-restarted-export-empties-live-target.md)
- [509: a few connections used up a shard's watches](bug-509-one-client-uses-up-the-watches.md)
- [510: expiry omitted names after five minutes of backlog](bug-510-expiry-omits-names-after-a-backlog.md)
- [511: an import silently differed after four commands](bug-511-import-differs-silently.md)
- [512: FAILOVER on an import's source chose the importer](bug-512-failover-chooses-importer.md)
- [513: a reset hides the refusal of a wrong cluster secret](bug-513-reset-hides-refused-secret.md)
- [514: a throttled fleet stays behind for minutes after a cold restart or a lost machine](bug-514-throttled-fleet-stays-behind.md)
- [515: on a disk that accepts only deletions, a hash with an expired field cannot be read](bug-515-expired-field-on-full-disk.md)
- [516: a loop of SCAN over the shards misses the slots that a relief has moved](bug-516-scan-loop-misses-moved-slots.md)
- [517: an import returned to a restarted former primary](bug-517-import-returns-to-former-primary.md)
- [518: phpredis took a refused WATCH for a success](bug-518-phpredis-ignores-a-failed-watch.md)
- [519: the feed's flush line had no id](bug-519-flush-line-has-no-id.md)
- [520: after `MOVED` inside MULTI, Laravel's `push()` stored nothing](bug-520-phpredis-stays-inside-multi.md)
- [521: an import answered with absent keys and partial collections during a load](bug-521-import-reload-answers-absent.md)
- [522: over TLS, a client that closed its sending side got no reply](bug-522-tls-half-close-gets-no-reply.md)
- [523: a URL could have a secret](bug-523-password-in-url.md)
- [524: a snapshot that was mounted over a running node hid its later writes](bug-524-snapshot-mounted-over-running-node.md)
- [525: after a recovery, a standby never reloaded some slots, and took writes on them](bug-525-recovered-standby-abandons-slots.md)
- [526: one lost slot in the source made a standby impossible to promote](bug-526-lost-source-slot-blocks-promotion.md)
- [527: `backup --url --keep-generations 0` deleted the last backup before a data loss](bug-527-no-generations-deletes-backup-before-a-loss.md)
- [528: a large XREADGROUP or HEXPIRE outdated a standby's slot](bug-528-large-command-outdates-standby.md)
- [529: a voter that has not applied its log wins the election](bug-529-unapplied-voter-wins-election.md)
- [530: a replica returned a field after its deadline, if that was the shard's first](bug-530-replica-returns-an-expired-field.md)
- [531: a pause failed a short script with its time limit](bug-531-pause-fails-a-short-script.md)
- [532: a restore from a directory revived ended watches](bug-532-restore-revives-watches.md)
- [533: `recover-etcd` forgot the port reservations](bug-533-recover-etcd-forgets-ports.md)
- [534: a script's undeclared key passed the check for abandoned watches](bug-534-undeclared-key-passes-an-abandoned-watch.md)
- [535: `COPY ... DB 0` ended an import of database 0](bug-535-import-stops-at-copy-with-db.md)
- [536: a short remount of a directory store left a backup that could not be restored](bug-536-remount-hides-objects.md)
- [537: a promotion reads an absent mount as the end of the archive](bug-537-promotion-reads-absent-mount.md)
- [538: past several limits, a block or a script committed its other writes](bug-538-limit-keeps-other-writes.md)
- [539: one RESTORE of a compressed list exceeds `memory`, and other writes are refused](bug-539-compressed-restore-exceeds-memory.md)
- [540: the cursor file passed changes that were still in the pipe](bug-540-cursor-file-passes-unread-pipe.md)
- [541: a promotion opens outdated slots while their load is delayed](bug-541-promotion-skips-delayed-load.md)
- [542: a restart revoked leases while another copy opened](bug-542-opening-copy-revokes-leases.md)
- [543: an export returned to a restarted former primary](bug-543-export-returns-to-former-primary.md)
- [544: a waiting XREADGROUP that is redirected has created its consumer](bug-544-redirected-xreadgroup-creates-consumer.md)
- [545: the remedy for `copy_missing` retired the node with the new disk](bug-545-declaration-retires-a-replaced-node.md)
- [546: persistent phpredis with a password was not recognized](bug-546-persistent-phpredis-is-not-recognized.md)
- [547: a resize that drained a full second host waited for itself](bug-547-resize-waits-for-its-own-drain.md)
- [548: with one shard down, an export never writes a key](bug-548-export-waits-for-stopped-shard.md)
- [549: a promotion treats a slowly uploading shard as lost](bug-549-promotion-treats-slow-shard-as-lost.md)
- [550: after `recover-etcd`, an orderly stop made a stale copy trusted](bug-550-recover-etcd-trusts-stale-copy.md)
- [551: a starting node confirmed SUBSCRIBE before it had links](bug-551-subscription-confirmed-without-links.md)
- [552: a sync from nearly full disks was revoked in a loop](bug-552-scarce-disk-revokes-in-a-loop.md)
- [553: `recover-shard` through a seed of 0.5 gave two primaries](bug-553-recovery-through-a-seed-of-0.5.md)
- [554: subscribers of ordinary patterns were disconnected](bug-554-simple-patterns-are-disconnected.md)
- [555: a promotion hangs after slots have moved away and back](bug-555-promotion-hangs-after-returned-slots.md)
- [556: after one long refused pipeline, the later short ones reorder](bug-556-long-pipeline-unprotects-later-ones.md)
- [557: the sync of a growing collection was revoked in a loop](bug-557-growth-is-charged-as-garbage.md)
- [558: replica reads exhausted redis-py's redirects in a rolling restart](bug-558-replica-reads-exhaust-redirects.md)
- [559: after `accept-loss` in the source, a promotion dropped that slot's writes](bug-559-promotion-skips-an-accepted-loss.md)
- [560: small new members hide leased garbage from the cap](bug-560-small-members-hide-leased-garbage.md)
- [561: while a store refuses DELETE, each retention pass slows the catalog](bug-561-refused-deletes-slow-the-catalog.md)
- [562: `status` reported an etcd with a slow disk as unreachable](bug-562-status-waits-for-its-own-probe.md)
- [563: a voter that crashed just after its sync was discarded as damaged](bug-563-synced-voter-is-discarded.md)
- [564: `status` counted the bytes of a publication that the cap refused](bug-564-status-counts-a-refused-publication.md)
- [565: one short delay kept a replica's link full of refused speculative batches](bug-565-refused-speculative-batches-fill-a-link.md)
- [566: a standby on 0.5 stopped following once its upgraded source migrated slots](bug-566-old-standby-stops-at-migration.md)
- [567: a sampling error pruned the backup before a partial mass deletion](bug-567-sampling-error-prunes-backup.md)
- [568: the scan that fills a cold cache starved client reads on a throttled disk](bug-568-cache-scan-starves-client-reads.md)
- [569: with a slot that the source had lost, a promotion took four minutes instead of two](bug-569-promotion-waits-twice.md)
- [570: reliefs move half of an ordinary shard, and overload its receiver (open)](bug-570-reliefs-move-ordinary-shards.md)
