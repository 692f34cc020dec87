# Bug 467: resuming a transfer takes longer than starting again

Found by an independent tester (model), limits.

**How it showed.** The target shard fails over when 87% of a migration has arrived. The rest took 18
to 27 s, where the first part took 12 to 13. On separate machines, a download of 88 s took 245 s to
resume, and `status` gave no reason. After a partition, a repair's group with a leaderboard received no
byte for 233 s.

| Cause | Fix |
| --- | --- |
| A download verified its staged files before it published its offer, and the next copy of the chain waited for that offer. So three copies verified in turn. | It publishes the offer first, and each file only after the verification. If a damaged file is one that the source has released, the relays of that offer fail and ask again. |
| The missing files waited for the verification, and the link's rate decayed meanwhile | They arrive during it, and damaged files follow in a second round. The last files are verified first, because a lagging copy of the chain needs those. |
| The verification ran in the lowest class, beside the scrubber | It has the disk share of its transfer, including a repair's floor, and no link limit |
| A partial file is written again, because an earlier sync of it may have failed. Those writes were paced as received bytes, so one large run resumed no faster than it had arrived. Found by reading; the tester's analysis lacks it. | They are paced as the verification is |
| A sync took the verification for a silent source, and began again from another one | The source's time starts after the verification |
| Nothing showed it | The operation's detail has the bytes that remain to be verified |

**Rejected.** Trusting files that this process has recently written would bring back bugs 182 and 275,
whose damage falls between two attempts. Charging the verification to the download's queue would hold
it to the link's rate, and would raise that rate without a byte on the link (reasoned).

**Cost.** None without a resumption. Compaction gets a smaller share of the disk during a verification.

**Tests.** `TransferRateScenario.CopiesVerifyTheirStagedFilesAtTheSameTimeAfterAFailover`,
`ResumeTest.RewriteOfAPartialFileIsNotPacedAsADownload`,
`SyncPlannerTest.VerificationOfStagedFilesDoesNotCountAgainstTheSource`, and two cases of `RelayTest` with
a damaged staged file. Each of the first two fails with its change disabled.

The reproduction on real processes (not kept, because it depends on timing), on a busy machine, where the first 87% take
10 to 12 s:

| Version | The rest, s |
| --- | --- |
| Before, as the tester measured it | 18 to 27 |
| All changes but the overlap with the download | 8.8, 9.5, 8.1 |
| **All** | 5.4, 8.5 |

Rereading 620 MB at the disk's 150 MiB/s takes 4 s. Every failover still rereads everything, and a partial
file is resumed before the download starts.
