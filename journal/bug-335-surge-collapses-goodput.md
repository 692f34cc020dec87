# Bugs 335 and 336: a surge collapses the goodput, and abandoned writes fill the port

Found by a reviewer (model), with load tests.

**Symptom.** At 1.75 times its capacity a shard answered 1 to 4% of that capacity within 1 s. Clients
that timed out on one held key used up all 10,000 connections, and their writes executed later.

**Cause.** No queue had a deadline, and a write was never dropped, even if it only waited for a lock.

**Fix.** [Admission control](admission-control.md).

**Still open.** With [paused input](paused-input.md), a shard whose CPU is the limit no longer collapses, but mostly keeps less than 90%.

**Tests.** `OverloadTest`, `OverloadDetectorTest` and `bench/sale`.
