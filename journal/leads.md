# Leads

A lead is a suspected bug that nobody had reproduced. Models collected these by reading release 0.3.0 and its journal, except the last two of the first table,
which concern later code. "By reading" means that nothing was run. A number is a `bug-NNN` file in this directory.

## Loss or wrong answer

| Lead | Verdict |
| --- | --- |
| A migration's source reads log, is truncated meanwhile, and sends the discarded batches as committed | Refuted by reading. `RecordLog::ReadBatches` repeats a read that a truncation overlaps, and nothing suspends between its return and the read of the applied address. Batches come from a peer only below that address. |
| `recover-shard` accepts a loss from an older copy than its dry run named | Bug 149, fixed |
| `recover-shard` runs while the other two copies are cut off, but still serve clients | **Happens, against step 1 of the runbook**, which requires stopped nodes. In one run on real processes, the old primary served an old value and acknowledged writes for the 30 s that the partition then lasted. Both old copies were retained afterwards. Not changed: the pair sees only an outage of etcd and one replica, through which it must serve. |
| After `recover-etcd`, a shard serves slots that had migrated away | Bug 152, fixed |
| After `recover-etcd`, an old `--wait` sees a new operation with its id | Bug 159, fixed |
| After `recover-etcd`, a new shard gets the id of an existing one | Bug 248, fixed |
| An import commits shortly after its `restore` was killed | Narrowed by the fix of bug 19. Only a commit message that was already sent can still take effect, like any write whose client dies. |
| A node takes the report of another cluster's node | Fixed with bug 130 |
| A node of 0.2.0 erases the record of a recovery | Bug 154, fixed |
| A backup with lost keys reports success and replaces a good one | Bug 153, fixed |
| `verify` skips the intact members of a partly lost collection | True, but no wrong answer, by reading. Each skipped collection counts as lost, so the command prints `DATA LOSS` and fails. |
| A salvage writes unreadable files, as `restore` did | Fixed with bug 2 |
| A salvage revives deleted keys, or drops members, if an index is damaged | Bug 155, fixed; [salted files](salted-files.md) also have each index twice. Without any intact instance it still happens, and the salvage reports the loss. |
| After `accept-loss`, the marker of a key whose last version is unknown answers EXISTS and TYPE from its last known one, and has no TTL | [Bug 362](bug-362-uncertain-key-answers-from-its-index.md), fixed |
| During an upgrade, a node of 0.4 that was down returns and becomes the primary of a shard that has missed a migration | True, and fixed. See [bug 339](bug-339-old-primary-adopts-missed-slots.md). |
| A salvage keeps the whole log in memory | True by reading, but no loss: it changes no input. Its peak memory was not measured. |
| `copy-keys` ignores the other databases of its source | Bugs 144 and 175, fixed |
| A machine with a wrong clock votes both as a node and as etcd | Bug 199, open if etcd has another address than the node |
| With two hosts, one wrong clock moves the time | Bugs 14 and 202, fixed |
| A primary of 0.2.0 follows its own clock | True of that released program, until it is upgraded. See [clock jumps](clock-jumps.md). |
| A failure to listen, or a lack of descriptors, marks a copy as damaged | Bug 160, fixed |
| A write of a killed process lands in a log segment that its successor has reused | Refuted: 0.3.0 already prevents it. A pending write keeps its file's lock, and a starting node waits for every such lock (`test_restart_waits_for_the_writes_of_a_killed_process`). |
| A process resumes from a memory snapshot, or two disks are rolled back | Can lose writes, outside the assumptions. [Neither can be detected](described-losses.md#remaining-and-why). Not run. |
| A directory's failed `fsync` is repeated, and succeeds without storing the entry | Refuted for ext4, in two runs without pinkv on a loop device whose backing file system filled up and was freed again. Both repetitions failed too, and the file system became read-only. On XFS that fault failed no `fsync`, so XFS is untested. A false success counts as a rolled-back disk, of which a shard tolerates one. |
| An etcd watch omits a deletion in the newest revision if that is compacted | Affects no key, by reading; not forced. It needs a put in the same transaction, and of the deletions only a shard's removal has one. That shard has no slots, and its old claims have lower generations. The node may list it until its watch restarts. |
| The wrong answers of two fleet runs came from the server, not from a second load | Undecidable: the VM runs cannot be repeated. In the [one that is recorded](peer-reads.md), the second load had rewritten about 480,000 sessions. No run refutes the lead. |
| redis-py and ioredis repeat a write after a closed connection | True, and the clients' choice: RESP has no request ids. The fix of bug 5 redirects a discarded write instead of closing. [The manual](../docs/clients.md) has the settings. |
| Primaries share a configuration epoch, EXEC with arguments leaves its block open, and a negative LIMIT offset selects nothing | [Documented differences](../docs/commands.md) from Valkey. Bug 268 concerns the epoch. |
| A range by name over unequal scores gives other members than Valkey | Bug 145, fixed for members outside the range. Valkey leaves the rest unspecified. |
| A shard is added during a clock jump | Bug 265, fixed |
| A full disk keeps a node's saved records, and so its export, outdated | Bug 266, fixed. Outdated primaries and voters alone lost nothing in three runs with all disks full, because the first election waits for every exported copy. |
| `recover-shard` does not wait if only the primary is silent. A reachable voter that is cut off from etcd, and regains its link to that primary afterwards, could serve with it while another copy is the survivor. | [Bug 349](bug-349-unaware-voter-rejoins-old-primary.md), fixed |
| A dry run of `recover-shard` from an earlier partition in the same epoch accepts a later loss, if another copy with a longer log is chosen | True. The log must now end exactly where the dry run said. A time limit was the other option, but it needs a clock and still accepts a loss that nobody read. A better copy that appears between the two runs costs one more dry run. |

## Crash, hang or stall

| Lead | Verdict |
| --- | --- |
| A migration on disks with an IOPS cap, and a replacement among 45 throttled nodes, never finish | [Not reproduced](planned-moves.md#moves-that-never-finished) with network delay either. Bug 140 covers transfers that writes outrun. |
| Writes wait for seconds during a migration or a sync, beside a paused replica, on a saturated link or at peak load | Not examined |
| An import of 24 or more runs stops writes until a merge ends | Possible by reading, not reproduced. Imported runs join the target's idle ones, so it takes about 24 runs on one side or in merges. Merges aim at 4 to 7, and the source's own writes stop at 24. |
| A write waits seconds during a planned sync at 85% of the link | [Seen once](review-of-the-sync-by-slot-range.md#the-original-cases), on an overloaded machine. It needs runs on an idle one. |
| A migration never reaches its hold under large ZRANGESTOREs | Bug 290, fixed |
| Uneven slots make one run of a migration far larger than 4 GiB | True, and fixed. The plan divided the shard's size by its slot count, so with a mean of 16 MiB a run took 256 slots, also if 100 of them had 1 GiB each. It now adds up the slots' own sizes (`LimitRunBytesTest`; not run with that much data). One slot is still indivisible. |
| `migrate` fails with thousands of separate slots | Bugs 220 and 244 |
| A huge transaction, or several very large values, cause a failover | A tester (model) did not reproduce it in 42 rounds on disk. One run on tmpfs had three elections, which were not examined. Bugs 76 to 78 are related. |
| Three simulator seeds once failed, and two voters once needed 15 s to elect | The seeds [did not fail on twelve commits](simulator.md). The election was not examined. |
| A replica that defers its log is slow to take over; a sync waits long for a dead source | The first is refuted in one run: with 35 MB deferred on the replaced replica, the other one took over from a killed primary, and writes paused for 0.08 s. The second was [bug 324](bug-324-sync-waits-for-a-dead-source.md); such a sync now waited 3 s. |
| A move waits for a dead node until `repair-delay` | Only a copy's move to a node that dies, as designed: a drain ended after 57 s with a delay of 40 s, and `status` named the node and the remedies meanwhile. A migration of 10 s took 11 s with a target's replica killed, 16 s with it paused, 17 s with the exporter killed, and 46 s with it paused. One run each, with a delay of 10 min. |
| A copy that breaks an invariant on each opening reopens for ever | True; bug 1 was one trigger. The shard then kept two voters for good. Fixed: after nine failures a demoted copy is closed as damaged and synced again, once per process. A voter is not, because a bug may stop all three (`CopyThatBreaksAnInvariantAtEachOpeningIsRebuiltOnceDemoted`). |
| A link that drops only large packets is never repaired | True, and fixed. With packets above 1,400 bytes dropped on one node's link, a replica stayed a learner, and a primary took no write of 4 KB while `status` was healthy, for the 45 s of the run. Probes now exchange 10 KiB. With a `repair-delay` of 10 s, both nodes were replaced within 28 s. So such a primary still keeps its role until it is lost. The first attempt failed every probe, because a node was not permitted to send PING. |
| The marks for full disks do not change without etcd | True, in one run each. A replica that fills up delays nothing. A primary that fills up refuses growth until etcd returns, because it cannot hand over. So does a shard whose two replicas were marked before the outage and have space again. Writes resumed about a second after etcd's return. Not changed: the second case needs a flag in the log stream. |
| Section directories use up the memory for indexes | About 3% of it in two runs of a tester (model) |
| EXPIRE with far deadlines exceeds `memory`; keys in SCAN order overfill one partition of the key table | The first is true, and fixed: `EXPIRE key 9999999999` on 780,000 keys took a full node of 64 MiB to 157 MiB, because a deadline after 2109 needs the side map. That now counts as growth (`test_full_index_memory_refuses_only_growth`). The second is harmless in one run: 2 million keys of one slot took 4.3 s of CPU time in either order, and the slowest MSET 52 ms against 44. |
| Default redis-py and GLIDE wait for a frozen primary | True since the fixes of bugs 6 and 7, for other clients too. [The manual](../docs/clients.md) has the timeouts. |
| A very large rebalance exceeds etcd's request size or quota | Refuted at the intended size, by extrapolation from one run. A plan of 72 moves had 6 KB, and running it added 1 MB to etcd. Moving all 720 copies of 240 shards would take 60 KB of the 1.5 MiB, and at most 100 MB of the 2 GiB. |
| One stale read of etcd fences a node until it restarts; etcd 3.6 may not work | The first is true, and fixed: a listing that is older than the node's records is now repeated behind a transaction before it counts as a rollback (`StaleListingIsNoRollback`). etcd 3.6 was not run, because neither Debian nor conda-forge has it. |
| Counting the members of a lost small collection fails | Bug 148 |
| A failed backup or a killed restore leaves files | True for a restore's scratch directory, after SIGINT and SIGKILL; not fixed. The nodes deleted their staged files within 20 s. A backup keeps its files to resume, and two killed runs left nothing extra after a complete one. |
| `::0` is not recognized as a wildcard address | Bug 274, fixed |

## Later leads

Independent testers (models) reported these on code between 0.3.0 and 0.4.0. None showed a loss.

| Lead | Verdict |
| --- | --- |
| In one pipeline a read got `MOVED`, and the next request of its slot, an HGETDEL of absent fields, got its result | Seen once at da44470, after connection resets. Nothing was written, and the record had no wrong reply. By reading, a held read is refused alone if its confirmation fails, while a later request that changed nothing may already be confirmed. Not reproduced or changed. |
| A failed `failover` can still take effect | Not changed. By reading, a primary can act on the request until it sees its removal, and a primary may move at any time anyway. |
| A source's clocks step back during a migration | The comparison of bug 292 is symmetric. Not run. |
| A voter that an import has skipped fetches it later, without the checks of memory and disk space | By reading; a logged import is never refused. Not run. |
| With 64 MiB nodes, two of four migrations were still refused for memory after 60 s | One run. The source may keep its index memory. Not examined. |
| A replica of 0.3.0 that cannot connect to its primary loses its vote in an import, although the other voter has the files | One run. Not examined. |
| FLUSHALL or a backup on shards with thousands of separate slots coincided with one failover each | On an overloaded machine, without a control. Not examined. |
| When all nodes run out of inodes, the primary changes up to six times | Reads continued. Not examined. |
| ioredis with `scaleReads: "slave"` exhausted its redirects four times, and its auto-pipelining failed seven calls, during moves | One run each. Not examined. |
| GLIDE fails requests for up to 1.4 s if a new primary gets a port that was just closed | Seen three times before the fix of bug 296. Not run since. |
| One redis-py 7 client that threads shared reordered a pipeline twice during moves | It did not recur with one client per thread. Not examined further. |
| `verify` skips the blocks of a collection that already has a loss | By reading. Only the scrubber or a read finds further damage there. |
| After `recover-shard`, a backup through a seed without etcd fails after 60 s | Seen by a tester. That seed reports its outdated layout. Not changed. |
| `pinkv local add-node` fails if a copy has taken the next block's seed port | Seen after `remove-shard` and `add-shard` within 2 s, also before the fix of bug 296. Not changed. |
| A second `restore` from the same directory fails while the first runs | It locks the directory. Not changed. |

## Archive

From a review by a model. See `review-of-archive.md`.

| Lead | Verdict |
| --- | --- |
| After all disks and etcd are rolled back, the archive stalls for good with `log address N is not a batch boundary` | Shown on real processes. It raises `archive_lagging`, and the checksum chain keeps the histories apart. The manual says to use a new URL. The error could name that cause. |
| A clone of a cluster continues the original's archive if its epoch is later | True: [bug 363](bug-363-clone-continues-archive.md) |
| `archive status` and `archive_restorable` do not notice an object that someone has deleted from the middle of a log, or a damaged file | By design: only `--verify-only` reads them. Retention could compare each new directory's listing with its numbers. |
| A shard is removed while all clocks are far ahead. Its last span keeps the future time, so `restore --slots` of only its slots defaults to that old state, and retention keeps the objects since then. | By reading. Not reproduced. |
| `remove-shard` waits for the archive only if the *primary* still has the unarchived log | By reading. The result is a gap until the target's next snapshot. |
| A snapshot leases a whole checkpoint, so a small `lease-cap` may revoke it again and again | Not examined. It would raise `archive_failing`. |

## Hosts and zones

| Lead | Verdict |
| --- | --- |
| In a cluster of containers on one machine, one that stays down across a reboot keeps the old boot id and counts as another host. So does one whose ids version 0.4 dropped while it was down. | Shown for the reboot. The seal rule waits for that node too. By reading, no repair then replaces it, because that would leave one host; `drain-node` does. A record of the previous boot id cannot tell a reboot from a move to another machine. Not changed. |
| A copy that only its primary cannot reach is repaired into a used zone, and separated back, once per `repair-delay` | By reading; see [bug 314](bug-314-two-copies-in-one-zone.md). It costs transfers, and no availability. Not changed. |

## Security

| Lead | Verdict |
| --- | --- |
| Field names with colliding hashes make one scan page very large | Not examined |
| A peer port or etcd reveals enough to guess the cluster secret offline | Not examined |
| An empty node takes the name of a paused one, which then exits | Shown twice by a tester (model), without a loss. The manual allows it. Not changed. |
| Slow readers hold all client memory | Partly covered by bugs 71, 173 and 243. Very large unread replies [still can](../docs/commands.md). |
| Idle MULTI blocks hold all client memory | Not examined |
| Failed logins are neither logged nor limited | Bug 317, fixed |
| A connection that proved a removed cluster secret stays open | True and [documented](../docs/security.md); the runbook restarts the nodes after a leak. A peer connection could keep its proof and verify it again after a reload. Not built: every log stream of a node would close at once in each routine rotation, and a leaked TLS key would still need the restart. |

## Documents

| Lead | Verdict |
| --- | --- |
| The user `node` can run FLUSHALL | Fixed |
| The documents contradict each other, or promise too little | Contradictions were resolved in commit 942de74. Not examined one by one. |
| Small differences from Valkey are unlisted: error texts, field order after RESTORE, Lua details and the fields of CLIENT LIST | Not examined |

## Open leads in 0.5 and 0.6

Independent testers (models) reported these at 292c9e82 or 758ae164, except the first, which remains of [bug 420](bug-420-backup-of-garbage-displaces-the-good-one.md). Those from 292c9e82 were not
checked again after the fixes.

### Backups, standbys and cutovers

| Lead | Evidence |
| --- | --- |
| A backup from before a mass deletion is pruned once the data has regrown to half of it | The documented rule. It cannot tell new data from a restore. |
| A backup to a URL during which a shard is recovered counts as later than the loss, and is pruned | By reading |
| An announcement of deletions refuses restores of intact backups if the store fails every DELETE, or for days if its pass was interrupted while the clocks were ahead | By reading, before the last correction of [bug 433](bug-433-retention-deletes-under-a-restore.md) |
| A store without a free block is not pruned after a lower `--log-retention` | Seen in both versions |
| `flush` and `restore` cannot resolve a change on a shard that was removed meanwhile | By reading |
| `recover-shard` on a promoted cluster, from a copy older than the promotion, makes that shard follow the old archive again | By reading |
| A retirement within milliseconds of `standby start --replace` leaves two sessions, and no command ends the lower one | By reading |
| With the source gone, `AbandonOldestTracks` may keep blaming a shard whose log merely ends first, so `promote --wait` never ends | By reading |
| A standby that starts while its source imports has lost slots, although `archive start --wait` and `standby start --wait` succeed | Seen. They answered `ERR data loss` until a retry of the load, over 10 s later. |
| If the source is lost before a migration's handoff is archived, an export has fewer writes than a standby | The export warns |
| An export to Redis 7.4 or 8 stops at a field deadline that is too large for Redis. Redis 8 lowers a group's `entries-read`. | Seen |
| If an export's target primary is silent for 2 s, `CheckEvictions` reads its replica, and an old `evicted_keys` loads everything again | By reading |
| With `--match`, a large key that is renamed into the pattern gives a `rename` line without its members. The feed's `reset` line has no id. | By reading |
| An import with `--scan` may keep a part of a key that the source evicts. Its check for geospatial data runs only at the start. | By reading |

### Cluster

| Lead | Evidence |
| --- | --- |
| A reset of the only connection to another zone lets writes commit within one zone at once (`IsVoterKeepingUp`) | By reading |
| An old process that still waits to start can outrank its successor, which then exits | 1 of 30 histories, without a loss |
| On two hosts, a second wipe of the remote node, just after its new copy became a voter, makes the shard wait for a declaration | 1 run; 0.5 passed 1. Two losses are outside the assumptions. |
| `FetchLog` can wait in `WriteThrottle::Admit` on a candidate with a stuck applier, which vetoes the others | By reading |
| Only the disk limits a voter's unapplied log, and a failed replica is not demoted while that voter is `kBehind` | By reading |
| Writes paused for 3 to 8.5 s in most runs with link delays of 20 to 600 ms, and once for 3.2 s without them | The causes were not separated |
| Continuous long commands keep `status` unhealthy with `writes_stalled` | Seen |
| A write that is too large for the disks ends in a handover and `MOVED`, so a client repeats it on each copy | Seen once |

### Clients and commands

| Lead | Evidence |
| --- | --- |
| A Lua fiber that resumes on another thread installs a dead signal handler | Real by reading. 1,057 long scripts caused no crash, but no move of a loop was confirmed. |
| A client that calls `shutdown` before it closes with an unread null reply may end its watch | No stock client is known to repeat that block |
| phpredis' block on two shards commits the first part before it throws for the second; on 0.5 neither ran | A trace shows the first EXEC succeed |
| redis-py with replica reads raises `IndexError` after moves | 4.3 in both versions, and 7.4 twice in one run |

### Not tried

- A missing sync of a directory during a full sync, which an ext4 shutdown cannot show.
- `recover-shard` after orderly stops, and an orderly stop beside a member with a full disk.
- Bug 550 with three copies and one old disk, or with a replacement that is still syncing.
- Sentinel, and an import or a feed over S3 or TLS.
