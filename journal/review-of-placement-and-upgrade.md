# Review of zones, host ids, ports, the clock and the upgrade

By a model that wrote none of this code. It found [bug 347](bug-347-last-old-container-stops-the-shards.md),
and added two rows to the [leads](leads.md#hosts-and-zones).

## What held on real processes

| Subject | Attempt | Result |
| --- | --- | --- |
| Zones (314) | The only voter in the other zone paused seven times, three of them without etcd, and then killed | The first write of each pause waited 1.0 s, so none was acknowledged early. Later ones did not wait, nor did any after the kill. |
| Separation | A third zone added, relabelled as the first, and labelled back | One move, and healthy each time |
| Names (310) | An empty directory beside a paused node; `--disk-lost` twice; the node resumed and paused again; the old disk at its old and at the new address | Refused until the declaration, and again after the resumption. The old process exited, its disk was refused at the old address, and `verify` matched. |
| Ports (296) | Empty disks while going from 0.4 and back; a busy port while etcd was down; two nodes at one address, with a rebalance and a drain | No address passed to another shard |
| Upgrade | Five nodes of 0.4, one of them dead; the first upgraded node taken back; the last old node paused, drained and resumed | Served, elected and repaired. The level rose only after both drains. The resumed node raises `etcd_mismatch`, so the cluster is degraded until it is stopped. |
| Salvage (340) | 40 salvages of intact copies after SIGKILL under load, with 1 MiB segments, failovers and full syncs | No false loss |

Not tried: `recover-etcd` with ports, a changed `host-id`, and wrong clocks on real processes. A
search of `src/` found no branch on the text of an error message.

## Changed tests

| Test | Verdict |
| --- | --- |
| `OneOfTwoMachinesDrifts`, `ClockThatStoodStillDoesNotBreakATie`, `WitnessDecidesForAPausedClockOnceItIsCorrected` | As strict: a fourth node replaces etcd, with the same bounds. |
| `OneOfTwoMachinesJumpsRepeatedly`, `RestartedCopyDoesNotAdoptAClockThatDriftedAlone`, `TwoRestartedVotersAskAThirdMachine` | They now expect `TRYAGAIN` until a third node runs, which is the stated cost of bug 199. The error bounds and the final checks remain. |
| `OnlyOneProcessKeepsAName`, `test_name_stays_with_a_server_that_refuses_the_newcomer` | As strict. The added declaration is the new rule, whose refusal has its own tests. |
| `RangeOfPortsStaysBounded` | Its bound required the reuse that was the bug. The replacement expects exact ports. |
| `SuspendedWriterDoesNotRestoreAnExpiredKey` | It tested the mode without holds. `ExpiryTest.SlowWriteExtendsItsKeyWhileOtherKeysExpire` covers today's. |
| `TargetLimitsTheSlotRangesOfAnOlderSource` | `MigrationRunTakesAtMost1024SlotRanges` covers the limit that remains. |
| `PrimaryRefusesTheUnfencedRequestOfVersion03` | `FLUSHALL WITHSLOTS` is a syntax error, and deleted nothing on a real node. |
| The other tests of older modes, `ExpiryIsReportedOnlyWithACommittedTime`, `FutureTimeAppliesOnlyToTheImportedKeys`, and the two upgrade scenarios | They lost only assertions about deleted modes. |
| `SlotHasNoOwnerUntilEveryNodeCanMarkItAsLost`, `SalvagedCopyWithLostSlotsWaitsForTheUpgrade`, `test_node_does_not_act_as_the_user_in_the_certificate_of_etcd` | Stricter: each keeps its assertions and adds a refusal. |
| `NeitherTheReceiverNorTheReplacedCopyAppliesTheLogOfTheDownload` | Its 90% bound omits the log after the first update, so it is looser there. It adds that the installed cut is after the whole download, which is what its name claims. |
| `ClientsSeeNoWrongAnswerWhileOneCopyKeepsLosingItsFiles`, `CancelledQueryReleasesItsBlocks`, `LoseRangeIndexWrite` | As strict: they repeat the setup until the fault exists, and keep every assertion. |

The fixes of a stripe's refusal, the catch-up's pacing, a seeding log's size and the reserve file's
directory entry were read, and nothing was found.
