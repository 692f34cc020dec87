# Tests that depended on their seed

**Problem.** Any change of timing gives every simulation another run. A test that fails for one seed
in ten then breaks `main` at one landing in ten, and the author of that landing cannot tell why.

**Method.** `PINKV_SCENARIO_SEED` now shifts the seed inside `Simulation`, so it reaches the unit
tests too. Each test ran in its own process: about 700 scenarios with 14 seeds, and 1,450 unit tests
with 5, on the commits of the moment. For each failure, that seed's log showed whether the system or
the test was wrong. No seed was chosen. The last sweeps of the unit tests still found about one new
case each, so more remain. Two scenarios of the range repair were fixed with that code.

## The system was wrong

The fixed seeds had hidden these defects. None lost data or answered wrongly.

| Test | Failed | Cause and fix | Afterwards |
| --- | --- | --- | --- |
| `SyncThatWritesOutrunReportsWhatItNeeds` | 4 of 16 | A lease was revoked between the offer and the joining of the stripes. The refused stripe replaced the revocation by a conflict, which emptied the operation's `detail`. The download now goes on without that stripe, and receives the real error. `RevocationWhileTheStripesJoinIsReportedAsSuch` fails without that. | 0 of 48 |
| `ConcurrentSyncsToATightDisk...` | 5 of 36 | The third fix of [bug 257](bug-257-installing-syncs-exhaust-reserve.md) | 0 of 60 |
| `ReturningReplicaCatchesUp...` | 5 of 180 | Below | 0 of 160 |
| `FullDiskTableTest.CrashAtAnyStep...` | 1 of 2 | The directory entry of a new reserve file was not synced. After a power loss on a full disk, the lease table had no reserve and was removed. `NewReserveSurvivesAPowerLoss` fails without the sync. | 0 of 66 |

### The paced catch-up

The sender read a chunk from the disk and then waited for that chunk's whole interval. It so reached
37 MB/s while the controller allowed 61, and the controller saw no queue on a link of 42. The last
megabytes came from the log's cache, at the full 61 MB/s. The interval now starts before the read.

| Slowest write in ms, 160 seeds | Median | 90th percentile | Worst |
| --- | --- | --- | --- |
| Before | 15 | 20 | 52 |
| Pacing the last 512 KiB too | 7 | 14 | 50 |
| **The interval includes the read** | 15 | 18 | 23 |
| Both | 6 | 15 | 23 |

The unpaced end was the first guess, and explains only the median. It stays, because pacing it
would also split the delayed feed of every learner, which was not measured.

## The test was wrong

| Test | Failed | Cause | Replacement | A broken server that it catches |
| --- | --- | --- | --- | --- |
| `NeitherTheReceiverNorTheReplacedCopy...` | 3 of 16 | It demanded that files cover 90% of all log. By design the receiver replays the log of its last update, which is about a tenth at this size. | Files cover all log of the download, and 90% up to the end of the first update | Only one update: 12 of 12 seeds |
| `OnlyDestroyedEntriesAreLost...` | 12 of 12 | It read the damaged file after the scrubber's repair had replaced it | It reads the file before the restart | The file is not kept |
| `OutdatedRangeIndexIsNotLoaded` | Looped for ever, once | It recreated a hash until its index had the size of the first one, which need never recur | It draws both again, up to 100 times | The run's tag is not checked, for unsalted files |
| `CancelledQueryReleasesItsBlocks` | 26 of 111 | Its two runs were merged, so the query held no block across a read. Slowing the disk was a wrong guess. | It adds runs until two remain | Blocks stay pinned |
| `ClientsSeeNoWrongAnswerWhileOneCopy...` | Once | In the first variant, the migration dropped the damaged sections before any index was rebuilt | In that case it damages the new owner too | A rebuilt index is empty |
| `LostBlockOfASmallRunKeepsTheOtherMembers` | Once | The run to destroy was merged with the previous one, so one entry lay beyond the damaged bytes and survived | The previous run has a member of the next | A destroyed entry hides nothing |
| `LimitsConnectionsAndSharesOneRoutingTimeout` | 10 of 101 | The network split the pipeline, and the later part had a timeout of its own | No fragmentation | Each request has its own timeout |
| `RangeRunsAreCompressedOnly...` | 1 of 101 | The kinds of its ten files were random. A link too fast for compression was a wrong guess. | Five files of each kind | The request for compression is inverted |
| `ChunkThatIsDamagedAfterItsRead...` | 19 of 101 | The damaged read was that of the second file's directory | One file | The source fails without reading again |

## Not fixed

- `PeerAuthenticationTest.RequiresTheSameSecretAtBothEnds` fails for 2 of 100 seeds, and the system is
  wrong. `PeerNetwork::AdmitConnection` sends its refusal and closes while the caller's request is
  still arriving. The reset can discard the refusal, so the caller reports `reset by peer` in place of
  the cause. It should read until the caller closes, as an upload does, but a refused connection would
  then keep its place among the pending handshakes for longer.
- A single wrong read of a file's directory fails an upload's source in the transfer tests, where a
  wrong read of a chunk is checked again first. It was not tried on a whole node.

`pinkv-simulator` passed the 1,500 seeds from 31,000,001 at f65e8be3.
