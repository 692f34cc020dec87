# Bug 165: an acknowledged key was absent after its slot had migrated

Found by `test_shards_serve_while_a_node_is_down[seed1-SIGKILL]`, once, at commit 2da3b01 on a loaded machine. Open.

**How it showed.** Shard 1 acknowledged the first write of the sequence key `{history:16}`. Ten seconds later the primary of shard 0 answered a
read of it with null. It was the only violation in a run with 34 migrations, 9 failovers, 3 replacements and killed nodes.

**Cause.** Unknown, and so is whether 0.3.0 has it. The test passed once at 2fe2fe0. The later commits include b7a64a3, which drops imports
earlier, and 1e114b9, which redirects discarded writes.

**Best guess, by reading.** `LogWriter::AppendControlRecord` opens new slots early once `imported_records_end_` is applied. Tail records advance
that address, but the import record does not. A slot without tail records may therefore be served before its files are applied. 0.3.0 has the same code.

**Test.** No test shows it reliably yet.
