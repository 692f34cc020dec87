# Bug 342: merges to run version 2 keep a nearly full disk full

**Found by** a model that looked for the cause of bug 230 in the new format: a rewrite that frees
garbage also converts, and the conversion adds more than the garbage. The bug was in no release.

**Run.** Version 0.4 filled three disks of 96 MiB with 200 sets of integers, until it refused
writes at about 81 MiB. Then some sets were deleted. One run each, on real processes:

| Deleted sets | 0.4 | Upgraded first | Upgraded first, with the fix |
| --- | --- | --- | --- |
| 10% | 72 to 75 MiB | 88 to 90 MiB, writes refused | 70 to 72 MiB |
| 20% | 66 to 68 MiB | 79 to 82 MiB, writes refused | 70 to 71 MiB |

**Cause.** The converter waits for space, but every merge wrote version 2. Its 5 bytes per entry
are about 30% of a short set member.

**Fix.** While space is scarce, a merge step whose largest input has version 1 writes version 1, as
a compaction omits the salt. The converter rewrites the result once there is space.

- The rule cannot require that all inputs have version 1, because removals are flushed as version 2.
- An input with a key space above 1 forces version 2.
- Version 1 has no absence entries, and would read one as a member with an empty value. The writer
  omits them. Such a name in a lost interval then fails like any unknown one.

**Cost.** The newer entries of such a merge have no checksum of their own until the conversion.

**Test.** `MergeStepTest.CleanupNearAFullDiskKeepsVersion1UnlessAKeySpaceRequiresVersion2` and
`AbsenceDoesNotBecomeAMemberInVersion1`. Both fail without the change.
