# Bug 194: a clock jump beside a silent replica stalls writes

Found by an independent tester (model), voters and clocks. A regression since 0.3.0. Fixed.

**How it showed.** A replica was paused, and 0.4 s later the primary's wall clock stepped by 2 s. Writes with a TTL waited 3.6 s.

**Cause.** A tie was decided, and a requested vote completed, only after every member had answered or failed. The silent member's first timeout
belonged to the round before the jump, so the wait was up to twice `kPeerTimeout`.

**Fix.** From 200 ms after the start of a round, a pending member is not awaited if the extrapolations of two machines agree
(`MustWaitForMember`).

**Failed attempt.** Only deciding the tie early left the stall: a corrected clock is provisional, so each new deadline also waits for a vote.

**Test.** `ClockConfirmationScenario.AgreeingExtrapolationsDoNotWaitForASilentMember` failed before the change. In one run of the tester's script
the wait was 0.2 s.

**Cost.** None measured. Without two agreeing extrapolations, as after a pause of the primary, the wait remains.
