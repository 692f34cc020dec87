# Bug 310: an empty node took a paused node's name

**Found by** an independent tester (model), on real processes.

**Symptom.** One replica was stopped, and the primary committed a write with the other, which was then
paused. The primary's disk was rolled back. An empty node started under the paused node's name, at
another address. The shard elected a primary without the write, and no command had accepted a loss.

**Cause.** A name was free if its holder did not answer. The newcomer's copies superseded the paused
ones, and the seal rule counts a superseded copy as a lost disk. So one real rollback and one
imagined loss exceeded the one disk that a shard may lose.

**Fix.** At another address, a directory needs one of the copies that the shards list under the name.
Otherwise the node exits, unless no shard lists any, or all are declared lost.

| Option | Verdict (reasoned) |
| --- | --- |
| Wait until the holder is `is_lost` | A pause can outlast any timer. |
| Accept a retired name | A drain retires the node in its first step. While its shards cannot seal, it never moves a copy. |
| Accept any directory that is bound to the cluster | The name's previous disk is bound too, and has none of the current copies. It would supersede them like an empty one. |
| Refuse an empty directory at the same address too | Binding the port shows that the old process is gone, and replacing a disk in place is the ordinary repair. It would need an operator each time. |

The last row left a gap: a node whose volume was not mounted started empty at its old address, and
counted as a lost disk. [Bug 397](bug-397-empty-mount-point-counts-as-lost-disk.md) closed it without
an operator for the ordinary repair.

That row's premise also fails for a host name that has moved: see
[bug 394](bug-394-resumed-process-keeps-its-vote.md).

## The declaration

`drain-node --disk-lost` writes `NodeRecord::lost_copies`: the ids of all members on that node, from a
linearizable listing.

- **Copy ids, not a flag.** A reader with a stale node record cannot apply them to a later disk's
  copies, which have new random ids. The seal rule can therefore take "this member is declared lost"
  as an input, beside "this member is superseded", for [bug 138](bug-138-two-restarted-copies.md). It
  does not yet. When it does, the swap that reserves the epoch should also compare that node record.
- **In the node record, not in each shard's.** It is one swap for any number of shards, it cannot
  disturb an election, and the registration that relies on it compares the same record.
- **Any process that holds the name clears it**: at its registration, and later whenever it sees it.
  A wrong declaration then ends by itself when the paused node resumes. A new disk needs it no longer,
  because its copies supersede the old ones. A first design cleared it only for a directory with one
  of the declared copies, which needed the copy supervisor and gained nothing.
- **It does not depend on the drain.** With three nodes no drain can start, and that is where the name
  is needed most. The command then succeeds, and says so.
- **It waits for format level 5**, because version 0.4 drops the field whenever it sets `is_down`.

**Tests.** `NodeTest.EmptyDirectoryTakesASilentNodesNameOnlyOnceNoShardListsIt`,
`DeclarationOfALostDiskEndsWithTheNextProcessThatHasTheName` and
`OnlyTheCurrentDiskOfANameChangesItsAddress` fail without the check. `test_hosts.py` runs the command.
