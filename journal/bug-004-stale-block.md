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

**Test.** `LostWriteTest.*`, `LostWriteScenario.OutdatedDataBesideDamageIsNotTheLastResort` and `ScrubberSaltsOlderFiles`.

**Cost.** Timed only [with the other fixes](cost-of-fixes.md). A cold read grows from about 4 KiB to its chunk: the slot's section, up to 64 KiB. A section takes 9 bytes of memory
instead of 5. A restart reads indexes beyond 16 MiB twice, and the first one after an upgrade reads up to 64 KiB per section, which for
small sections is all value data. A repair fetches all live data of a chunk. Several wrong bytes in the range block that ends within an
index's first 4 KiB replace a copy that restarts before the scrubber finds them.

**Still open for unsalted files,** until the scrubber rewrites them. Outdated data passes if its chunk also has a record or block with a wrong
checksum, and either no other voter has that data intact, or it is an index at the first start after an upgrade.
`damage_in_files_of_older_release.py lost-write` in `tests/known_bugs/cases` shows it. Bugs 183, 186 to 189, 206 and 207 revise steps 2 to 4, and `pinkv salvage`.

**Without the fix.** With the chunk comparison removed, `OutdatedValuesAreNeitherServedNorKept` reads the old value and the two tests of
outdated indexes fail for unsalted files; with the salt removed, `OutdatedDataBesideDamageIsNotTheLastResort` reads the old value.

**Considered for that case, not built.** Undoing the other damage first, and then requiring the chunk's checksum, would expose the outdated record. That works only
if the other damage can be undone, and a bad sector on the last copy cannot. A current record and an outdated one then differ in nothing that can be checked.
Refusing both would turn each such sector into a loss of up to 64 KiB of current records.
