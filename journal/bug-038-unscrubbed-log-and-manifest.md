# Bug 38: the log and the manifest were never scrubbed

**Found by.** Independent tester (model), storage.

**Symptom.** One flipped bit per copy, in the manifest or in checkpointed log, stayed unnoticed until a
restart closed all copies.

**Cause.** The scrubber read only checkpoint files, and recovery required every block of the cut's segment.

**Fix.** The scrubber rewrites the manifest, its duplicate, the import table and the copy identity from
memory. For a damaged log it starts a new segment and takes a checkpoint in it. Recovery skips damaged blocks
if a later block proves that they end by the cut: a write fills all its blocks but the last, and begins with a
batch header unless the previous write had the maximum size.

**Rejected.** Storing the cut's block in the manifest: it changes the format and does not help existing data.
Trusting the size field of a damaged last block if it ends at the cut: this was built, and removed because
nothing verifies that field. Opening from `manifest-duplicate`: it may be outdated.

**Test.** `RecoveryDamageScenario.LogDamageBeforeTheCutIsSkipped`, `ScrubberRepairsLogHeadersAndStateFiles`,
and `RecordLogRecoveryTest.Skips*`.

**Limits.** Until the next scrub, a restart still replaces a copy that has lost both the checksum and the content of its manifest, several bytes
of the header or both the size and the payload of the last block of the cut's segment, or that meets a read error there.

**Side finding.** A first version read the identity file at each start. That one read shifted the simulator's
schedules, and seeds 276 (order in a pipeline) and 499 (a closed copy was deleted while a stopped voter had a
damaged manifest) and `OneBlockedPeerPortMovesOnlyItsCopy` failed. No repair code ran in the two seeds, so they
are leads to other bugs.

**Second find.** An independent tester (model), damage, showed that a flipped bit in an idle shard's last log block still closed the copy.
Recovery now skips that block if two things agree that it ends at the cut: its zero padding, and its size field or, with that field replaced, its
checksum. It corrects one wrong byte of a header by search. It takes a damaged manifest from the duplicate if the stored checksum or the content
equals the duplicate's, which an outdated one cannot do. Six tests made an unopenable copy with one flipped bit; they now flip two.
The tests are `SkipsADamagedLastBlockOnlyIfItEndsAtTheCut`, `OneWrongByteOfAHeaderIsCorrected` and `DamagedManifestTest.*`.

**Without the fix.** `LogDamageBeforeTheCutIsSkipped` and the tests of the second find fail with their recovery steps removed, but
`ScrubberRepairsLogHeadersAndStateFiles` passes without the scrubber because a restart tolerates its damage, so
`ScrubberRepairsDamageThatARestartCannotCorrect` and `ScrubberRewritesADamagedCopyIdentity` were added, which fail.
