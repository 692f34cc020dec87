# Review of failover and starts without etcd

A reviewer (model) that wrote none of the code read the [election](failover-without-etcd.md), the
[start without etcd](bug-332-no-start-without-etcd.md), and the
[orderly stop and the lost disk](bug-138-two-restarted-copies.md), and aimed simulator scenarios at them.

## What broke

Each has a test that failed before its fix.

| Finding | Effect | Fix |
| --- | --- | --- |
| [Bug 369](bug-369-lost-winner-returns-with-a-later-epoch.md): a superseded winner returns | A lost write | The voter that skips it promises a much higher epoch |
| [Bug 370](bug-370-recovery-beside-a-start-without-etcd.md): a copy opens without etcd after `recover-shard` | Two primaries | The recovery fences it |
| A power loss between the logging of a promotion and its swap, after which the learner stays dead | Down for good. Every voter waited for the learner's promise. `--disk-lost`, which the error named, supersedes no learner, and the survey ignored the waiver of `recover-shard`. | The waiver ends the wait, and the error names that command |
| A candidate fails while the primary's epoch is from before the upgrade, as in every shard just after one | That copy stayed a learner until the next election, because only a stream with an election id was told of its promise | Every stream of a shard with a logged membership is told |
| etcd goes back to before a new copy registered, and the logs have its promotion | The shard waited, but no node reported the rollback. The election that looks for this evidence never started. `test_etcd_rollback.py` failed once in this way or a similar one. | The survey reports all evidence |
| A deposed primary has advanced a log lease that its successor never saw | The successor's lower address preceded its log and pinned nothing, so a healthy voter needed a full sync. This does not depend on the new election. | A lease is not lowered to before the log |

Found by reading, with a unit test only: a candidate could pass an announced recovery that only its
poll had shown it. Its late reservation would have failed for ever.

## What held

| Case | Check |
| --- | --- |
| Four copies, with a rolled-back disk, an isolated copy and a second isolation, at each of six steps of a replacement, and mostly without etcd | 288 runs under load, over every pair of copies and four seeds. The sweep is not kept. |
| Either primary of a migration fails at each of 13 steps, while etcd is down | `KeepsOneOwnerWhenEitherPrimaryFailsWithoutEtcd`, three seeds |
| Long failures of etcd after the fixes | Seeds 1,000,050,001 to 1,000,050,080 |
| One vote in an epoch, and a candidate that takes back its own | Read |
| A reserved and an unreserved election in one epoch, also while level 5 turns on | Read. A copy whose record lacks the node count reserves, and that swap fails. |
| Drained nodes that start from each other's old records | Read. Their copies are untrusted, and so elect only with etcd. |
| The late write of `DeleteShardIfEmpty` | Read. It needs its operation to be unchanged, and until that ends no primary of the shard starts an import. |

## The changed tests

| Change | Verdict |
| --- | --- |
| `RequireEtcdForElections`, other probes, the later cut of a link, the wait for held batches, the second log pattern, the wiped disk of the starting seed | As strict: only the setup differs |
| Two scenarios at level 4 | As strict for the rule that they test |
| `TwoQuickFailoversTruncateDivergentTails` at level 4 | It checked a WATCH across connections, which level 4 does not log. Simulated clients now change their connection after WATCH only at level 5. It no longer interrupts a reserved election at level 5. |
| A lone primary of three voters names a possible loss | Weaker by design, and the data check remains |
| Rollback seeds without zones, shared hosts and `remove-shard`; no empty disk beside two members; a wait after long pauses | Each excludes a wrong check or a documented limit, and only in the new seeds. No seed covers hosts or zones with a rolled-back etcd. |

## Not examined, or left

- Real processes, other than the existing tests of recovery and rollback. `recover-etcd` after unpublished epochs.
- With both replicas superseded, `recover-shard` says that the recorded primary loses nothing. Those
  two may have elected and committed without etcd. That takes two lost disks, so only the text was wrong.
  It now names that condition.
- The limit in bug 369.
