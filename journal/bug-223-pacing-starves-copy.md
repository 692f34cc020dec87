# Bug 223: pacing starves a large COPY, which keeps its keys locked

Found by an independent tester (model), recovery and pacing.

**How it showed.** While a transfer paced the shard's writes, a COPY of 100,000 members beside 8 other writers ended only with the transfer. Requests on its two keys waited as long.

**Cause.** Each spill polled for a moment in which the rate limit was not exceeded, and the throttle's queued writers took every new credit first.

**Fix.** Spills may exceed the limit at half of its rate. They still count against it, so the other writers get the rest.
Joining the queue would give a transaction that holds locks one spill of 32 KiB for each round of all writers.

**Test.** `MemoryAdmissionTest.SpillsGetHalfOfALimitedWriteRate`. In one run of the tester's script, the COPY took 12.9 s.

**Cost.** Beside such a command, paced writers get about half of the limited rate.
