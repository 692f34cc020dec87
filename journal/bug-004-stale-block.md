# Bug 4: a lost 4 KiB write was served as an old value

**Found by.** Independent tester (model), storage.

**Symptom.** A block of a value segment held the content of an older segment with the same layout. GET returned the old value, the
repair kept it, and INCR spread it to the other copies.

**Cause.** The checksums of records and index blocks have no seed, and those of range blocks only their collection and offset. Reads,
loads, compactions, merges and repairs skipped the chunk checksums, which alone are bound to the file.

**Fix.** No file format changes, so existing files are protected at once.

1. `SectionFile` keeps 32 bits of each chunk checksum in memory, and every read of a value or block verifies its chunks.
2. One flipped bit makes its whole chunk suspect, so a copy offers such data as unverified, beside the damage. Two equal records are
   accepted. A single record, or any page of members, is accepted once every voter has reported damage. A chunk in which no record or
   block fails its own checksum is certainly outdated, and offers nothing.
3. A checkpoint stores the checksum of a value segment's indexes in the file's tag, which was unused. A load compares it, so a damaged
   record beside an index closes no copy. A file without that tag is verified by its chunks once.
4. A range index in a wrong chunk is accepted only if a damaged block explains the checksum, and a lost write of the index's first 4 KiB
   could not have damaged that block, or correcting one of its bytes restores the chunk. Otherwise the copy is replaced.

These rules left outdated data acceptable beside other damage. [Salted files](salted-files.md) remove the cause, and the rules remain for older files.

**Rejected.** Verifying each chunk
only once misses a later misdirected write. A checksum of the index copy in the footer's padding does not always fit, and cannot be added
to an old file.

**Failed attempts.** Reading every index twice, and a chunk for each block of a scan, broke the read limits of four tests. A load now keeps
up to 16 MiB of verified indexes, and a query its last 2 MiB of chunks, and a seek resets its read-ahead and skips blocks that start at the probed key. SCAN needs only names, which their digests verify, so it reads no chunks.
Step 4 first corrected only one bit, and closed a copy in simulator seed 294. It also took transient read errors for a wrong
checksum, in seed 62.

**Test.** `LostWriteTest.*`, `LostWriteScenario.OutdatedDataBesideDamageIsNotTheLastResort` and `ConversionSaltsValuesAndMembers`.

**Cost.** Timed only [with the other fixes](cost-of-fixes.md). A cold read grows from about 4 KiB to its chunk: the slot's section, up to 64 KiB. A section takes 9 bytes of memory
instead of 5. A restart reads indexes beyond 16 MiB twice, and the first one after an upgrade reads up to 64 KiB per section, which for
small sections is all value data. A repair fetches all live data of a chunk. Several wrong bytes in the range block that ends within an
index's first 4 KiB replace a copy that restarts before the scrubber finds them.

**What that left open.** In an unsalted file, outdated data passed if its chunk also had a record or block with a wrong
checksum, and either no other voter had that data intact, or it was an index at the first start after an upgrade.
Bugs 183, 186 to 189, 206 and 207 revise steps 2 to 4, and `pinkv salvage`. The second fix below closes it.

**Without the fix.** With the chunk comparison removed, `OutdatedValuesAreNeitherServedNorKept` reads the old value and the two tests of
outdated indexes fail for unsalted files; with the salt removed, `OutdatedDataBesideDamageIsNotTheLastResort` reads the old value.

**Considered for that case, not built.** Undoing the other damage first, and then requiring the chunk's checksum, would expose the outdated record. That works only
if the other damage can be undone, and a bad sector on the last copy cannot. A current record and an outdated one then differ in nothing that can be checked.
Refusing both would turn each such sector into a loss of up to 64 KiB of current records.

## Second fix

The earlier rule took other damage in a chunk as the explanation of its wrong checksum. That is a
guess, and a wrong answer is worse than an error. Converting the files sooner would not have helped:
the conversion uses the repair, which would have stored the outdated record under a valid salt.

Data from a wrong chunk of an unsalted file now needs a proof.

| Data | Accepted if | Otherwise |
| --- | --- | --- |
| A record | Two copies have equal ones, or `CanRestoreChunk` restores the chunk's checksum | It is marked as lost, and the file is kept |
| A value index without a checksum in the checkpoint | The chunk is restored, or the file's two instances agree and its last chunk is intact | The copy is replaced |
| A range index without a checksum in the checkpoint | The chunk is restored, with corrected or rebuilt blocks | The copy is replaced |

`CanRestoreChunk` corrects one wrong byte in each record, block or index of up to 8 KiB against that
part's own checksum, and one flipped bit in larger ones, and then compares all 64 bits of the chunk's
checksum. It only proves the other records. Serving the corrected record too would be possible, but
then unsalted files would survive damage that salted ones do not.

A copy that can prove its record now answers without `damage`, so the reply needs no new field. A
node of 0.4 offers even the records of a salted file as unverified. A single such offer is refused,
which can mark a loss during an upgrade; the audit restores the value once that node has repaired
its own file.

The same mistake was in the lookup of closed copies. A loss marker keeps the checksum of the damaged
record, and a closed copy's record with that checksum replaces the marker. If the damaged record was
itself outdated, that selected the outdated version. The marker now keeps the checksum of an unsalted
record only if its chunk can be restored.

**Rejected.** Sending the stored checksum of a damaged record as a second vote. It would save a record
whose value is damaged on two copies while the third has a bad sector beside it, but it needs a new
field, and so level 5, for files that the conversion then removes.

**Cost.** If two copies cannot read a record and the third has a bad sector in the same chunk, that
record is lost, although its bytes are probably current. A sole copy loses up to 64 KiB per bad sector.
At the first start after an upgrade from 0.3, more than one wrong byte in a record that shares its
chunk with an index replaces the copy, unless the file has an index copy.

**Test.** `LostWriteScenario.OutdatedRecordBesideDamageIsAnErrorBeforeAndAfterTheConversion`,
`LastUnsaltedRecordIsUsedOnlyIfItsChunkCanBeRestored` and
`OutdatedValueIndexBesideDamageIsNotLoadedAtTheFirstStart`, and `test_released_damage.py` on the
data of 0.3.0.

**Without the second fix.** The patches `trust-single-unverified-record` and `trust-index-beside-damage`
in `tests/mutations` restore the old rules. The first fails both record scenarios and
`OutdatedDataBesideDamageIsNotTheLastResort`, and the second fails the index scenario. Accepting any
damaged block as the explanation fails three cases of `OutdatedIndexTest`.
