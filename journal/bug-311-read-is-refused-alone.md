# Bug 311: a pipelined request is refused alone

**Found by** an independent tester (model), on real processes.

**Symptom.** After one pause of the primary, the pipeline `SET lock mine NX EX 600`, `DELIFEQ lock
mine`, `GET lock` got `MOVED`, `0`, `"other"`. The client repeated the SET on the new primary, so the
unlock preceded its lock. Stock redis-py showed it in 40 of 240 pipelines.

**Cause.** The fix of [bug 8](bug-008-pipeline-runs-after-refusal.md) checked for an earlier refusal
when a request starts and when it commits. It missed the third state: a read that has executed and
whose reply is held. That was harmless while later reads always had a later round, and so failed
too. Since [bug 253](bug-253-pipeline-outlives-clock-check.md), a read after a current clock check
needs no round unless it has used the time. So the barriers of one pipeline are not monotonic.

Two more triggers were suspected. Both were real, in the simulator:

| First read fails because | Later read of the slot, before the fix |
| --- | --- |
| Its round is never confirmed | `0` and `"other"` after `MOVED` |
| It saw another client's write, which the successor discarded | nil after `MOVED` |
| It saw a key alive by an outdated time; no failover at all | The value, after `TRYAGAIN` |

**Fix.** Refusing a held read records the number of finished replies with the slot's refusal. Every
held read of that slot below the number gets the same error, whatever its barrier says. The rule and
its three checks are stated at the top of `pipeline_refusals.h`.

| Rejected (reasoned) | Why |
| --- | --- |
| Make each barrier at least as strict as its predecessor's | A timeout refuses a read whose barrier passes a moment later, and then the next one passes. |
| Give the later reads an unreachable round, as `DiscardWrites` does | On a primary that keeps its role, each pipeline would wait 8 s. A later write on another slot would also "confirm" them. |
| Mark the later replies when the first is refused | Quadratic for 8,192 held replies on different slots. |

**Tests.** All three failed before: `RequestOrderTest.UnconfirmedReadIsRefusedWithTheLaterReadsOfItsSlot`,
`RequestOrderTest.ReadOfADiscardedWriteIsRefusedWithTheLaterReadsOfItsSlot` and
`StoppedClockScenario.OutdatedReadIsRefusedWithTheLaterReadsOfItsSlot`.

**Cost.** One test for emptiness per reply.
