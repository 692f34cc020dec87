# Bug 391: a congested port held all replies of a multiplexer

Found by a model that read the input path. It was never released.

**Symptom.** After a `TRYAGAIN` that an overload did not cause, or a `MOVED` that a new primary
repeated, a multiplexer got no reply until the congestion had ended or 8,192 replies were waiting.
Its requests on that slot were refused for as long. In the simulator the first reply came 1 s after
the end of a congestion of 1.2 s.

**Cause.** Such a connection drains its input: it holds its replies until its waits for input add up
to about a second. With [paused input](paused-input.md) the next request is in the kernel whenever
the connection asks for it, so it never waits.

**Fix.** The time from the first to the last arrival of a paused input counts as waiting, unless flow
control has stopped the sender. Once the second is over, draining ends at the next request boundary
instead of at a timer, which the next input would cancel.

**Test.** `OverloadTest.CongestedPortReleasesTheHeldRepliesOfAMultiplexer`.
