# Bug 511: an import silently differed after four commands

**Found by** two independent testers (models): COPY in the [review of the import](review-of-the-import.md),
the others with random commands. Each is now right, or a clear error.

**Cause.** Redis replicates these commands as they were sent, and their result depends on something
that the stream does not have. Probes of Redis 6.2, 7.4 and 8.8 and Valkey 9.1 showed who does what.

| Command | The source | Now |
| --- | --- | --- |
| BITFIELD, SAT, SET of a signed field below 64 bits to a value near -2^63 | All four store the maximum, because their range check overflows. pinkv stores the minimum. | The importer replaces the value with 2^63 - 1 |
| ZRANGESTORE with a negative LIMIT offset | Valkey counts from the end in a skip list, and selects nothing in a listpack. Redis selects nothing. | An error for Valkey: the encoding depends on the key's past |
| ZREMRANGEBYLEX, ZRANGESTORE BYLEX | Undefined, unless the names ascend with the scores | A following slot checks that, and fails otherwise |
| COPY of a hash with an expired field that is not removed yet | Valkey omits the field. Redis copies it. | For Valkey the importer passes the time of the write, and the slot fails if a field's deadline is not later |

After such an error, the next start takes a new snapshot, which is right. A hexadecimal score was an
error already.

The COPY case was listed as a small difference, because the field expires at the finish. It can lose
a write: a later HSETNX of that field succeeded on the source, did nothing on pinkv, and was gone after
the finish. Omitting the fields on pinkv too is not exact: the importer knows the time of a write only
within 100 ms, and would drop a field that the source copied and then renewed. Using the slot's own
time needs no option, but fails every COPY of a hash with short TTLs while the import catches up.

**Cost.** The option `UNEXPIREDAT` is level 6, so an importer that starts before the end of an upgrade
does not check COPY. The check can also fail for a field that expired within 100 ms after the COPY, or
while the importer was stopped. It uses the importer's clock, and misses a field if that is further
behind the source's than the field's age. A lexicographic write on unequal scores scans the set
during an import.

**Tests.** In `tests/cluster/test_import_dialects.py`: `test_unusual_commands_with_a_defined_result_are_followed`,
`test_range_that_depends_on_the_encoding_needs_a_new_snapshot` and
`test_copy_that_omits_an_expired_field_needs_a_new_snapshot`.
