# Changes by release

The changelog keeps only the upgrade steps and a summary. These are the full lists that it had at
`57ff4f7b`, shortly before 0.5.0.

## 0.5.0

### Fixed

- A pipelined read could get `MOVED` or `TRYAGAIN` while later reads of its slot got results, so a
  retry reordered them.
- The stalled rest of a redirected pipeline could execute after its copy became the primary.
- A client that reconnected or followed a failover or migration between WATCH and MULTI could
  overwrite newer writes.
- Keys that a recovery, a salvage or a restore had lost read as absent. They now answer with an
  error, through failovers, migrations and backups. See Lost slots.
- `salvage` reported no loss although the end of the log was missing or unreadable.
- Damage in a large collection lost members that another copy could read, and `backup` could replace
  their last instance. A copy that marks a loss keeps the damaged file as `*.kept`.
- A damaged loss marker closed its copy.
- A file from before 0.4 could yield outdated data after a lost disk write and further damage.
- A rolled-back etcd could elect a stale copy.
- `recover-etcd` truncated the copies that a `recover-shard` had abandoned, if no node had saved it.
- `recover-etcd` named no loss for a shard that was newer than the exports.
- `recover-shard` beside serving copies, or beside a voter without etcd, gave two primaries.
- An empty node could take the name of a paused one, whose disk then counted as lost.
- Two copies could stay in one zone while `status` was healthy, and a write could commit in that zone
  alone.
- A client with an old topology could reach another shard on a reused port.
- With two machines left, a drifting clock could win through etcd's vote.
- `copy-keys` reported success although the source had been written meanwhile.
- A starting node skipped its check for a restored etcd after four failures.
- A killed restore left keys and values in its scratch directory.
- A lexicographic range missed members whose names ascend with unequal scores.
- A range merge on a full disk could wait five minutes for space that only it could free.
- A sync whose lease was revoked at its start did not report that, and concurrent syncs could exceed
  their share of a tight disk.
- A returning replica's catch-up could delay writes near its end.
- The reserve file of a lease table could be missing after a power loss.
- On a full disk, the lease of `verify` could outlast refused writes.
- The only holder of a damaged import was replaced after a stall of 10 s, where a restart suffices.
- After `recover-shard`, a syncing copy could wait forever for a checkpoint that was abandoned.
- A repair that found no disk space waited, instead of moving to another node.
- A shard with an overloaded disk answered almost nothing in time, and clients that timed out on one
  held key filled its port. See Overload.
- Many clients that did not read could take a node above its `memory`. They are disconnected.
- A long script or MULTI block could stop its shard's other member writes. It is rolled back with an
  error after a second of that.
- A deadline after the year 2109 took a full node above its `memory`. It now counts as growth.
- A dead node stopped every rebalance, which also ignored reads. Shards were removed one at a time.
- A repair or drain could put a copy on a node whose memory cannot hold its indexes.
- A node whose link drops large packets looked healthy.
- One stale read of etcd fenced a node until it restarted.
- A demoted copy that failed at each opening reopened for ever, instead of being rebuilt.
- A migration's run could exceed 4 GiB if its slots were larger than the mean.
- RANDOMKEY returned only the first 16 keys of a slot.
- A healthy replica needed a full sync after two quick failovers.
- The return of a paused replica on a slow link delayed writes by a second.
- `restore` failed if its first query reached a node that had just started.

### Changed

- Shards fail over without etcd, and no slower with a slow one. A node starts and catches up without it.
- After SIGTERM, two copies resume their shard without the third. A stop takes up to 1 s longer while
  etcd is silent.
- `pinkv failover` waits up to 7 s if the successor has recently redirected ioredis or GLIDE.
- Transfers are paced by the link's measured queue, and primaries leave a machine that is starved of CPU.
- From 75% load on, an event loop submits its cold reads through another thread if the node has a spare
  core. `send-threads = 0` turns that off too.
- A sync takes a shard in slot groups. A failed source, a revoked lease or a restart costs one group.
  A repair downloads from both other copies, and in a planned move a replica relays the log.
