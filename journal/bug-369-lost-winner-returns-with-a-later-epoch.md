# Bug 369: a winner that was declared lost returned, and truncated later writes

Found by a reviewer (model), in the simulator. Fixed. No release had it.

**How it showed.** Take a primary P of epoch 1, and replicas A and B.

1. A wins the unreserved epoch 2 with B's vote, and logs its epoch record. Before B has that, A loses
   power and B crashes.
2. The operator declares A's disk lost. B then restores its promise without A, and gets epoch 1.
3. P and B commit W in epoch 1.
4. A returns after all, and becomes the witness. Its log ends in epoch 2, so the next election
   prefers it to those with W.

A running copy refuses to truncate what it has committed, so the elections failed for 8 s. After a
restart it knows only its checkpoint, and W was lost. A voter that its node supersedes after I/O
errors, and that later reopens, has the same history without an operator.

**Cause.** The survey skipped a superseded voter, and still claimed to cover every forgotten promise.
That holds only if the voter's log never returns, as in the model.

**Fix.** A copy that skips a voter promises the epoch that `recover-shard` would choose, 100,000 above
etcd's reservation. The primary supersedes that with a reserved election. An unreserved election
must now stay below that epoch. Before, a candidate could also pass an announced recovery, by adding
one to a promise from its poll.

| Option | Verdict |
| --- | --- |
| The swap that supersedes the voter raises the reserved epoch | Three places supersede, and most need no election |
| A seal ignores a log that ends in a lone epoch record | Unsafe: that record may be what has committed the batches before it |
| The survey raises the promise | Chosen. It costs one election, and only if a second voter has restarted. |

**Side effect, found by simulator seed 610.** The raised promise stopped a shard for good. A sealed
candidate waited for a second copy of its epoch record. The only other voter had restarted, raised
its promise and so refused the stream. Its own election was vetoed by the candidate, which heard a
learner. A primary handles a later promise in `SupervisePrimary`, but not while it is electing.
`WaitForHolders` now gives up after `kRemoteDemotionLag` once a member has promised a later epoch.
Dropping the veto instead was not tried. Only the author has read this fix.

**Limit.** Reasoned, not run: A's disk goes back to before step 1 while B crashes, and later returns
to the state after step 1. Then no copy is superseded. That takes two restored disks, one of them
from the moment at which no other copy had the epoch record.

**Tests.** `PromiseScenario.WinnerThatReturnsAfterItsDeclaredLossTruncatesNoLaterWrite`, and
`ElectionMachineTest.ElectionAboveTheEpochOfAnUnseenRecoveryReserves`.
