# The independent check of 0.5

A model that had written none of the code listed the promises anew, recorded what clients of real
processes saw during faults, and ran new simulator seeds. It fixed what it found, so those fixes are
not independent of it. Everything ran on one heavily loaded machine, with data on tmpfs.

## The promises, and what checked them

"History" is `make soak-history`: five nodes and three shards in network namespaces, with kills,
pauses, partitions, power losses of one or all nodes, old, empty and full disks, overloads, and an
absent or slow etcd. Migrations, failovers, replacements, backups, the archive and a standby run
throughout. [failure-scenarios.md](failure-scenarios.md) has the rules.

| Promise | Page | Checked by |
| --- | --- | --- |
| An acknowledged write survives one lost machine, and a power loss of all | guarantees | History, seeds |
| A refused write is never executed, and no write twice | guarantees, overload | History, seeds. Few recorded requests were refused for overload. |
| A pipeline keeps its order after a refusal | guarantees | Seeds and scenarios only |
| EXEC runs only if no watched key has changed; a transaction or script is whole | guarantees | History, seeds |
| Commands are linearizable on every copy; a replica shows a prefix | guarantees | History, seeds |
| An expired key stays expired, and expires on time | guarantees | History with true clocks; wrong clocks only in seeds |
| At most one shard answers for a slot; a migration loses nothing | guarantees | History, seeds |
| Leased data is never deleted; an incomplete copy serves nothing; the cap holds | guarantees | Seeds, `test_retention.py` |
| Damage is never served, and lost data is an error | damage | Seeds and scenarios only |
| One old or empty disk per shard loses nothing, also when it is restored twice | guarantees | History (once), Spin and scenarios (twice) |
| A shard serves and fails over without etcd | guarantees | History, seeds, `test_outages.py` |
| Writes wait for a second host or zone | guarantees | Seeds and scenarios only |
| Lists, streams with groups, bitmaps, HyperLogLogs and field deadlines survive failovers, syncs, migrations and backups | commands | History (`structure-content`) |
| A backup has every write that was acknowledged before it | backup | History, by restoring each one |
| A restore to a time has the writes until a second before, and none from a second after | archive | History, by restoring recent times |
| Failovers and moves leave no gap in the archive | archive | History |
| The feed has each slot's changes in order, at least once | changes | History (`feed-content`) |
| A forced promotion that reports so loses no write | standby | History, by reading the promoted standby |
| A rolling upgrade from 0.4 loses nothing | operations | `test_upgrade.py`, with the binary of 29e7a7d |
| A following standby shows a prefix of each slot | standby | **Not by this check** |
| An import applies each command once, and `finish` has all of them | cutover | **Not by this check** |
| After `export --finish`, the target has every key and deadline | changes | **Not by this check** |
| Messages arrive at most once, in order, and only after their commit | pub-sub | **Not by this check** |
| Blocking commands, client tracking, security, goodput and latency | others | **Not by this check** |

## Findings

| Bug | Effect | Found by |
| --- | --- | --- |
| [369](bug-369-lost-winner-returns-with-a-later-epoch.md), [373](bug-373-older-snapshot-erases-stop-claim.md) | A disk restored twice lost writes. That was a documented limit, and is now closed. | Reading, then Spin |
| [378](bug-378-migration-across-a-clock-step.md) | Keys expired early after a migration across a clock step | A scenario with another seed |
| [376](bug-376-closed-witness-has-no-successor.md), [380](bug-380-successor-waits-for-a-lost-primary.md) | A shard stayed unavailable | New seeds |
| [387](bug-387-empty-shard-removed-before-admission.md) | A `remove-shard` never ended | New seeds |
| [377](bug-377-probe-refused-by-a-full-port.md) | A full port refused probes again | An earlier reproduction |

No recorded history of real processes showed a loss or a wrong answer.

## Runs

The code was frozen at 05c08767. The last change to elections before it is in 8cca6493.

| Commit | New seeds | Histories: acknowledged writes | Upgrade from 29e7a7d |
| --- | --- | --- | --- |
| 57ff4f7b | 3,000 long: bug 376. At least 10,325 of a run that was then stopped: one failure with the signs of bug 387. | 7,833 | |
| d5b7b3bf | | 79,469, with etcd faults only | Passed |
| be6613d7 and one fix | 8,000: bugs 380 and 387 | 34,742 and 7,005 | |
| fd7ecb23 and one fix | | 9,825 | |
| e521ced9 | 2,500 | 141,897 | |
| 8cca6493 | | 49,723 | Passed |
| 05c08767 | 800 | 42,671 | |

That is about 24,600 of the 30,000 seeds that were planned, and only 800 ran on the frozen code. The
last three histories had 200 faults, 109 restores from the archive and 93 of backups. In them, a
slot took no write for 11 s at most, usually during a fault of several nodes. One gap of 10 s
lay in an orderly stop during an overload, at 8cca6493, and was not analysed.

The history check itself was wrong twice. It restored times before the workload's initialization,
and it took the documented error of a full disk for an unexpected one. That error now counts as a
refusal, which must have no effect, in runs with full disks.

- **Scenarios with six other seeds** found bug 378, a wrong source in a sync's status, and missing
  preconditions in several tests. Three failures of `OverloadTest` were fixed by others, one as [bug
  392](bug-392-immediate-retry-is-refused-again.md). With one seed, a `FollowingScenario` repeated
  no request and failed for that; at e521ced9 that seed passes, perhaps by chance.
- **Mutations.** Of 100 patches at 57ff4f7b, 95 were caught within 100 s each. Three needed longer,
  and `flush-keeps-earlier-flush` was caught only at a later commit, so its detection depends on the
  seeds. `ignore-later-membership` survived and got a scenario. Four new patches cover the fixes
  above. The others were not repeated after them.
- **Reproductions of earlier bugs,** at 57ff4f7b: 158 of 174 cases held. Of the other 16, nine held
  in a second run at d5b7b3bf or later, one of them only after the fix of bug 377. Five scripts are
  outdated (bugs 10, 37, 136 twice, and 137), and one needs etcd 3.5 (131). **Bug 55 is
  unverified:** its 1,024 shards did not become healthy within 90 s, twice, and the cause was not
  analysed.

## The stall with a slow etcd

An earlier history had a stall of 28 s. After all voters have restarted, none is trusted, and the
election takes 10 to 12 round trips to etcd in sequence:

| Delay of etcd | 0 | 0.15 s | 0.6 s | 1.5 s | 2.5 s |
| --- | --- | --- | --- | --- | --- |
| Until the first write | 0.2 s | 1.8 s | 6.3 s | 15.4 s | 29.6 s |

With two restarted voters it took 0.3 to 3.9 s, and with one 0.1 s. Nothing was changed.

## Reading

A second reading found no fault in the fixes of bugs 364 to 368, 371, 372 and 374, in
`WaitForHolders`, in the applier's stop, or in the repeated request for a slow vote (41586406). The
order of durability was read in the server side of imports, the log's annotations, and the changes
to moves and leases. The standby's loader and the import and export tools were not read. The rule of
bug 380 is reasoned, and not in the Spin model.
