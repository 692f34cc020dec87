# Bug 378: a slot moved to a shard that had just followed a clock step

Found by a scenario with a new seed. Fixed.

**How it showed.** All clocks of a migration's target jumped by 90 days. The migration waited, as it
should, but finished at the moment at which the target followed the step, a minute later. The slot's
keys with a TTL then expired, although the source's clocks were right.

**Cause.** The target compared the source's time with the interval between its own readings before
and after the request. If it followed the step in between, that interval was 90 days long, and
contained the source's time. The window is one round trip, but a waiting migration keeps asking.

**Fix.** The interval ends at the reading after the reply, and its length comes from the monotonic
clock.

**Test.** `ClockScenario.MigrationWaitsForATargetThatFollowsAStepDuringItsComparison`. Without the fix,
2 of 16 variants moved the slot.
