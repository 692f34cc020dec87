# Bug 17: above 300 ms of round trip, a clock step or a restart stopped the shard

**Found by** two independent testers (models), history and migration.

**Symptom.** At 340 ms of round trip, after an 80 ms step on the primary, every request got `TRYAGAIN` until the links were fast again. No clock condition was raised.

**Cause.** A reading that took over 300 ms counted as a failure, so the copy also assumed that it had no quorum. Every command needed an agreed time.

**Fix.** A reading is a range of offsets. It votes if both ends are within 400 ms of the result, which allows 800 ms of symmetric round trip. A wider
one still verifies a gap-free extrapolation, if both ends are within 900 ms. Beyond that the copy asks other nodes and etcd, raises `unconfirmed_clock`,
and serves the requests that do not depend on the time.

**Tests.** `ClockConfirmationScenario`: `SlowLinksConfirmASmallStep`, `SlowLinksConfirmARestartedCopy`, `SlowRequestsDoNotHideAJumpOfBothClocks`; `ClockVoteTest`.

**Cost.** If every other machine is over 900 ms away in one direction for 4 s, requests that depend on the time wait, even without a clock fault.

**Rejected.** Confirming whatever lies in the range: both clocks jump by 1.5 s, a request takes 1.6 s, and the range includes zero. The first version
made that mistake indirectly, by taking a peer's equally wide extrapolation as the tie-breaker. The third test found it.
