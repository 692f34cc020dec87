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

**Third attempt, which closes it.** The minimum of 144 MiB left no room for the connections. 8,000 idle ones take 29 MiB, and their read-ahead, reply buffers and uncharged remainders about as much again.
Beyond 1,000, each connection now lowers that minimum by 12 KiB, to half at most, unless `memory` has room for both. A limit on small buffers alone would have missed requests of 70 KB.

On an overloaded machine, the peak was 282 MiB before. Afterwards it was 159, 166, 189 and 249 MiB, and 229 MiB with values of 70 KB.

**Its tests.** `test_thousands_of_queued_requests` and `ClosingConnectionTest.ThousandsOfConnectionsLowerTheClientMemoryLimitOfASmallNode`.

**Its cost.** With over 1,000 connections, a small node refuses large requests sooner. At 72 MiB, the largest value still fits in a request or a reply, but not in both at once.

**The tests' bounds.** `check_resident_size` still allows 64 MiB above `memory` in three tests, and the value's 40 MiB more in one. They have never demanded `memory` itself. Three runs each peaked at 202 to 209 MiB with slow readers,
235 to 252 MiB with KEYS and 236 to 242 MiB with a value of 40 MiB. But [earlier runs](loosened-tests.md) reached 262, 273 and 308 MiB, and nothing on their paths has changed. That remainder counts as [bug 173](bug-173-unread-small-replies-exceed-memory.md).
