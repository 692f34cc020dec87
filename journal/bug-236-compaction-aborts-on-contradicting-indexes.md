# Bug 236: a compaction aborted the node if two instances of an index differed

**Found by.** `file_fuzzer`, in CI. A regression of [salted files](salted-files.md).

**Symptom.** `check failed: a key still refers to` a value segment.

**Cause.** A restart loads keys from the index copy, and a compaction reads the indexes in the sections. The fuzzer's checksums accept
any bytes, so the two differed, and the compaction left a key behind. With real checksums that takes a collision.

**Fix.** The compaction checks all inputs before it closes any, and fails with a corruption error. That closes one copy instead of ending the node.

**Test.** `Fuzz.file_fuzzer`.
