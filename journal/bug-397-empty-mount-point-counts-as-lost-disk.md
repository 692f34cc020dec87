# Bug 397: an empty mount point counted as the lost disk

**Found by** an independent tester (model), upgrades and recovery, on real processes.
[Bug 310](bug-310-empty-node-takes-a-paused-name.md) had named it as a gap.

**Symptom.** After a power loss, one disk was rolled back, and another node started before its intact
volume was mounted. The shard elected a primary without an acknowledged write, and was healthy.

**Cause.** The node's new copy superseded its voter, and the seal rule counts a superseded voter as
the one disk that a shard may lose. Absence was taken as proof of a loss.

**Fix.** A voter is *missing* if etcd lists it on this node, and the data directory has no live,
retained or damaged directory with its id. The node then registers no other copy of that shard until
one of these holds:

- The other voters can seal without it, so their highest log has all its writes, and a second complete
  copy has reached that log. This is the ordinary replacement of a disk, and takes a round trip or two.
- It is no voter any more, as after a demotion or `recover-shard`.
- An operator has declared the disk lost. `drain-node --disk-lost` now accepts a running node for
  the copies that it reports with `copy_missing`, and the node does not withdraw those. At first
  only the placeholder of a declaration ended the wait, which needs two open copies. A sole complete
  primary then waited forever, so the node now also acts on the declaration if the others can seal.
  The running node [is not drained](bug-545-declaration-retires-a-replaced-node.md).

If only one copy is complete and it has a damaged file, no sync from it can finish while its repair
waits for the missing voter. The first version lacked this case, which brought back the outage of bug
40. The second replaced the voter at once there, so a rollback of the sole copy before the first sync
had ended lost writes that the unmounted volume had. The node now only adds the shard to its record's
`unawaited_shards`. The repair goes on without it, and the voter keeps its place in the seal rule until
the sync has made a second copy. Without a third running node, that takes a declaration, as it does
without damage. A sole copy of version 0.5 ignores the field, and needs the declaration too.

The mount point may hold an earlier copy of the same shard, from an earlier start without the volume.
That one would supersede the voter too, so it is closed and waits as a retained copy. Leaving it in
place would hide it from `recover-shard`, which lists only open and retained copies.

| Option (reasoned) | Verdict |
| --- | --- |
| Require a mount point | Wrong for nodes on the root file system |
| Wait for any running primary | Its newest writes may be only on it and on the missing disk. It may also be deposed without knowing. |
| Wait for the demotion | The only voter on a second host is never demoted, and each replacement would take 3 s longer |
| Refuse to register the node | It could not repair the shards that are safe, or say why the others wait |

**Cost.** An empty disk together with a restart of another voter, such as a power loss that destroys
one disk, now stops the shard until an operator declares the loss. The simulator's operator does that
after 20 s, once all faults have ended.

**Tests.** `MissingDataScenario.ShardWaitsForAVolumeThatIsMountedLate`,
`EarlierCopyDoesNotSupersedeAVoterThatIsNotMounted`, `DeclarationEndsTheWaitWhileTheNodeRuns`,
`SoleCopyReplacesAMissingVoterOnlyAfterADeclaration`, `DamageOnTheSoleCopyDoesNotReplaceAMissingVoter` and
`DiskIsReplacedWithoutAnOperatorWhileTheOtherCopiesRun`.