- A repair takes 48 MB/s even if that delays clients, and less only on a link or disk that it saturates.
- A node that was down for hours catches up from the log, as long as the lease cap has room.
- The copies of a lost node go to different nodes, even if there is an empty spare.
- `replace-node` and `drain-node` hand a primary over once, to the new copy, which has warmed its cache.
- A migration's target serves its own clients before the moved slots' recent writes.
- A busy event loop no longer slows transfers, and uploads and downloads are paced separately.
- `verify` reads each file once.
- ZREMRANGEBYRANK, ZREMRANGEBYSCORE and ZREMRANGEBYLEX log one record for a large range, and no longer
  hold the key for a time that grows with it.
- Scripts, EXEC and writes with a TTL no longer wait a tick for their clock check.
- A cold read takes one record or block from the disk, instead of up to 64 KiB. The scrubber or a
  compaction finds damage beside it.
- An event loop above 85% load doubles `wakeup-interval` before it starts send threads.
- `bench/moving-shard` uses fixed rates, and measures the peers under the same load. Its figures have
  new names, and `--peer-sync-rate` replaces `--sync-peers`.

### Added

- Metrics of where requests, commits and moves spend their time, and the warning `cpu_starved`.
- Lists, streams, blocking commands and hash field TTLs, also in DUMP, RESTORE and
  `copy-keys`. They need the upgrade of all nodes to have ended.
- Pub/sub, keyspace events and CLIENT TRACKING.
- `pinkv resize`, and the automatic relief of hot shards. See Placement.
- A continuous archive in S3 or a shared directory, and `restore --time`. `s3://`
  needs `libcurl4`, on which the package depends.
- `backup --url` and `restore --url`, in which the nodes move the data in parallel and incrementally.
- Bitmaps, BITFIELD and HyperLogLogs.
- `cmsgpack`, `struct` and the settings of `cjson` in scripts.
- The settings `sync-group-size`, `max-clients` and `notify-keyspace-events`.
- `pinkv accept-loss`, `pinkv flush` and `pinkv drain-node --disk-lost`.
- `backup --keep-generations`, `restore --generation` and `restore --list-generations`.
- `salvage` writes possibly outdated data into a second backup, `guesses`.
- `pinkv node --insecure` and `--host-id`. `--check` tests the node's permissions in etcd.
- `status` shows the format level, files of older formats, lost slots, lost disks and host ids.
- Failed logins are logged, and limited for each client address.
- Errors name a command that a script cannot call, and more commands reply that they are not
  supported. Scripts have `redis.REDIS_VERSION` and `redis.REDIS_VERSION_NUM`.

## 0.4.0

### Fixed

**Commands and scripts**

- Two long or binary keys could share a digest, so that a write to one destroyed the other.
- A refused or redirected request could be overtaken by a later write of its connection, so a client's retry reordered or repeated writes.
- FLUSHALL on a seed port could run again after its OK, repeat itself during a migration, or reach another cluster. Behind a long command, a FLUSHALL stopped the shard.
- EXEC could commit after a key that it watched or read was reported as expired, or after a watched key had migrated and been modified. An aborted EXEC had run its server commands, such as SCRIPT FLUSH.
- WAIT counted a replica that had a write only in memory.
- KEYS listed part of a slot that migrated meanwhile. A scan omitted a key that a large transaction was replacing.
- With unequal scores, ZREMRANGEBYLEX up to `+` removed members below its minimum.
- A script committed after SCRIPT KILL or its time limit.
- One slow Lua instruction, a script with thousands of keys or long numbers, or an HSET with a large last value deposed the primary.
- Scripts with undeclared keys could livelock, and APPEND and COPY starve. HKEYS of a hash with large values read it a hundred times.
- COPY, RESTORE and *STORE counted against the limit on changed members.
- A long read on a replica blocked a failover, and delayed that replica's other reads.

**Clients**

- node-redis with `useReplicas` and GLIDE with `readFrom: "preferReplica"` failed reads in a rolling restart.
- redis-py 7 failed ZUNIONSTORE, similar commands and pipelined EVAL while its default node was stopped. Keys of different slots in ZUNIONSTORE now raise `ClusterCrossSlotError`.
- ioredis and GLIDE repeated a redirected block without its WATCH. A new copy could take the port of another shard, so that a client scanned the wrong one.
- A starting node answered CLUSTER SLOTS with an empty list. It now answers `CLUSTERDOWN`.
- A copy without a log stream did not redirect, and a removed copy gave SCAN no reply.

**Expiry and clocks**

