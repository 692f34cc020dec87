# Bug 107: memory limit

Found by an independent tester (model), stress.

**How it showed.** 8,000 MULTI blocks of 60 KB held twice `memory`.

**Cause.** Buffers under 64 KiB were neither charged nor refused.

**Fix.** The buffers that a client can hold indefinitely (MULTI blocks, incomplete requests and watched keys) are charged from 4 KiB on.
Small ones may exceed the limit by an eighth together, so that one large client cannot make every request of a few kilobytes fail.

**Test.** `test_small_queued_and_incomplete_requests_are_limited`. With `memory` at 256 MiB, the tester's script ends at 244 MiB, after a peak of 330 MiB.

**Cost.** Requests of 4 to 64 KiB can be refused, and update a shared counter while they are incomplete. Speed was not measured.

**Not covered.** Up to 64 KiB of unread replies per connection, beyond the kernel's buffer, and the 32 KiB of a client that has not logged in yet.

**Second attempt.** Much of the peak is free heap memory: the requests' input buffers are freed while their MULTI blocks are allocated. While clients use a sixth of the
resident target, the heap is now trimmed whenever it has grown by 4 MiB, at most every 50 ms. Peaks were 266 and 280 MiB before, and 226, 250 and 286 MiB after, so that does not close it.
One arena gave 251 and 267 MiB. The 144 MiB of client memory, 8,000 connections and the idle node take 225 MiB together, which leaves too little.

**Still open.** A burst of such requests can exceed `memory` briefly. The expected failure `clients_exceed_memory.py --load requests` shows it in some runs.
