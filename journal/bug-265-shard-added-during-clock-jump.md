# Bug 265: a shard that was added during a short clock jump expired the keys that it imported

Found by a developer (model), from a lead. Fixed.

**How it showed.** All wall clocks were 90 days ahead for 15 s, during which a shard was added and a slot migrated to it. A key with a TTL of 30 days was gone.
With the shard added before the jump, it stayed.

**Cause.** A shard [delays a step](bug-015-short-jump-of-most-clocks.md) by comparing it with its copies' earlier time. New copies have none, so they adopt the
wrong time. A migration protected the target from the source's time, but not the source's keys from the target's.

**Fix.** Before each run of a migration, the target's primary reads the clock of the source's primary. It compares the times that both have last confirmed, and
retries while they differ by over a second. That also covers a target whose copies all restarted during a jump, and one on machines with wrong clocks.

| Rejected (reasoned) | Why |
| --- | --- |
| A new copy inherits the time of its node's other copies | A new shard is usually on new nodes |
| The source refuses while its time is unconfirmed | Its clocks may return before the target's |
| The source's time in `ExportPlan` | It saves a round trip, but needs format level 4. 0.3.0 answers a `ClockRequest`. |

**Test.** `ClockScenario.ShardThatIsAddedDuringAShortJumpImportsOnlyAtTheSourcesTime` failed before. The run on real processes holds.

**Limit** (by reading). To the new shard the clocks' return is a step, from which it expects a return for an hour. It follows a second jump by the same amount at once.

**Cost.** One connection and round trip per run. Such a migration waits for up to a minute after the clocks have returned. Slots cannot leave a shard that has followed
wrong clocks until they are corrected, nor one whose primary has never had a confirmed time.
