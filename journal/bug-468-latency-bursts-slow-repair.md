# Bug 468: short latency bursts cut a repair to a quarter of its rate

Found by an independent tester (model), limits.

**How it showed.** The primary's link has 8 ms more latency for 0.4 s of every 2 s, unrelated to the
repair. The repair ran at 12 MB/s instead of 39 to 46. At that rate a shard of 150 GB has two copies
for 3.5 hours. With a burst every second it ran at 9 MB/s.

**Cause.** Both of a link's controllers took every delay for their own queue. `RepairFloor` fell by a
quarter for each delayed 100 ms, and recovered by 1 MB/s per second. `LinkController` fell to its
minimum within one burst, so migrations suffered more: their files pass six such controllers.

**Fix.** Before it lowers a rate, the controller nearly stops the transfers for about 50 ms. Only a
delay that then falls is congestion. Later bursts of the size of those that did not fall need no
probe. A repair's link floor is now a mode of that controller. [The link
controller](link-controller.md#delays-that-the-transfer-does-not-cause) has the design and the numbers.

**Failed attempts.** The proposed fix, undoing decreases that had not lowered the delay, reached 90%
of a link in a model with one controller. With one at each end it had 39 to 68%, and in a chain 18 to
25%: each end's decreases look like a saturated link to the other. A fixed floor would bring back
bug 327 (reasoned).

**Cost.** A probe per congestion takes 2% of a quiet link. Where bursts occur, a real queue is also
tolerated for their duration, at most 1 s. In the model that raises the mean queue of a full link from
about 1 ms to 1 to 5 ms.

**Tests.** `TransferRateScenario.RepairKeepsItsRateThroughUnrelatedLatencyBursts` had 8 MB/s before,
and has 43 to 48 over 16 seeds. `LinkControllerTest.UnrelatedLatencyBurstsDoNotRatchetRateDown` has
other patterns, and `RepairYieldsToASaturatedLinkDespiteBursts` the opposite case.
The reproduction on real processes, which is not kept because it depends on timing, ran at 49 and 59 MB/s on a busy machine.