- One jumping or drifting clock, or a short jump of most clocks, expired keys early. A slow link stopped a shard after a clock step or a restart.
- A primary whose VM had been paused acknowledged deadlines that were too early, and served expired keys, until it next compared clocks.
- A migration to a shard with wrong clocks expired its keys.
- A replica showed a key for up to 10 ms after its deadline. DBSIZE and CLUSTER COUNTKEYSINSLOT counted expired keys. They now wait for scripts that could extend one, and can briefly delay new scripts.
- TIME reported a wrong wall clock after a pause or a restart. In a script, it differed from the time by which the keys expire, and an undeclared key's TTL could be too large.
- A read that a primary without a quorum cannot confirm gets `TRYAGAIN` after 8 s.

**Replication and failover**

- A primary whose inbound connections were dropped re-elected itself instead of handing over. A voter that accepted no new connections blocked migrations and restores, and was never moved.
- An acknowledged write could be on one host although the shard spanned two. A replacement could reduce the hosts or zones of the voters.
- A shard stopped after etcd had refused a demotion, after a voter had replaced its outdated copy during an election, or if an outage of etcd began inside a handover.
- A hung disk blocked elections, syncs, replica reads, scans and the clients of a former primary. It now raises `disk_stalled`, and hung or intermittently failing disks are evacuated after `repair-delay`.
- A primary kept its role although its certificate had expired, it alone could not use etcd, or it had no free inodes.
- A dead node was not repaired while the node before it by name could not use etcd.
- Choosing successors blocked the event loops of nodes with hundreds of primaries.
- After a silent loss of the primary and one replica, `status` said `catching up` and `/ready` was 200.

**Syncs, migrations and leases**

- A migration never finished while the source wrote faster than the target took its log. It now slows the source shard's writes.
- A voter that could not connect to its primary, or whose disk hung while its shard was idle, blocked migrations and restores into the shard.
- A cancelled migration could still hand off, even after a later migration of its slots had succeeded.
- One failed link at a handoff left slots unserved. Overlapping long commands starved a handoff.
- A sync that writes outran was revoked for ever. `status` now names the cap or rate that such a transfer needs.
- A sync that repairs a shard waited for a migration. A revoked migration lost its age, and replacing its exporter restarted it.
- The logs of slow or concurrent syncs filled their receiver's disk.
- A sync stalled although its data fitted the receiver, because of garbage on either node or because `disk-full` never cleared.
- Moving or backing up thousands of separate slot ranges deposed primaries. `migrate` refused a slot list of over 4,096 bytes.
- A waiting migration, `rebalance`, `add-shard` or `remove-shard` did not name the node or the reason. No operation named a full node that could not take its copy.
- A replica that had missed several large imports never caught up. A quiet shard never freed imported files.
- `replace-node` never ended while another replica's clock was off. Cancelling a drain returned its node to service during a replacement of that node.
- `rebalance` ignored the weight of imported slots, rejected moves that depend on each other, and was blocked by a full node. `failover` did not keep the other primaries of its target there.
- `verify` stopped replicas, delayed failovers, blocked syncs, and hung on a full or stalled disk. More than eight concurrent runs made each other fail.

**Damage**

- After a large collection was deleted, a restart or a full sync could leave a copy failing for ever. Such directories now open.
- A lost disk write could yield old data or an empty hash, in a read, a restart or `salvage`. New files have salted checksums, and a cold read verifies a chunk of up to 64 KiB.
- A restart closed a copy with a damaged index, directory, manifest, last log block or byte of a log header. New data files store each index and directory twice.
- Damage in log or imports that were kept or forwarded only for another copy closed intact copies. The log and the manifest were never scrubbed.
- A lack of descriptors, threads or kernel memory could mark copies as damaged, and several voters of a shard could give up unreadable copies at once.
- One block that no copy could read could discard all members of its collection. Those that other runs hold now stay readable by name.
- HLEN, SCARD and ZCARD failed on a lost small collection. The indexes of new data files store its count.
- A damaged value on the only working voter blocked syncs and `recover-shard`. A resumed or retried sync could install a damaged staged file.
- Data counted as lost although a closed or outdated copy had it, the copies of its block had different damage, or only a sorted set's ordering by score was damaged. A sole voter now waits up to `repair-delay` for the other copies before it marks members as lost.
- A migration made a loss permanent although an absent copy had the data. It now waits for that copy.

