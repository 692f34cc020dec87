# Defaults of backup, restore and salvage that only a note guarded (bug 317)

## The salvage runbook served clients before its restore

Step 3 (`recover-shard`) made the shard serve, and step 4 (`restore --replace`) erased what clients had
written in between. The runbook said "before clients write to the shard again", which nothing enforced.

| Option | Verdict |
| --- | --- |
| Mark all slots as lost whenever another closed copy exists | Rejected. Three copies with a damaged manifest lose nothing, and one bad value in each would stop 16,384 slots. It also leaves the restore dangerous for anyone who runs it later. |
| The new primary logs the lost slots | Rejected. It must do so before its first request and exactly once, across failovers and `accept-loss`, which needs more state. |
| The salvaged copy is written with the lost slots, and the restore of a salvage replaces only lost slots | Chosen |

The two halves need each other. The first decides which slots wait: all if a closed copy is later than the survivor,
and else those in which the survivor's salvage has markers. The second makes the restore harmless at any time: a lost slot has
taken no write, and the primary checks that at the append. An intact survivor beside a later copy is now rewritten by a salvage,
which costs its size in time and space.

`--slots` lifts the second half, for an operator who wants to roll slots back. Bug 20 rejected such an override, because a
failed restore prints a `--slots` argument to paste. That argument omits the slots that were skipped for this reason.

## A backup after an accidental flush replaced the only good one

The previous backup now stays as hard links. A count alone does not help: with hourly backups and two generations the
data is gone after three hours. An age limit has no bound on space. So one more generation is kept, the last one before the data shrank by more
than half. Refusing such a backup was rejected, because a deliberate flush would stop all backups until someone reacts.

That rule first compared file sizes and kept one generation. It now compares live data ([bug 420](bug-420-backup-of-garbage-displaces-the-good-one.md)),
keeps it until its keys are back, and keeps one for each shrink ([bug 421](bug-421-second-shrink-keeps-no-backup.md)).

The links are made just before the manifest is replaced, so a failed backup adds no generation. The collector shrinks a
deleted file in steps, which would destroy a link's content, but it already checks the link count first.

Generations are numbered, not named by time, because a clock can go back.

## An interrupted restore left users' data in its scratch directory

Each scratch file is unlinked right after its creation, while it is still empty. It keeps its descriptor, about 64 for a run of
4 GiB. `O_TMPFILE` would close the instant between the two calls, in which a kill leaves an empty file, but not every file system has it.

## Another cluster's restore omitted a lost key without a name

Its digest cannot be computed under another seed, so its slot is now [lost](lost-slots.md).
