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
In one run on real processes, a replica of 0.3.0 got it, logged no warning, kept its epoch, and matched the other copies after the next attempt.

**Mutual refusals.** Concurrent migrations still refused each other for several attempts: each got the memory of another node first, and all retried on the same schedule.
After a refusal for lack of memory, a migration now waits for the older running ones whose targets share a node with its own, and then for a random part of its retry delay.
An older one may never fit, so its priority ends after eight attempts, and one wait lasts a minute at most. Three attempts were too few: the oldest can use them up while the others still hold memory.

In `ImportMemoryScenario.MigrationsThatRefuseEachOtherRetryInOrder`, four migrations took 4, 5, 7 and 7 attempts and 8.5 s before, and 3, 2, 2 and 2 attempts and 5.9 s after, in simulated time.
The cost is that a refused migration may notice added memory up to a minute later.

**Limits.** Each attempt still loads the indexes on the nodes that have room, until the tenth refusal, so the first attempts of concurrent migrations can all fail.
In the slower run of the tester's script the resident size exceeded `memory` for 1.5 s. That script was not run with the ordered retries.
