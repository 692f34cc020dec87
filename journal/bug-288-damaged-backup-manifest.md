# Bug 288: one flipped bit made a whole backup unusable

**Found by** an independent tester (model), as a lead. A developer (model) reproduced it.

**Symptom.** With one flipped bit in `backup-manifest`, even in its padding, `restore` failed with `checksum mismatch` and restored no slot. All data files were intact.

**Cause.** The manifest is the only record of the hash seed and of each part's slots and files, and it existed once.

**Fix.** A backup also writes `backup-manifest-duplicate`. It is used under the same proof as the duplicate of a copy's manifest: the damaged file must still have the same checksum or the same content.

**Rejected.** Reading the duplicate without that proof. A later run of 0.3.0 leaves it outdated, and its files may still exist, so a restore could silently return an older state.

**Tests.** `test_backup_with_a_damaged_manifest_is_restored_and_repaired` fails without the fix at all four offsets. `test_outdated_duplicate_does_not_replace_a_damaged_manifest` covers the proof.

**Limits.** Backups of earlier releases have no duplicate until they are repeated. If the checksum and the content are both damaged, the operator must copy the duplicate.

**Cost.** One more small file per backup.
