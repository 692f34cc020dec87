# Which single damaged block still closes a copy

**Question.** Bugs 39, 148, 183 and 307 each had one damaged block close a copy or lose a count. Has the [conversion](format-conversion.md) ended them?

**Yes, for converted files.** `test_released_damage.py` converts the data of 0.3.0, and then applies the damage of the three older bugs. For a file that is damaged
*before* its conversion they cannot end. It has one instance of each index and no count, and the entries of bugs 39, 148 and 183 show that nothing else in it can replace those.

**The other files.** A simulator run stopped one replica, destroyed one block of 4 KiB, started it, and checked after 45 s that the same copy served. It did that
for each block of each file, apart from padding, once with wrong bytes and once with a read error.

| File | Blocks | Closed by wrong bytes | Closed by a read error |
| --- | --- | --- | --- |
| Value segments and range runs | 54 | 0 | 0 |
| Identities, saved records, the manifest's duplicate, the leases' reserve | 6 | 0 | 0 |
| Four log segments before the checkpoint | 128 | 0 | 4: their headers |
| The current log segment | 32 | 8 | 32 |
| The spare log segment | 32 | 0 | 31 |
| Manifest | 1 | 1 | 1 |
| Leases | 1 | 0 | 1 |

In each of those cases a sync replaces the copy, and the shard keeps serving. For a copy of 150 GB with 500 MB of log, that is about 0.4% of its blocks.

| Case | Why it stays |
| --- | --- |
| A log block after the checkpoint | Only another copy's log has those batches, and a lease keeps only what this copy has *not* acknowledged. After the others' next checkpoints nobody has them, so a repair could work only after a short stop. Truncating the log there needs the same batches, and would hide the loss from `recover-shard`. |
| An unreadable block at or after the log's end, or an unreadable header | It may hold an acknowledged write, or begin the newest segment. Skipping it would turn damage that is visible into a silent rollback. |
| An unreadable log block before the checkpoint, or unreadable leases | Could be skipped, like wrong bytes. But a read error may pass, and leases protect other copies' syncs and the archive, so the copy retries first. Telling the store that an error has persisted was not built. |
| The manifest's first block | It has the checksum that proves the duplicate current. An outdated duplicate from before a sync would open as an old disk. |
