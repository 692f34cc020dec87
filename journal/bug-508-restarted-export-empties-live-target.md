# Bug 508: a restarted export empties a Redis that clients use without a finish

A remainder of bug 381, listed by a model's review. The cluster is lost, so the operator moves the
clients without `--finish`. A supervisor restarts `export --follow --replace`, which deletes their
keys. That journal entry said that nothing in Redis tells their writes from the export's.

| Option | Verdict |
| --- | --- |
| Refuse every restart | Safe, but each crash of the export needs an operator |
| Restart only while the archive advances | The lost cluster may return |
| Compare the target with the archive | Needs each slot's state at its own position, and a read of every key |
| `rdb_changes_since_last_save`, or the replication offset | A save resets the first, and the second needs a replica |
| Count its own commands, and compare with `INFO commandstats` | A crash leaves the number of executed commands unknown |
| **Let the server count both** | Chosen |

Each script calls SUBSTR, a deprecated alias that no library uses, once for each write. Scripts are
atomic, so a server's write calls less its SUBSTR calls change only when someone else writes,
wherever the export is killed. The state key has that difference for each primary's `run_id`. A
restart is allowed only if all are unchanged. Whatever is unknown refuses: a restart or a failover
of the target, a slot move, `CONFIG RESETSTAT`, hidden statistics, or a state of version 0.5.

Cost: one more call per write in the target. Loading 200,000 small keys took 1.14 to 1.43 s of its
CPU time instead of 0.97 to 1.16 s, in one run each on Redis 6.2, 7.4 and 8.8 and Valkey 9.1, on a
busy machine. The unknown cases need a FLUSHDB by the operator. An export without `--follow` still
replaces whatever it is told to. A running export does not look for other writes.

Test: `test_restart_after_the_loss_of_the_cluster_keeps_the_clients_writes`. An older test required
the deletion of a client's key in this state, and now requires the refusal.
