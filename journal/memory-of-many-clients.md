# The memory of many clients

## Problem

Buffers below 64 KiB were neither charged nor refused, so enough connections took a node past its
`memory`: 487 of 256 MiB with 5,000 clients that did not read
([bug 173](bug-173-unread-small-replies-exceed-memory.md)), and 781 MiB in a surge of cold reads.

## What grows with the number of clients

| Memory | Bound now |
| --- | --- |
| The connection itself | 8 KiB each, or 32 KiB with TLS, within a third of what the indexes leave. Further clients are refused, except administrators. Both sizes are estimates. |
| Unsent replies below 64 KiB, and their queue entries | A twelfth of that remainder |
| Values that are loaded ahead, 32 for each connection | 2,048 loads per copy |
| Values of up to 1 MiB that commands read | 8 MiB per copy, in arrival order |

`client_memory.cc` sets the limits of all client quotas. The copies' shares, the staging permits and
the import memory are still separate mechanisms.

## Small replies

| Option | Verdict |
| --- | --- |
| Charge each from 4 KiB on | Tried before: it filled the client memory, and other clients' writes failed |
| Wait for memory | Tried before: [bug 243](bug-243-paused-readers-slow-other-clients.md). The wait depends on the clients that do not read. |
| Count them in the socket layer | Reasoned: exact, but it misses the replies that wait for a commit, and the simulator |
| **Measure all connections of a port now and then** | Chosen. A request pays one subtraction and one test of a flag. |

A measurement follows each eighth of the limit in new replies. Dropping a client that has stopped
reading frees memory without anyone's help, so nothing waits. Its unanswered writes have an unknown
outcome, as after the timeout of 60 s. Replies that wait for a commit cannot be dropped, so past the
limit requests are refused as in any overload.

## Wrong guess

Fixed fractions looked sufficient, and were for a node with empty caches. With full ones, 5,000
clients that read cold values of 60 KB took it to 284 MiB: the caches shrink only every 100 ms. Each
balancing step now grants the clients an eighth of the distance between the resident size and `memory`,
and a port with many small buffers refuses requests beyond that grant.

A grant of a quarter still failed now and then. A shard's loop answered nothing for about 350 ms in
one trace, and its caches cannot shrink meanwhile. Requests that were already admitted also go on to
produce replies. Peak resident size of that load with a `memory` of 256 MiB, in 10 or 12 concurrent
runs on one machine:

| Variant | Peak, MiB | Runs above `memory` |
| --- | --- | --- |
| Grant of a quarter | 241 to 261 | 2 of 10 |
| A quarter, and the caches leave 4 KiB per connection free | 236 to 266 | 2 of 10 |
| An eighth, and the caches leave 8 KiB per connection free | 205 to 224 | 0 of 12 |
| **Grant of an eighth** | 230 to 245 | 0 of 12 |

The third variant was reverted. It shrinks the cache just when a surge needs it, and
`OverloadTest.SerialClientsKeepTheirGoodput` then had 117 replies later than 1 s. The chosen grant is
a margin, not a bound.

## Tests

`test_memory_cgroup.py` runs the primary in a cgroup whose limit is `memory` / 0.85, under five loads
of 5,000 to 14,000 clients. `OverloadTest` has the limit on connections and the dropped readers.

## Not covered

The minimum of 144 MiB for large requests and replies stays, so that the largest value fits. A few
very large values at once can still take a node of under 1 GiB past its `memory`. Cgroup version 2
also counts the kernel's socket buffers, which was not tested.

## Running requests, and a grant for connections

Three things grew outside the limits above:

| Memory | Bound now |
| --- | --- |
| Replies of requests that were admitted before the limit was reached | The monitor refuses the running batches too, at their commit |
| New connections | An accept waits, for up to a second, for a grant of a quarter of the headroom |
| Parsed requests | A congested port [leaves input in the kernel](paused-input.md) |

A measurement now visits only the connections that have been busy since the previous one, and buffers
are always granted a 32nd of `memory`, up to 8 MiB.

**Wrong guess:** that the grant need not cover large buffers, which have a limit of their own. Two
replies of 60 KB are one large buffer, and those grew by 25 MB per step: the peak was 229 to 274 MiB in
ten runs. With one grant for both it is 231 to 243 MiB in six concurrent runs.

So the counted bytes have a bound, but the resident size still has only a margin: the read buffers,
the memory pool and the free heap are not granted. `test_concurrent_keys_share_the_client_memory`
passed nine of nine runs on a busy machine, so the cause of its earlier failures is still unknown.
