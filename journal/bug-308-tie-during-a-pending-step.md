# Bug 308: one of two hosts confirmed a time that both had left

**Found by** simulator seed 16,003,409, at commit 71f2405. A tester then showed it on real processes, where an expired key was served for 75 s.

**Symptom.** A shard on two hosts started while all clocks were 90 days behind. The clocks were corrected, and a second later, while the shard delayed that step, one host fell back by the same amount.
The shard then confirmed the old time, and a GET returned a key 1.25 s after its deadline.

**Cause.** A tie between two machines goes to the one that matches the extrapolated time. That was still the time from before the step.

**Fix.** While a step is pending, no tie is broken. A majority, which can include another node or etcd, still decides.

**A regression.** The first version also refused clocks that differ by only 100 to 500 ms, whose vote takes the same path. Nothing then ended the pending step, and an independent tester (model), clocks,
got `TRYAGAIN` for the 89 s observed. Only a larger difference is a tie now. `TwoHostsWithASmallSkewEndAPendingStep` fails without that.

**Rejected** (reasoned). Waiting only for etcd's answer: etcd does not outvote two monotonic clocks, so it would not have corrected this.

**Test.** `ClockConfirmationScenario.OneOfTwoHostsDoesNotConfirmTheTimeThatBothHaveLeft` fails without the fix.

**Cost.** If the clocks of two machines step together and only one returns, requests that need the time get `TRYAGAIN` until they agree or a third machine decides.
