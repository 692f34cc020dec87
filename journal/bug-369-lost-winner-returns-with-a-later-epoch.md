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
Dropping the veto instead was not tried. A second reader (model) found no fault in this fix.

## A disk that is restored twice

A's disk goes back to before step 1 while B crashes, and later returns to the state after step 1. No
copy is superseded, so P and B commit W in epoch 1, and the shard is even healthy in between. The
first fix left this open. A second model closed it.

**Cause.** A promise was only in memory, and an epoch record is at first on one disk. While that disk
is old and the voter has restarted, nothing knows the epoch.

| Option | Verdict |
| --- | --- |
| A copy that restores its promise beside another restarted one adds 100,000 | Reasoned. Every power loss of a site would take that path, and two crashed replicas would need etcd. |
| A seal ignores a lone epoch record if another log extends what precedes it | Reasoned. It revives writes that were reported as discarded, and epochs could be reused. |
| Every seal stores its promise | A handover would wait for two disks, and a seal could not use a member whose disk hangs |
| Any two members store the epoch before the winner logs it | Built first, and **wrong**: see below |
| **After the seal, all voters but one promise the epoch again, and store it** | Chosen |

**The wrong version.** It passed every scenario. Spin found this: B restarts, and asks the unsealed P.
Then A stores the epoch on its own disk and on P's, logs it, and is rolled back. B asks A, and both
answers are epoch 1. A survey is no snapshot, so the copies that store must be a seal by themselves.

**Cost.** A failover takes one more round trip and one durable write of a block. The first version
replaced a file, which is four operations in sequence on a disk that may be at its IOPS cap, and
needs free space; two files are now overwritten in turn. A reserved election that seals the primary
of the previous epoch stores nothing, and that is every planned handover. If all of its voters
forget it, no primary and at most one trusted copy is left, so the next election reserves a later
epoch. A shard with only two members can elect with one, so its copies now need etcd to restart.

**The model.** With two rollbacks and three elections, the search had not reached the loss after 25
million states. `LATER_SNAPSHOTS=1` checks a stronger property after one rollback: the erased log
could truncate no later commit. It fails without the stored votes, and with the wrong version.

| Copies (voters), with one election, restart, disk fault and write | States without a violation |
| --- | --- |
| 3 (3), one candidate, starts with etcd; this one is in the tests | 1,705,579 |
| 3 (3) | 37,473,266 |
| 3 (2) | 27,396,662 |
| 4 (4), one candidate, starts with etcd | 47,996,275 |

**Tests.** `PromiseScenario.WinnerThatReturnsAfterItsDeclaredLossTruncatesNoLaterWrite`,
`PromiseScenario.WinnerWhoseDiskIsRestoredTwiceTruncatesNoLaterWrite`, and
`ElectionMachineTest.ElectionAboveTheEpochOfAnUnseenRecoveryReserves`.
