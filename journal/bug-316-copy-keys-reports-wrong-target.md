# Bug 316: `copy-keys` reported success with a wrong target

Found by an independent reviewer (model). Fixed.

**How it showed.** While the source took writes, the tool printed "0 failed" with 37,035 carts wrong. A second
run, which the manual called safe, left 4,893 deleted sessions alive. HyperLogLogs and bitmaps arrived as
strings that no command of pinkv could use.

**Cause.** The tool checked none of its preconditions.

**Fix.**

- It compares the counts of write commands in `INFO commandstats` of every primary, every 10 s and at the end.
  It compares each primary's role, epoch and slots too, because after a failover another server counts.
- It looks up every key of the target in the source, before it writes. If the target had keys, it does so again
  at the end: a key that expires on the source meanwhile is not copied, so the target keeps its older value.
- It recognizes a HyperLogLog by its header. A bitmap is any string, so only the source's statistics can show
  one. Geospatial indexes had the same fault.

**Rejected.**

| Detecting writes by | Why not |
| --- | --- |
| `rdb_changes_since_last_save` | Every snapshot resets it, and pinkv has none |
| The replication offset | It needs a replica on Redis, and pings and expiry move it |
| Reading both sides again | It doubles the pause, and DUMP payloads of equal values differ |
| `CLIENT PAUSE WRITE` | It changes the source, and the paused writes run after the copy |

Deleting the target's other keys would make a second run correct, but one mistyped address would erase a database.

**What remains.** A bitmap that no command has touched since the source restarted is copied without a message.

**Test.** `test_copy_fails_if_the_source_is_written_meanwhile` on Valkey, a Valkey cluster and pinkv,
`test_copy_fails_if_a_scanned_shard_of_the_source_fails_over`,
`test_second_copy_refuses_keys_that_the_source_has_deleted` and
`test_types_without_commands_in_the_target_need_a_flag`.

**Cost.** One GETRANGE per key, pipelined, and two scans of a target that is not empty.
