# Bug 140: writes that outrun a sync revoke it again and again

Found by an independent tester (model), stress. Fixed in part.

**How it shows.** 100 MB are overwritten uniformly at 8 MB/s, the transfer is limited to 3 MB/s, and the cap is 8 MiB. The sync never finishes,
and its progress returns to zero.

**Cause.** The receiver needs the values of one cut. Each value that is overwritten before it is sent must stay on the source, and with these rates that
is most of the shard. The source can keep it, which exceeds the cap (B5), or slow the writes, or abort the sync (B10). The retry reuses no file, because
compaction has replaced them all.

**Considered, not built.** The receiver has the log, so it does not need overwritten values. The source could send files of different checkpoints, and the
receiver could replay the log over them. But range records are not idempotent, and the copy would be a mix of two checkpoints until the replay ends.
That is another sync protocol. The first attempt concluded that no fix exists, because it took slowing the writes for stopping them (B6). A second reader (model) refuted that.

**Report.** After three revocations without a tenth less left to send, the error says that the transfer cannot finish at this write rate, and estimates the cap
and the transfer rate that it needs. `status` keeps showing a repeated revocation during the next attempt; before, the first received byte cleared it.

**Fix.** From then on the source asks the primary to limit the shard's log to half of the transfer's measured rate, then to a quarter and an eighth. A replica sends
the limit with its acknowledgements. The cap is enforced as before. A slow or dead receiver cannot stop the writes:

- The limit ends within 2.5 s of the transfer's last file data.
- The primary ignores a first limit below 1/32 of its recent peak write rate or below 32 KiB/s, and lowers a running limit no further than that.
- If the last step fails too, pacing ends for 10 minutes.
- A lease that fits under the cap alone waits for the other leases instead.

Only a sync paces, because it restores redundancy. The first version paced for any transfer, and an independent tester (model) saw a backup and a migration slow a shard.

**Failed attempts.** One step per revocation used up all steps in 6 s, because the garbage of earlier writes revokes the first paced attempts; a step now lasts at least a
quarter of the expected transfer. The rate of a single short attempt was three times too high, because each begins with a burst; it is now measured over all attempts.

**Test.** `SyncLimitsScenario.PacingFinishesASyncThatWritesOutrun` and `PausedReceiverEndsThePacing`; `LeasePacingTest.TransferToANonMemberPacesNoWriter`. `SyncThatWritesOutrunReportsWhatItNeeds` had expected its sync never to
finish. It now uses a transfer that is too slow for pacing, and also checks that the writes keep their rate.

**Cost.** The case above finished in 56 and 58 s, on a busy machine. Near the end the shard accepted 180 to 270 of the 2,000 writes/s. The load generator does not slow
down, so about 32,000 of its requests passed its timeout of 30 s. A client with one request at a time waited at most 0.15 s. `StreamAck` has a new field at format level 4.

**Slot groups.** A [sync by slot range](sync-by-slot-range.md) needs only the values of one group at each cut, so the writes have to replace more than the cap
while the smallest group is sent. Pacing remains for that case, and for a shard whose data is in one slot.

**Migrations.** The automatic relief of a hot shard started three migrations under a cap of a fifteenth
of its data, and each was revoked until the relief gave up. From its second revocation on, a migration
now halves its run, and each finished run lets the next grow by an eighth. The first retry keeps its
slots, because it reuses all files. `MigrationThatWritesOutrunFinishesInShorterRuns` had not finished
after 29 attempts in three minutes; it now ends with runs of 290 to 600 of its 4,096 slots.

A shorter run reuses the staged files of the longer one, and drops their other sections. The next run
then took the same files for those sections, so a checkpoint listed them twice. The values were right,
also after a restart, but nothing else expects that. A staged file now loses the slots that a run drops
(`NoStagedFileServesTwoRunsOfAMigration`).

**Still open.** Such a sync below about 1/16 of the write rate is not paced, and never finishes. Nor does one that needs less than an eighth of its rate, nor a
backup that the writes outrun. A migration pins the whole shard's log during each run, so it never finishes if the cap holds less than a checkpoint and a handoff take. That
was so for the relief above, whose cap held 1.6 s of log. `tests/known_bugs/cases/move_under_load.py` is the expected failure.
