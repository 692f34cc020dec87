# Bug 173: unread small replies exceed memory

Found by an independent tester (model), clients.

**How it shows.** Clients that pipeline reads with replies under 64 KiB, and do not read them, keep 1 MiB each. 1,000 of them gave 1,123 MiB resident
with `memory` at 256 MiB.

**Cause.** The limit of 64 KiB under memory pressure applied only to the socket's queue. Replies that wait for their barrier are held before that queue,
up to 1 MiB whatever the quota.

**Fix.** While half of the client memory is in use, a connection whose replies reach 64 KiB executes nothing until the held ones are sent. It also
keeps no empty reply buffer then.

**Test.** `ClosingConnectionTest.SmallUnreadRepliesStayWithinTheClientMemory`, which fails without the change.

**Cost.** Under memory pressure a pipeline waits for a barrier after every 64 KiB of replies. Each such connection can still hold 64 KiB and one small reply.
The same 1,000 clients now give 298 MiB resident, which is still above `memory`: the client memory is at least 144 MiB, whatever that setting.

**Second fix.** 2,000 such clients still kept the node above `memory`, with two replies each. While half of the client memory is in use, a connection now waits after
every 4 KiB of replies until the kernel has them. After one reply of that size, it waits until the kernel has sent it, so that the next one fits there too.
A partly sent batch stays charged in full, an idle connection keeps 8 KiB of reply buffer instead of 64 KiB, and the heap is trimmed sooner ([bug 107](bug-107-memory-limit.md)).

| 2,000 clients, `memory` at 256 MiB | Peak, MiB | After 8 or 15 s |
| --- | --- | --- |
| Before | 415, 492 | 375, 379 |
| The waits and the smaller idle buffer | 276 | 175 |
| Also the full charge | 236 to 288 | 169 to 189 |
| Also charges rounded to the nearest 64 KiB (not kept) | 236 to 267 | 169 to 221 |
| **The earlier trims instead** | 210 to 233 | 145 to 164 |

`ClosingConnectionTest.FurtherUnreadPipelinesAddNothingToScarceClientMemory` fails without the waits. The kernel's queue, the charge and the trims have no test of their own.
The waits after 4 KiB, and for the kernel, starved other clients. [Bug 243](bug-243-paused-readers-slow-other-clients.md) removed both.

**Still open.** A reply under 64 KiB is neither charged nor refused, so enough connections exceed `memory`. A load of 9,900 clients with five reads each peaked at 273 MiB once, and then stopped showing it,
probably because the kernel took all their replies. That was no fix: on an overloaded machine, 2,000 clients with 200 reads each peaked at 292 MiB, with the lower limit of [bug 107](bug-107-memory-limit.md) in place.
The expected failure `clients_exceed_memory.py` has that load again, and shows the bug in some runs.

**Third attempt, not kept.** The peak depends on how much the kernel takes. With the default socket buffers, 2,000 and 4,000 clients peaked at 138 to 166 MiB. With `tcp_rmem` and `tcp_wmem`
limited to 64 KiB, the bug showed in every run. The attempt charged unsent replies from 4 KiB on, and refused a read whose reply of 4 to 64 KiB did not fit.

| Socket buffers of 64 KiB, `memory` at 256 MiB | Peak before, MiB | With the attempt |
| --- | --- | --- |
| 2,000 clients | 264, 265 | Not recorded |
| 2,000 clients, replicas paused for 0.7 s | 282 | 273 |
| 5,000 clients | 487 | 246 |

It still exceeded `memory`, probably because 2,000 clients leave a client memory of 132 MiB, and a reply is copied from its queue to the socket's. And the new charges filled that limit, so another client's
SET of 100 KB was refused. A read could wait for memory instead, but the last such wait caused bug 243.

Concurrent large replies can also exceed `memory`,
because the value that is being read and the free heap memory come on top of the client memory's minimum.

**Fourth attempt, which closes it for many clients.** See [the memory of many clients](memory-of-many-clients.md).
