# Bug 255: a paused replica with a wrong clock stalls TTL writes for 2 s

**Found by** an independent tester (model), time and replies. It is a regression of the third fix of bug 16, which stays because that bug was a wrong answer.

**Symptom.** A replica's wall clock was 2 s ahead, and that replica paused. `SET lock A NX PX 1500` returned OK after 2.0 s, and a second client had the lock within
10 ms of that. The history is linearizable, because the TTL counts from the request's arrival. It showed in 3 of 3 trials, and in 0 of 3 each with a right clock and with 0.3.0.
Without a pause, a pipeline of 5,000 SET EX took 1.6 s instead of 0.06 s (0.3.0: 0.12 s; one run each).

**Cause.** While a replica's clock is off, each deadline needs a vote. `ClockMonitor::PublishVote` waits for every member that has a sample, until `kPeerTimeout`,
although two machines agree.

**Fix.** A vote also completes once the new readings of most machines, and at least two, lie within 500 ms of the confirmed time. No reading of the others can move the median outside them.
Copies on one host count once. A new reading that shows a step does not count, so that vote waits for every member, as bug 16 requires.

**Test.** `StoppedClockScenario.PausedReplicaWithAWrongClockDelaysNoDeadline`, for SET PX and TIME. It failed before, with 2,002 ms.

**Cost.** None. Each TTL command of a pipeline still has a vote of its own while a clock is off, which is a cost of bug 16.
