# Bug 468: short latency bursts cut a repair to a quarter of its rate

Found by an independent tester (model), limits. Open; no fix has been attempted.

**How it shows.** The primary's link has 8 ms more latency for 0.4 s of every 2 s, unrelated to the
repair. The repair runs at 12 MB/s instead of 39 to 46. At that rate a shard of 150 GB has two
copies for 3.5 hours. Five later runs of that pattern had 26 to 38 MB/s, two of them on 0.5. So the
test has a burst every second, which gave 9 MB/s.

**Suspected cause,** from reading. `RepairFloor::RecordDelay` lowers the floor by a quarter after
any two delayed windows, and raises it by only 1 MB/s per second.

**Proposed fix.** Undoing a decrease that has not lowered the delay.

**Tempting, but wrong** (reasoned). A fixed floor would bring back bug 327.

**Test.** `tests/known_bugs/cases/latency_bursts_slow_repair.py`, an expected failure that may miss,
because it depends on timing or load.
