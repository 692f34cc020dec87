# Bug 202: two copies on one host confirmed each other's drift

**Found by** an independent tester (model), request records.

**Symptom.** The shared host ran 10% fast while the other was down. When that returned, the drifted time won, and a key with `EX 55` lasted 51 s.

**Cause.** A confirmation by the own host counted as evidence, so the third fix of bug 14 never discarded the extrapolation.

**Fix.** Evidence from another machine has its own timestamp. An extrapolation that has gone 4 s without it is marked as unobserved, and cannot decide a tie alone.

**Rejected** (reasoned). Withholding such an extrapolation from readings: a restarted copy on the same host needs it.

**Test.** `ClockConfirmationScenario.CopiesOnOneHostDoNotObserveEachOthersClock`, whose error was 3.2 s before.

**Cost.** On two hosts without a third machine, a host that returns with a wrong clock after over 4 s leaves the time unconfirmed until the clock is corrected.
