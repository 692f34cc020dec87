# A migration keeps its files through a failover

## Problem

A failover on either side restarted a migration's copy from zero. In a fault run on VMs, 21 MB took 57 s for that reason. A run of 4 GiB
takes over a minute on a 500 Mbit/s link. There were three causes:

1. Staged files belonged to the import's id, and each attempt drew a new one.
2. The files came from the source's primary. Copies compact locally, so the next primary has other files.
3. Only the copy with the lease keeps the log from the cut, but the tail came from whichever copy was primary.

## Options

All verdicts are reasoned.

| Cause | Option | Verdict |
| --- | --- | --- |
| 1 | Derive the id from the operation | Unsafe. A deposed primary may have stored one file list under the id, and its successor another. The first would then consider the import present, and diverge. |
| 1 | **A new id adopts the staged files of earlier ones** | Chosen. The download already matches staged files by checksum. No format changes. |
| 1 | The next target primary resumes the tail too | Rejected. Range records are not idempotent, so every tail batch would have to log the source's address. Repeating the import from staged files costs only the index load. |
| 2 | **One exporter, whatever its role is** | Chosen. The operation's `source_node` tells the next target primary which copy it was. |
| 3 | Replicate the lease to all copies of the source | Rejected. It pins the log three times, and a copy that is seeded later lacks it anyway. |
| 3 | **Catch up from the exporter, and hand off at the primary** | Chosen. If the primary has truncated the address meanwhile, the target catches up again. |

Files stay staged until the shard has no unfinished migration, so a failover after the import record loses nothing either. A retry also keeps
the earlier run's slots: the plan depends on the source's disk use, and one more slot would make every value segment mismatch.

## What the tests found

`MigrationCopyScenario` stops each role in the second half of a copy, and requires that the source sends less than 1.35 times the slot and the
target's chain less than 2.35 times. The first version sent 3.02 times within the target: the failed primary came back after the second
attempt had ended, met its record in the log, and fetched everything. That path now adopts staged files too.

## Limits

- An exporter that stays away for longer than its files have taken so far is replaced, and that run starts from zero.
- An exporter that is demoted before it has offered its files, as with a full disk, is replaced. One that is merely slow is not.
- A new target primary takes a new lease, so it downloads the files that the exporter has compacted since. An exporter's restart resumes the old lease.
