# Bug 18: `restore` imported committed slots again

Found by an independent tester (model), operator's tools. Fixed.

**How it showed.** The command stalled for 10 s while its import committed. It imported the slots again, erased an acknowledged write, and
exited 0. Without `--replace`, a failover made it report its own keys as existing ones, and their slots as not restored.

**Cause.** `ProcessSlotsByOwner` retries every transient error, including those that follow the append.

**Fix.** The protocol of [bug 10](bug-010-seed-flush-runs-again.md). After `CommitChange`, no error counts as a failure. The command asks the shard
that prepared the import, even if the slots have migrated since, and retries only if it is not committed. Without an answer for a minute it
stops, and lists those slots under "Unknown outcome".

**Rejected.**

- Repeating the request with the same id: after a migration the retry reaches a shard that never saw the id.
- Stopping with "unknown" after every lost reply: safe, but the operator can rarely find out afterwards, and the shard can.

**The other retries.**

| Request | Finding |
| --- | --- |
| Removing the scratch directory after a committed run | A transient error code would have repeated the import. It now ends the restore. |
| etcd transactions | `EtcdClient::Commit` sends once. Creating, updating and cancelling an operation repeat only after a failed comparison. |
| `migrate`, `failover`, `add-shard`, `recover-shard` and the like | The command sends them once. |
| A migration's handoff | Already fenced: `DecisionRequest` revokes the stream and returns the committed decision. |
| Lease updates, `verify`, `record-backup`, queries | Repeating them changes no key. |

**Test.** `RestoreScenario` begins each fault at every 200 us from the download to the reply: a lost reply, a lost reply with a migration,
and a failover.

**Cost.** A restore needs version 0.4 in the command and on every node. Each run takes one more round trip and one more confirmation of the epoch.
