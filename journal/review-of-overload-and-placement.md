# Review of admission control, placement, compaction and the read thread

A model that wrote none of this code read it, and ran checked clients against real processes on a
busy machine. It found [bug 374](bug-374-pause-ends-refused-pipeline.md), and no loss.

## Runs

| Run | Result |
| --- | --- |
| 16 clients send RPUSH, MULTI blocks and scripts in pipelines of 20 or 3,000, or 15 ms apart. A script holds a key of their slot, behind which 300 INCRs queue. 50 s. | 248,000 executed and 264,000 refused. None executed after a refusal of its pipeline. Every list held exactly its acknowledged elements in order, and the counter was exact. |
| The same while the primary is stopped for 280 ms at random times: once before the fix and three times after | The same. One run flagged a request directly after `ERR Script killed`, which the checker took for a refusal; the two later runs exempt that error. |
| 16 clients GET, SET and DEL 6,400 keys of 6 KB for 80 s, with segments of 1 MiB. Accepted meanwhile: 19 resizes to 1 to 6 shards, 28 removals (two or all shards at once), 18 cancellations and 3 rebalances. Then every node is killed and restarted. | No wrong answer in 139,000 rounds, no key lost or returned after the restart, and no operation left unfinished. |

## Reading

| Question | Answer |
| --- | --- |
| Can `FindOldestGarbageSequence` miss a dead record? | No. A worker's candidates are in slot order. `next_slot` caches only a file's immutable section list, whose end has slot `kSlotCount`; garbage and dropped slots are read each time. One compaction runs at a time and only it closes listed segments. Flushes and imports list newer sequence numbers. |
| Can the read thread use a freed buffer or descriptor? | No. The operation owns both, and is never cancelled. A loop that moves releases its prepared reads first, and the completion of its poll is forwarded. A shutdown waits for the tracked reads. |
| Can a refused request execute? | No. Each refusal precedes the commit. A woken BLPOP that is refused wakes the next waiter. A revoked script fails at the size check of its commit. |
| Can a shard be deleted with slots or an import? | No. Its primary deletes it, after a check of its own ownership log, in the task that also starts imports. A cancellation fails the transaction's comparison. |
| A planner of 0.4? | `resize` is refused, and no saturation is reported, below format level 5. Not run. |
| Can the learner's reservation keep its stream paused? | It shrinks to 0 as the log becomes durable, at each poll. Not run. |

## Left as it is

- `max_copy_count` uses the mean size of a node's own copies. A node whose one copy takes over half
  of its index memory takes no repair, even of a small shard. If all nodes are like that, the shard
  keeps two copies until `replace-node` or a new node. A repair also prefers a shared host to such a
  node, which docs/guarantees.md now says.
- A turn polls at most 4,096 sockets, yet counts as an empty poll of the others. Their silence is
  overstated by the turns that they wait, which matters only if those take 250 ms.

## Changed tests

| Test | Verdict |
| --- | --- |
| `operation_checks.cc` | As strict: the goal is checked on the final plan, and no longer latched. It cannot notice a plan that drops needed moves, except through the goal of a resize or removal. |
| `RepairWaitsForABusyNode...` | It asserts the intended new behavior, and still the limit of two repairs per node. |
| `RebalanceSamplesTheSuccessor...` | As strict: the request still starts with the paused node as the primary. |
| `ThousandsOfConnections...` | Slightly weaker. It checks the exact limit for 2,500 connections, but the floor at 7,500 only on the function, because the node now refuses that many. |
| `QueueDelayEstimatorTest` | Weaker: the lower quartile replaces the mean, so `ABusyLoopIsNoQueue` would pass on unfiltered samples. `LinkControllerTest.BusyLoopDoesNotLowerTheRate` checks the property with the old limit. |
| `CongestedDirectionDoesNotSlowTheOther` | Deleted, and `LinkControllerTest` has no case with two directions. |
| `OverloadTest`, which is new | Its safety checks are exact: order, refusals and the counter. Its goodput check is loose: it ignores the first 5 s of a surge, lets a fifth of pipelined reads be late, and requires one disk's rate where three disks serve. It does not show the target of 90%. |
| The reproduction of bug 336 | Its trigger is gone: the ZREMRANGEBYRANK now takes 8 ms, so the writes execute while their clients are connected. The replacement holds the key with a script and has the same limits; 0 of 12,000 writes executed. It is weaker in one point: its check of the connections ran at 5.5 s, when the script had reached its time limit. `WritesThatWaitForALockAreDroppedWithTheirConnection` checks the drop while the key is held. |

## Not examined

The read thread on real processes, refusals caused by the disk or the CPU, the lock timeout of 8 s,
TLS, hot-shard relief, and node failures during a resize.