**Full disks and memory**

- Expiry changes, member removals, large transactions, imports, compactions, merges and restarts could use up the disk reserve. Deletions then failed, or writes did not resume.
- Removing members of large collections freed no space, and a demoted replica on a full disk stayed demoted after its shard had shrunk.
- On a full disk, a restart ended every lease.
- A primary without space for its log handed over to an equally full replica, and reads stopped.
- A migration or `restore` that did not fit a voter hung, or took its node far beyond `memory`. It is now refused before it is logged, and names that node.
- Replicas, concurrent ZADDs, running transactions, RESTORE, `cjson.decode` and reads of large fields took a node beyond `memory`. So did a migration or a checkpoint on a node of 64 MiB.
- Hundreds of concurrent large member writes or range removals, thousands of queued requests, `verify` and a `restore` of small keys took a node beyond `memory`. Such writes now wait for each other, and over 1,000 connections lower a small node's client memory.
- Queued or incomplete requests under 64 KiB, small unread replies and the unread replies of closing connections were outside the limit on client memory.
- Deleted keys with far deadlines kept their memory. A full node refused a large ZREMRANGEBY* although the remainder fitted.

**Backup, restore and cutover**

- `restore`, `salvage` and `recover-shard` failed with many small keys beside one large value.
- `restore` could import a slot twice, or after reporting it as not restored. It now lists an unknown outcome as such.
- `restore --slots` exited with 0 if a salvage had none of those slots.
- A restore into the backup's own cluster turned a lost key without a name into an absent one.
- After damage or an accepted data loss, `backup` replaced the backup that had the lost keys, and reported no loss. A repeated `backup` deleted directories that were not its own.
- A long `backup` or `restore` gave up at its second transient error. `backup` hung if its source's disk filled. A backup on a file system without direct I/O could not be restored, nor could one with a flipped bit in its manifest.
- `copy-keys` exited with 0 after missing a migrating slot, another database, or the field TTLs of a large hash. It erased large collections if the target was the source, and left part of one when it was interrupted.

**Disaster recovery**

- After `recover-shard`, a migration that had begun before it could erase later writes. The slots of an unfinished migration now wait for their target.
- `recover-shard --accept-data-loss` could take a worse copy than its dry run named, or delete the last instance of migrated slots. The dry run now names missed migrations and read errors.
- `recover-shard` failed on a long log, and with `--wait` when its seed died. It did not count a surviving node that was being replaced. A copy that was syncing meanwhile stayed stuck.
- The copies that `recover-shard` had abandoned could be erased by `remove-shard`, through a node of 0.2.0, or by a `recover-etcd` after a full disk had kept a node from saving etcd's records.
- `recover-etcd` lost writes without `--accept-data-loss`, accepted outdated exports, and reused epochs and the ids of shards and operations.
- A shard that was being created when etcd was lost never served after `recover-etcd`.
- After `recover-etcd`, slots could have no owner, or a former one whose writes were then lost. A stale copy could be elected or supply a backup, returning nodes stayed out, and a new shard had too few copies.
- `salvage` and `recover-shard` failed or recovered nothing after a RENAME in a damaged file, and replaced members that were marked as lost by invented ones.
- `salvage` dropped intact collections and paged strings if one input lacked a value segment and another a range run.
- Several wrong bytes in a range index closed the copy, and `salvage` lost the collections of its slot. The index is now rebuilt, if its blocks and collection ids are intact.
- `salvage` omitted the slots of an unfinished handoff. After a flipped bit in a footer or a directory, it revived or dropped keys. Its restore erased slots that had migrated since.

**etcd and the process**

- A node accepted an old etcd snapshot with a bumped revision, or a rollback that other nodes had detected. It could write to a foreign or restored etcd, and such an election stopped its shard.
- With etcd authentication, repeated logins delayed failovers, and idle nodes appended to the log of etcd 3.5. An expired certificate of etcd did not raise `etcd_unavailable`.
- A slow name server prevented failovers, blocked a node whose `bind` is a name, and delayed SIGQUIT. A node now uses the last known addresses.
- A mistyped configuration file, the task limit, and a blocked or closed standard error ended or stopped a node. A blocked log now raises `log_blocked`.
- Bursts of pipelines or TLS handshakes deposed a primary. Idle connections blocked probes, elections and the monitoring port.
- Clients or log segments could take all descriptors. A node now serves fewer clients if its limit on open files is low.
- The last characters of a wrapped password were a valid password.
- A copy could take the seed port of a stopped node.

