# Proving that a reader has the last write

## Problem

`export --finish`, `standby promote` and `archive start --wait` each need to know that a reader has
every write that was acknowledged before the command. Each had its own guess: a wall clock plus a
margin, a fixed wait, or a change of the archive's end. Independent testers broke all three (bugs
425, 427, 429, 460 and 490). The export has no access to the cluster, and often none to write the
store.

## Options

These were reasoned about; only the last one was built.

| Option | Verdict |
| --- | --- |
| A larger margin | Fails at a larger offset, and delays every finish |
| Two further log objects after a listing | Fails under a backlog: full objects follow each other without catching up. Fails too if the uploader is a replica that lags. |
| A request object, which the primaries poll and echo in their log | Needs write access, a new format, and one more GET per primary |
| Ask the primaries for their positions | The export would need the cluster's address and credentials |
| **The archive's cursor as an echo** | Chosen |

The primary already logs, twice a second, the address up to which it knows the log to be archived.
The reader lists each shard's newest object, `N`. A cursor beyond the end of `N` was logged after
`N` + 1 was created, and so after the listing. That is a causal chain from the reader through the
store to the primary's log, with no clock in it, and archives of version 0.5 have it.

The proof is per slot: a slot passes when its track is at or after that cursor in the log of its
owner. A slot between two shards has not passed, and a removed shard's log never does.

Three cursors prove nothing: one of another archive, one before the first upload, whose address is
that of the start, and one across a recovery, which reuses addresses. An absent mount lists no
object, which would make every cursor a proof, so the root object is read after the listing.

## Cost

The proof needs two uploads after the listing, so 1.5 to 3 s, and the reader downloads that object a
second time. An export waits so long before its first write to the target. A planned switch waits so
long before its mark, while the source still takes writes. `archive stop` waits for the same proof,
for at most 10 s; it compared the archive with the local clock.

Test: `FeedScenario.CursorPassesABarrierOnlyAfterEveryEarlierWrite`.
