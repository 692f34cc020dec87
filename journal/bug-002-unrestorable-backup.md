# Bug 2: a verified backup cannot be restored

- **Found by:** independent tester (model), scale.
- **Symptom:** with many small keys and one large value, every `restore` failed with "the index of slot N ... is damaged".
- **Cause:** `SegmentSorter` collected 64 MiB of records and one more, sorted them by slot and wrote one file. If the large value
  sorted early, later records began beyond 128 MiB, the largest offset that the key table can hold. `salvage` and `recover-shard` use the same writer.
- **Fix:** the sorter ends a file by its written size and its entry count. `ValueSegmentWriter::Add` asserts the offset for every
  writer. The backups were intact: only the files that `restore` derived from them were wrong, so existing backups restore.
- **Test:** `SegmentSorterTest` in tests/unit/keys.
- **Cost:** more files for very small records, because the limit of 262,144 entries now applies.
- **Checked by reading:** a compaction ends its file after the large record, and a checkpoint sorts at most 32 MiB and one record.
- **Rejected:** a lower threshold of collected bytes would still ignore the size of the index.
