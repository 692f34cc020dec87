# Bounding the memory of all clients

## Problem

Buffers were bounded per connection only: 128 MiB of request, 256 MiB of reply and 64 MiB of unread output. A few
connections could exceed any memory limit.

## Options (reasoned)

| Option | Result |
| --- | --- |
| Disconnect the largest client | Needs messages between event loops, and can leave a write's outcome unknown |
| Wait for memory | Half-received requests deadlock once they hold all of it |
| Reserve a request's announced size | A header of 20 bytes would hold 64 MiB |
| **Charge bytes as they arrive, and refuse the buffer that grows** | The refused request was not executed, and the others finish |

The quota is one atomic counter. Sizes are rounded down to 64 KiB, so ordinary requests never touch it and keep working
when it is full. Unread output pauses a connection once half of the quota is in use, which leaves the other half to clients
that do read. From then on, [output waits in the kernel](bug-173-unread-small-replies-exceed-memory.md). The minimum of 144 MiB admits a request and a reply of the largest value.
On a small node, [thousands of connections lower it](bug-107-memory-limit.md).

A large reply reserves its maximum address space once, because doubling a 128 MiB string is one long copy, and goes to the
socket in 256 KiB parts. Streaming it during execution would bound it further, but a transaction must not wait for a
client, and no byte may leave before the read is confirmed. Disk reads of values over 1 MiB run one at a time per copy,
because their buffers exist before the reply is charged.

Twelve incomplete 60 MiB requests, or twenty readers with 100 MiB of pending replies each, keep a node with
`--memory 256MiB` under 320 MiB (`tests/cluster/test_limits.py`). Watched keys, parsed argument lists and the names that
KEYS collects are not charged.

## Its share of the memory limit

Setting the whole quota aside would take an eighth of the memory from the caches for buffers that are almost always empty, and is impossible below 288 MiB (reasoned).
Instead the bytes in use are subtracted from the copies' budgets at each balancing step, every 100 ms on a busy node. Before, the caches shrank only after the resident
size had passed 85% of the limit. With warm caches, 140 MiB of requests and `--memory 256MiB`, the peak is 221 and 225 MiB, against 241 MiB twice in version 0.1.0 (the caches changed too).
A limit so small that the caches hold less than the buffers need is still exceeded.
