# Bug 4: a lost 4 KiB write is served as an old value (open)

- **Found by:** independent tester (model), storage.
- **Symptom:** a block of a value segment held the content of an older segment with the same layout. GET returned the old value, the
  repair kept it, and INCR spread it to the other copies.
- **Cause:** the checksums of records and index blocks have no seed. Reads, loads, compactions and repairs skip the chunk checksums,
  which alone are bound to the file.
- **State:** open. What follows is a design from reading the code. Nothing of it was built or measured.

Verifying chunks protects existing files at once, whereas seeded checksums need a new file version and a rewrite. It needs all of this:

1. `SectionFile` keeps its chunk checksums in memory. A cold read grows from about 4 KiB to 64 KiB, or more across a chunk boundary.
2. `ValueReader::ReadFromDisk`, `Compaction` and `RecoverRecord` verify chunks. Otherwise the cache gives the stale value to the repair,
   or a compaction stores it under new checksums.
3. One flipped bit then makes every record of its chunk suspect. A copy must still offer such a record as a last resort, or two copies with
   different damage in one chunk mark intact records as lost. A `RepairReply` can carry both `damage` and `bytes` without a new field.
   A shard with one voter cannot decide at all.
4. A stale index block needs a full sync, because `RebuildIndex` trusts the loaded table. Closing a copy for every wrong chunk that holds
   an index would also close it for a flipped bit in a nearby record.
5. No checksum binds the index copy to its file. One fits into the padding before the footer, which older readers ignore. Files without it
   must be loaded from their sections.
6. Range blocks are seeded only with their collection and offset, and group indexes not at all. `BlockLoader`, `RunMerger`, `PageReader`
   and `LoadRuns` need the same verification.

Rejected: verifying each chunk only once misses a later misdirected write. Doing only steps 1 and 2 would turn repairable damage into loss.
