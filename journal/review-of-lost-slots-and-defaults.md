# Review of lost slots, the salvage and the safer defaults

A model that wrote none of the fixes of bugs 137, 280, 315, 316 and 317 read them, and tried to break
them on real processes.

## Found

| Finding | Outcome |
| --- | --- |
| During an upgrade, one failover to a node of 0.4 made a missed slot read as absent | [Bug 339](bug-339-old-primary-adopts-missed-slots.md) |
| A salvage exited with 0 although the last log segment was missing | [Bug 340](bug-340-salvage-misses-lost-end-of-log.md) |
| SCAN missed one migration in 32,512 | The version is a [logged counter](key-scan.md) |
| `node --check` passed although etcd refused the node | It fails |
| 30 clients with five outdated passwords behind one address got right logins refused | A node remembers 64 wrong passwords. One that keeps guessing still delays its neighbours, which a limit per address cannot avoid. |

## Tried, and held

| Attempt | Result |
| --- | --- |
| 20 commands with keys, scripts, MULTI and the commands on all keys, on a primary and a replica of a lost slot | Each an error or a redirect. `INFO keyspace` counts only the keys that exist. |
| Reads and writes of a lost slot on every copy, through kills, pauses, a full restart, migrations, `remove-shard` and a rebalance; a part of it under 2,000 requests/s | Only errors. The load had no wrong answer and no lost write. |
| Backup, salvage and restore into another cluster; the `restore` of 0.4; `copy-keys` | The loss is kept, or the command fails |
| `accept-loss` at a random moment of a migration, 40 times, with a running counter | No gap in the counter, and no error after its first success |
| 150 salvages of one to three copies with up to 20 damaged or missing parts of data files each; 3,800 reads after each restore | Each answer was current or `ERR data loss`, and an error came only with exit code 1 |
| 58 backups killed while they linked or pruned generations | Every listed generation could be restored, and the one before a flush stayed |
| Four loops of `pinkv flush` beside one of `restore --replace`, 25 rounds each | No failure. A fenced change is resolved as not committed, and repeated. |
| Lexicographic ranges over ascending names with unequal scores, 4,800 requests | Equal to Valkey |
| DBSIZE, KEYS and FLUSHALL from redis-py, ioredis and phpredis; SCAN from redis-py; `redis-cli --cluster info` and `check`; `redis-benchmark --cluster`; all given only a seed port | They work. `--cluster call` prints the seed's refusal beside the replies of the shards, and `--scan` fails as it should. |

By reading only: `AlignPosition` skips nothing, because `KeyTable::Scan` visits keys in the order of their
first word and never splits a word. A later closed copy on a node that is down leaves no slot lost, but the
dry run names that node's writes as lost, and a later restore of its salvage replaces nothing by default.

## Judged, and left

- **A lexicographic range is linear with unequal scores,** even with LIMIT. Valkey leaves that case
  unspecified, and the logarithmic search is the one that selected wrong names in bug 145.
- **GLIDE gets `CLUSTERDOWN` for a changed cursor.** Either code is an error, so no scan ends silently.
- A removed cluster secret keeps its connections, and an accepted marker answers EXISTS: see [leads](leads.md).
- The case of bug 135 needs etcd 3.5, and was not run.

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_lost_slots.py`, for the script of bug 137 | As strict. The script demanded keys that no disk has. The test demands the error, and then the value after a restore. |
| `lost_handoff_test.cc`, `slow_recovery_test.cc` | As strict: each accepts the loss, and then checks what it did before. The former also demands the error. |
| `salvage_test.cc` | Stricter, except that one test had dropped its check of the read errors. It is back, with the two that the first pass now meets. |
| `test_salvage.py`, `test_salvage_rename.py` | Stricter: they check values and errors instead of an absence or a message |
| `test_backup_scope.py` | As strict. `--slots 0-16383` selects the old behaviour, and the new default is checked too. |
| The size bound in `test_backup.py` | It now covers the current backup only, and a count bounds the generations. That is the intended change. |
| `cluster_flush_test.cc`, for bugs 10 and 12 | As strict: the same step over twice the window. A new test shows that the window covers a whole flush. |
| `test_flush.py`, `FlushRestartsARunningCommand`, `KeylessReadsSeePipelinedWrites` | The same cases through `pinkv flush` |
| The rotation, bind, `init` and bad-password tests | As strict. The old connection still works until its password is removed. |
| `test_cutover.py` | `--merge` is needed where the target has other keys. `source_expiry` still meets its fault, and now fails the copy, which is right. |
| `server_requests.py` | Only the text after the colon of an unknown command's error is no longer compared with Valkey. `test_scripts.py` checks it. |

These tests failed when their fix was taken out: the lexicographic range, both login tests of
`AccessControlTest`, `REDIS_VERSION` (against 0.4), and `LostSlotScenario` with the mutation `adopt-slots-as-complete`.
