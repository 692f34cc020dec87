# Review of stored votes, claims of a stop and shorter migration runs

A model that wrote none of it read the fixes of bugs 369, 373, 376, 377, 378 and 380, and the changes
in [the pacing of moves](move-pacing.md). It found no loss and no wrong answer. No release has any of
the three faults below.

## What broke

| Fault | Cause | Fix and test |
| --- | --- | --- |
| Bug 388: with the primary dead and a voter's disk very slow, no election ever succeeded | A vote that took over 2 s ended the election, and the next one asked for a new epoch | A candidate whose own vote is stored asks again for the same epoch, for up to 10 s. It also asks the silent members again, so it notices one that returns. `FailoverWaitsForAVoteThatTakesLongerThanARequest` |
| Bug 389: 10 s after a start without etcd, 30 of a node's 48 copies still waited | Each copy sends the claim, and each claim read the file and synced its directory under one mutex. With 30 ms per disk operation most timed out, stayed queued, and were sent again. | The receiver remembers the durable claims. `NodeWithManyCopiesStartsWithoutEtcdBesideSlowDisks` |
| A checkpoint still listed a file twice after a shortened run. The values were right. | A staged file that has all sections of the source's also has its checksum, and such a match ignored the omitted slots. The first test moved half of the slots of every file. | A migration always checks them. `NoStagedFileWithAllSectionsServesTwoRunsOfAMigration` |

The first fix of bug 388 kept asking after a refusal. A primary that restarted beside a hung replica
had adopted the epoch, could vote only in the next one, and so waited 10 s.
`ShardServesWithItsOtherTwoVoters` found that, and a refusal now ends the repetition.

The time from a primary's power loss until its successor serves, in the simulator, where opening the
vote file takes as long as writing it:

| Each operation on one replica's disk | Before the fix | After it |
| --- | --- | --- |
| 0.05 to 0.4 ms | 0.58 s | The same |
| 5 ms, 50 ms | 0.60 s, 0.73 s | The same |
| 200 ms, 900 ms | 1.2 s, 3.3 s | The same |
| 1.1 s | None in 60 s | 5.0 to 7.2 s |
| 2.5 s | None in 60 s | 11 to 16 s |
| 1.1 s on both replicas' disks | None in 60 s | The same |

After a stall of 1 to 10 s, the successor serves within 5 ms of its end. A full disk and one without
inodes delay no failover.

## What remains

A crashed copy that starts without etcd waits if another member's node cannot store the claim, as
with a hung disk or no free inodes. Before the claims it needed only that member's memory. The starting
disk cannot know whether there is a stop to claim, so it cannot skip that node. Overwriting a
preallocated file would help with a full disk, but the claims have no bound. The manual now says so.

## What held

- The rolling upgrade from 0.4 and the way back, on real processes. No candidate asks for a stored vote
  before level 5, and 0.4 ignores the vote files.
- Only read: the file registry, the retained copies and the deletion of a copy ignore or remove those
  files; the epoch gap of `recover-etcd` exceeds every stored vote; a claim's revision can only be too
  high, which distrusts a stop; a successor that has its predecessor's log is sealed and reports its
  pending membership; a halved run takes a prefix of the remaining slots, so none is skipped.

Not examined: the Spin model, and the controllers' gains.

## Changed tests

| Change | Verdict |
| --- | --- |
| `UnconfirmedReadIsRefused...` has no fragments, `TwoQuickFailovers...` waits for held batches, `RequestDryRun` asks a running node, `EachTransactionCommitsOnce...` waits 1 s, `WritesWaitForTheRevocation...` starts with larger disks | Preconditions. Every assertion is unchanged. |
| `FullSeedPort...` requests a probe | Stricter |
| `EachTransactionCommitsOnce...` no longer requires a repeated transaction | As strict: `TransactionWhoseReplyIsLostCommitsOnce` forces exactly one, and checks the value |
| `SharesRateByPriorityWithoutStarvation` has no move | Weaker: nothing checked that maintenance gets its share beside a move. `LocalWorkSharesWhatAMoveLeavesWithoutStarvation` does again. |
