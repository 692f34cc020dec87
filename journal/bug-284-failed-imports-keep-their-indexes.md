# Bug 284: failed import attempts kept their indexes loaded

**Found by.** An independent tester (model), moves. Version 0.3.0 refuses no import, and so does not have it.

**Symptom.** One voter refused a migration of 22 MiB of index. The other two nodes loaded it twice (34, 56, then 77 MiB), raised `memory_full`, and refused a third shard's writes for 8 to 9 s.
Four concurrent migrations that each fit alone took 23 and 28 s, against 5 s in sequence.

**Cause.** Each attempt has a new `ImportId`. The failed attempt's import stayed until the second sweep, 5 to 10 s later, while retries come after 0.05 to 3 s.

**Fix.** When `StagedImport::Download` fails, for a migration or a restore, nothing can log its id. The primary discards the import, and sends an error on each staging connection, on which the member discards it too.
The files stay staged for the next attempt. A refusal waits for the primary's `AddImport`, which cannot be cancelled. The sweep still covers a lost message and a cancelled attempt.

**Rejected.**

- Discarding whenever the connection closes. It also closes after a commit, whose record a slow replica may not have yet.
- Reusing the id. A member would keep the first attempt's files, and lose the writes between the two cuts.

**Result.** In the tester's script the nodes peak at 58 MiB and refuse no write (one run). The four migrations took 5.4 and 19.4 s (two runs).

**Test.** `ImportMemoryScenario.RefusedAttemptsReleaseTheirIndexesOnEveryCopy`.

**Cost.** A failed attempt waits up to `kPeerTimeout` for its members' answers. The message needs no format level, because 0.2.0 and 0.3.0 treat any error as a closed connection.

**Limits.** Each attempt still loads the indexes on the nodes that have room, until the tenth refusal. Concurrent migrations can therefore still refuse each other for several attempts.
In the slower run the resident size exceeded `memory` for 1.5 s.
