# Bug 72: pipeline burst deposes primary

Found by an independent tester (model), guards.

**How it shows.** A burst of pipelines deposes the primary and doubles its memory.

**Cause.** One turn read up to 512 KiB from each of up to 4,096 sockets, and nothing bounded the sum of these buffers.

**Fix.** The client sockets of a loop read at most 4 MiB per turn. The others wait in a queue, because the poller is edge-triggered. While they buffer
over 16 MiB together, each reads only 4 KiB ahead, or as much as its incomplete request has, so TCP slows the senders. Seed ports now use the same
path.

**Rejected.** A fixed read-ahead of 64 KiB would still allow 1.2 GiB for 10,000 connections. Neither it nor re-arming skipped sockets in epoll, which
loses their order, was built.

**Test.** `UringRuntimeTest.DeferredInputIsBoundedPerTurnAndInMemory`, which failed before.

**Cost.** Above 16 MiB of buffered input, pipelines execute in smaller batches. Requests to a seed port wait for the loop's tick. Throughput was not
measured.