## 0.3.0

### Fixed

- Damage in different records of two copies destroyed a shard. A damaged file is now rewritten from the other copies while the copy serves.
- A damaged, replaced, outdated or returning copy was deleted while it could be the last good instance, also in a zone outage.
- A copy with permanent I/O errors was reopened forever. A log segment was copied unverified after a failed sync.
- One machine's wrong clock expired keys, broke later TTLs and planned failovers, and spread through migrations and backups.
- Copies of a shard could share a host, whose loss then lost acknowledged writes.
- `recover-shard` could leave slots with two owners or none. A restored or foreign etcd could go unnoticed.
- KEYS, SCAN and RANDOMKEY listed expired keys. Scripts and transactions now keep the keys that were alive when they began.
- DUMP payloads were not Redis'. A script could get an error after an applied write of about 8,000 arguments.
- Lua's big numbers, verbatim strings and `bit.tohex`; WATCH of an absent key across FLUSHALL; `SCAN TYPE list`; CLIENT KILL filters; `watch` in CLIENT INFO.
- A saturated loop starved its checkpoints and stopped all writes for many seconds. Deep pipelines of cold reads stalled writes on a capped disk.
- KEYS, MATCH, WATCH and Lua's library functions could cause a failover or exceed `memory`.
- A stalled replica's lease could fill the disk. A primary with a full or failing disk now holds its writes and hands over within 2 s.
- An old shard accumulated small files until it ran out of descriptors. Large range merges now run in steps that survive a restart.
- A node that reached etcd but no peer was never repaired, and marked healthy nodes down. A second cluster on the same etcd ended the first.
- SIGHUP ended a node, and renewed certificates expired in memory.
- Client ports executed the body of an HTTP request. Comment lines were valid passwords, and a BOM or a trailing space became part of one.
- `status` and `/health` said healthy during write stalls, at the memory limit and under etcd alarms.
- After the loss of a machine at peak load, one node could inherit too many primaries and never recover. Elections and moves now follow measured load.
- A node without etcd reported an outdated topology. A rolling restart caused timeouts in GLIDE.
- A migration could lose its lease while the target staged a large import, or never catch up on a busy node.
- Verification and flushes used up a throttled disk's bandwidth quota. A running sync kept its low priority after its shard lost a voter.
- A watch event that etcd lost at a compaction could leave a node's view wrong. An etcd without its JSON gateway gets an error that says so.
- The systemd unit gave up after five quick failures. `redis-cli --stat` printed -9223372036854775808.
- An interrupted `pinkv verify` went on, and kept obsolete files.
- A repeated `init` printed a `--nodes` that it ignored. `backup` and `restore` ignored `PINKV_TLS_CA_FILE` for the peer ports.

### Added

- Conditions: each abnormal state has a line in `status` and the log, a metric and an alert.
- `verify` and the scrubber repair what they find. Data that no copy can read fails only the requests that need it.
- `pinkv salvage`. `recover-shard` uses retained and damaged copies, and takes `--from-node`.
- Secrets, certificates, `log-level`, `memory`, `lease-cap` and the transfer rates reload on SIGHUP, the first two also when their files change. Certificates warn before they expire.
- All CLIENT LIST and CLIENT KILL filters of Valkey 9.1, and RESTORE of every encoding of strings, hashes, sets and sorted sets that Redis 6 to 8 and Valkey write.
- `pinkv top`; metrics for latency, errors, cache hits, expiries and the last backup; a Grafana dashboard; two more alerts. See Monitoring.
- `INFO commandstats`, `errorstats` and `latencystats`, MEMORY USAGE, CLUSTER SLOT-STATS, and LATENCY HISTOGRAM and LATEST, for `redis-cli --memkeys` and redis_exporter.
- A runbook and `tools/copy-keys` for moving in from Redis and out again. Only `pinkv node` needs io_uring.
- Copies on other hosts serve cold reads when a disk is near its IOPS cap or stalls. A new or restarted copy warms its cache from the primary.
- ioredis, node-redis and GLIDE get past a frozen primary with their default settings, through a `MOVED` from other shards. 0.4.0 removes that redirect, because it reordered requests.
- `bench/fleet`, `bench/client-outages`, `bench/reconnect-storm`, `bench/overload`, `bench/scan` and `bench/command-stalls`. `bench/moving-shard` uses default settings, and also measures a migration.

