# Bug 199: one machine's clock voted twice, as a node and as etcd

**Found by** an independent tester (model), request records.

**Symptom.** etcd ran on the nodes' machines under host names, and the nodes advertised addresses. With two machines answering, one wall clock stepped by 90 days, and a minute later a
30-day key was gone. The first fix of bug 14 introduced this, by asking etcd in every tie.

**Cause.** An etcd member counted as a third machine if its host had another spelling. Its vote then outranked two monotonic clocks that showed which wall clock had stepped.

**Fix.** Hosts are compared by their resolved addresses, and a loopback address belongs to the own machine. That cannot recognize a second interface or a load balancer, so etcd also has no
vote against two machines' agreeing extrapolations.

**Tests.** `EtcdClientTest.RecognizesAnExcludedHostUnderAnotherName` and `ClockConfirmationScenario.EtcdDoesNotOutvoteTwoMonotonicClocks`. Both failed before.

**Cost.** If both machines were wrong and only one is corrected, etcd no longer moves the shard's time; the other's correction or a third node does.

**Second fix.** A member behind an address of its own still voted for its host's clock after a pause of 20 s. That was wrongly taken to be indistinguishable from the other node's clocks running fast.
That node would have noticed a jump, and no drift gains a quarter of the elapsed time. So if two clocks agree in one reading, differ by that much and by over a second in the next, and the later one has had
no step or stall, the earlier one has stood still. etcd has no vote for it until they agree again. Test: `ClockConfirmationScenario.EtcdDoesNotVoteForAClockThatStoodStill`, which failed before in all four variants.

**Its cost.** The time is then unconfirmed until the clock is corrected or a third node answers. Format level 4: a reading carries the time since the last discontinuity, so that the paused copy reaches the same result.

An independent tester (model), clocks, showed that this missed a clock that was already over 0.5 s late, because only the first reading after an agreement counted. Each reading is now compared
with the previous one. `EtcdDoesNotVoteForALateClockThatStandsStillAgain` fails without that.

**What stayed open.** Such a member counted as another machine when its host drifts. On real processes, the shard adopted a clock that was 3 s ahead.
The nodes get the same readings as if etcd had a third machine and the other node's clocks had run slow: etcd's API does not identify a machine. By reading, a pause still wins too if the other node stalls during it,
if either node restarts before the clock is corrected, or if it is under a quarter of the time between two readings.

| Rejected (reasoned) | Why |
| --- | --- |
| Never let etcd break a tie | It ends the case, but breaks the promise that a third machine decides. `OneOfTwoMachinesDrifts` requires that. |
| Compare etcd's address with the nodes' interfaces | It misses containers, NAT and load balancers. |

## Third fix: etcd has no vote

The first rejection was the mistake: it kept a wrong answer to avoid an error. Three patches had each
tried to infer whether etcd shares a clock, and the readings cannot show that. Now only nodes vote,
whose hosts are known. That deleted the measurement, the resolution of host names, the refutation, and
the detection of stopped clocks, which served only to refute etcd.

Asking etcd had a second effect: it gave the witnesses three check intervals before one machine's
monotonic clock decided a tie. `HaveWitnessesFailed` keeps that delay. The remaining behavior is that
of the old version with etcd on the nodes' own addresses.

`ClockMonitor` had 816 lines. The polling and the queries over its samples are now `ClockSampler`.

**Cost.** With three nodes, one down and one with a drifted, paused or freshly booted wrong clock,
commands that depend on the time get `TRYAGAIN` until a third node answers or the clock is corrected.

**Tests.** `EtcdDoesNotVoteForTheDriftOfItsMachine` fails with the vote. `OneOfTwoMachinesDrifts` and
five others let etcd decide. They now give that part to a third machine's node, and expect `TRYAGAIN`
without one, although etcd answers.
