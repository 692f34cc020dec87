# Salvaging damaged copies

## The problem

A copy with one unreadable manifest, directory or log block does not open. If all three were in that
state, nearly every record still existed, and no command could read any of them.

## Options

| Option | Verdict |
| --- | --- |
| Open the store in a tolerant mode | Rejected. Every reader would need a second behaviour, and the applier stops at a member record whose old state is missing. |
| Take each slot whole from one copy | Rejected. A slot has 2 GB in production, and one bad record in each copy would lose it. |
| Merge logical content offline | Chosen. The files of copies differ, but keys, members and log addresses do not. |

## How it works

1. Every batch with a valid checksum is collected from all logs. After a damaged block the next batch
   is found by its checksum. Following the predecessors' checksums back from the highest position
   selects one history and omits abandoned tails.
2. For each slot, a copy's files and that log yield a version of each key. Something unreadable makes
   all older versions uncertain, since it may have replaced them. A gap in the log counts likewise.
3. A key comes from the first copy with a certain, intact version. Otherwise it becomes a loss marker,
   and any other version only a guess (bug 280).
   Other copies are read only when the first leaves a question open.
4. Members are merged in the same way, in intervals of field hashes, so memory does not depend on the
   size of a collection. Only the field ordering is read; the score ordering is rebuilt.

A section whose index is unreadable, or a value segment without a directory, is scanned for records
with valid checksums. That finds values but no deletions, so the slot is reported as uncertain.

The manifest was the one file without any redundancy: it has the order of the files and the seed of
the log's checksums. Guessing the order from file ids is wrong after a compaction. Each publication
therefore writes a duplicate, for two more syncs per checkpoint. Recovery does not use it, because it
may be one publication old.

`recover-shard` uses the same code on one node. The result gets a log that begins in the recovery's
epoch. With its real position, an intact but older copy would have continued from the log and kept
records that the salvaged copy lacks, so the copies would have differed.

## Limits

- A range section whose block index is unreadable in every copy is lost as a whole: block boundaries and
  checksum seeds are only in that index.
- A copy without either manifest contributes nothing. Copies last written by 0.2.0 have no duplicate.
- Memory holds the logs after the cuts and the keys of one slot. The speed on a large shard is not measured.