### Faster

Performance has the figures.

- A busy loop runs its requests in ticks and stages, and hands its replies to other threads when it is saturated. Loops share threads as their load allows.
- The replica that a commit does not need gets the log in large batches. A node with several busy copies commits every 4 ms.
- Cache memory goes to the copies that serve requests, and values are kept by frequency.
- Syncs and migrations copy and checksum their bytes once. A replaced replica only stores the log, and the new copy takes newer files instead of replaying it.
- A copy opens sooner. Checkpoints and compactions do most of their work on worker threads.
- Large sorted sets need fewer disk reads and merge writes. ZRANDMEMBER, SINTERCARD with LIMIT and MATCH are faster.
- SCAN and KEYS read ahead in disk order, within 1/32 of `memory` per copy, and no longer evict cached values. A page can have far fewer keys than COUNT.
- ZUNIONSTORE and SUNIONSTORE write each member once, and SDIFF of many small sets no longer searches each of them per member.
- Topology and COMMAND replies are cached and have their own share of the loop, so a burst of reconnecting clients does not queue ahead of other requests.

## 0.2.0

### Fixed

- A slow write no longer delays the expiry of other keys. If one of its own keys expires, it starts again.
- Files whose sync had failed could count as durable, in a resumed download and in log recovery.
- A resumed download could write a wrong read back into its verified file.
- Leases could exceed their cap by spare log segments, by files whose slots had all migrated, and at the start of a full sync.
- A replica could serve a key after its deadline if it was the shard's only expiring key and its commit was delayed.
- Disk errors while a copy opened, followed by a power loss, could destroy its last log write.
- Leases could exceed their cap after a disk error during a checkpoint.
- A restarted copy no longer relies on an etcd read that may be stale.
- A copy no longer computes the digest of a `verify` that has ended.
- A sync leaves a source that has sent nothing once it is demoted, instead of after 10 s.
- `FLUSHALL` no longer gets `TRYAGAIN` during a planned failover.
- A shard stayed down if its only complete copy restarted while both others were syncing.
- A shard with thousands of slots merges small sections before their directories fill its memory.
- A planned handover could leave writes unanswered. It now waits until its successor is fast.
- Clients could be redirected in a loop if a migration's target failed over during the handoff.
- A replica serves reads of a migrated slot as soon as its primary does.
- Concurrent `remove-shard` and `rebalance` requests no longer hang. `rebalance` survives the death of a primary and leaves balanced shards alone.
- Deleting files no longer stalls a disk that is mounted with `discard`.
- `node --check` prints a fractional `commit-interval` without rounding it down.
- `verify` waits up to 5 s for a copy's full sync, and `restore` reads from a read-only mount.

### Added

- `SIGTERM` waits until clients, replica readers included, have left the node.
- `status` shows free disk space and the dead node for which a move waits. A migration's `source_node` names the exporter.
- A failed election names each copy that did not answer, and why, in the log and in `status`.
- Placement avoids low and full disks and spreads new primaries over zones. A replica on a full disk stops following.
- The settings `send-threads` and `wakeup-interval`.
- `pinkv-bench` has `--batch-interval`, `--loaded-servers` and `--replica-timeout`, and `bench/moving-shard` has `--peers`.

### Faster

- A node detects an IOPS cap and spaces its log writes, so such a disk no longer needs `group-commit = "fixed"`. The metric `log_write_limit` shows it.
- A migration copies from a replica, relays through a chain, compresses range runs on slow links, and reuses its files after a failover.
- A download uses four connections and no longer delays other traffic. A returning replica catches up at a paced rate.
- A restart reads only indexes, also in a shard with thousands of slots.
- Data larger than memory needs fewer disk reads, and file directories take a fifth of their former memory.
- Large collections are updated, ranked, sampled and intersected faster.
- APPEND and SETRANGE log only the changed pages of a string over 4 KiB, once every node is upgraded.
- Compaction prefers files that no lease pins, and leaves less garbage in small shards.
- Beyond 64 nodes, nodes share etcd watches.
