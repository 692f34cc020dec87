# Bug 346: equal counts hide further lost members

**Problem.** Two checks took an unchanged number of lost members for an unchanged loss. The fix of
[bug 313](bug-313-backup-misses-further-loss.md) listed both as limits.

- **Backup.** A hash lost field 7, and was backed up. A restore ended that loss, and field 8 was
  lost. The marker had the same bounds and count, so the next backup replaced the one that had field 8.
- **Repair.** If the other copies supply as many formerly lost members as a read error hides, the
  rewriter dropped the hidden ones at once, and kept no file. This case was reasoned, not run.

## Backup

| Option | Result |
| --- | --- |
| An id or a counter of losses in the marker | The copies would disagree, and a backup may come from any of them |
| A sum of the hashes of all keys with an entry | Needs no memory, but the copies keep different absence entries |
| **Each member of the earlier backup must have an entry in the later one** | Exact. A removal inside a lost interval leaves an entry. |

It reads the lost intervals of both backups, and takes 8 bytes of memory per kept member of each.
A merge that writes run version 1 drops the entry of a removed member, so the next backup is refused.
That name then does answer with an error, and the refusal loses nothing.

## Repair

A copy cannot tell whether a member that another copy supplies was lost here before, or is in the
unreadable block. So any damage in an interval that stays incomplete needs the confirmation, and
keeps the file. A wrong checksum is confirmed at once. After a read error the members of that block
wait for five minutes on that copy.

**Test.** `RangeLossScenario.BackupNoticesAnotherLostMemberAmongAsMany` and
`ReadErrorInALostIntervalIsConfirmedAlthoughTheLostCountIsUnchanged`. Both fail without the change.
The second checks the wait and the kept file, and does not construct the diverged copies.
