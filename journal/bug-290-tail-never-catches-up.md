# Bug 290: a migration's tail never caught up

A lead from earlier tests, reproduced by a developer (model). Fixed.

**How it showed.** Four clients repeated a ZRANGESTORE of 5,000 members of 300 bytes in a migrating slot. The migration stayed at 100% without a detail, and never tried a hold.
It needs a target that takes the log more slowly than the source writes it. Traffic shaping on the source's addresses showed it, and so did a lower CPU priority of the target's nodes.
With a target that kept up, similar loads let it finish in 11 to 21 s. In two more, with commands of 20 to 50 s, holds kept timing out for the 45 s that were observed; that looks like the wait of [bug 99](bug-099-handoff-starves.md). After the fix, on a less loaded machine, those two loads took 28 and 39 s.

**Cause.** Nothing coupled the source's writes to the tail. The exporter's catch-up ended only below 512 KiB of lag, and the primary tried a hold only below 32 MiB.

**Fix.**

- Every 2 s the target reads the source's applied address. If the tail is over 2 s behind and has gained nothing for 4 s, `TailPacer` asks the source's primary to limit its log to half of the tail's rate.
  That is the limit of [bug 140](bug-140-move-under-load.md), with its floor. It expires 0.5 s after the last request, and a tail that receives nothing asks for none.
- The catch-up accepts a quarter more lag after each pass that gains nothing.

The target decides because the tail alternates between the exporter and the primary, and either would forget the limit at each change.

**Failed attempt.** Raising the limit as soon as the tail was within 2 s kept the tail saturated, and the scenario had no handoff in 60 s. It now rises after 10 s without such a lag.

**Rejected, by reasoning.** Holding the migrating slots until the backlog is sent would stop their reads too, for as long as the backlog takes.

**Result.** With the shaped link, one run each on an overloaded machine: unfinished after 120 s before, and 89 s after, in which a writer in a migrating slot waited at most 1.4 s.
With the lower CPU priority, the target's primary changed twice, and the migration finished only after the load ended at 90 s.

**Tests.** `HandoffProgressScenario.WritesThatOutrunTheTailAreSlowed` and `TailPacerTest`.

**Cost.** All writes of the source shard are slowed, also those to slots that stay: from about 5 to 1.6 ZRANGESTOREs per second in that run. `PlanExportRequest` has an optional payload at format level 4.

**Limits.** Nothing is paced below format level 4, or if the tail is over 16 times slower than the writes. A lease that exceeds the cap first is still revoked, as in bug 140.

**A regression.** An independent tester (model), imports, paused etcd during a tail. Each round then waited 2 s for etcd, which looked like lag, and the source's writes fell to as little as an eighth of a rate that the link could carry.
The limit is now dropped while the migration cannot be confirmed. `WritesAreNotSlowedWhileNoHandoffCanBeConfirmed` fails without that.
Pacing then starts anew: in one run it resumed 14 s after etcd had returned, and the migration took 57 s more instead of 2 s.
