# Admission control

## Problem

At 1.75 times its capacity, from clients with a timeout of 1 s, a shard answered 1 to 4% of that
capacity in time (bug 335). Every queue was first-in, first-out and unbounded, so every request was
executed just after its client had given up. Clients that timed out on one held key also filled the
port, and their writes executed later (bug 336).

## What makes it hard

1. **The queue is not in one place.** With data four times the memory it is in the disk, and the
   scheduler's queues are empty. With a multiplexer it is in the socket's buffer.
2. **A bulk load looks like an overload.** A pipeline of a million requests waits behind itself for
   seconds, and its client is content.
3. **The rule of pipeline order** held a connection's replies for up to a second after each refusal.
   That is the clients' timeout, so refusing would have caused the collapse that it should prevent.
4. **Stock clients retry `TRYAGAIN`** up to 16 times.

## Detection

| Option | Verdict |
| --- | --- |
| One deadline for every request | Reasoned: it refuses after every pause of the process and in every bulk load. |
| One adaptive limit on requests in flight, by Little's law | Reasoned: if 95% of the requests hit the cache, a mean of 100 ms is 2 s for the others. |
| Serve the newest first | Reasoned: a closed loop of patient clients starves its oldest forever. |
| **A standing delay in any one queue, then a short limit** | Chosen. It is CoDel's idea, with two thresholds. |

The entry threshold of 400 ms keeps patient clients free of errors, and still stops a growing queue
before 1 s. The limit of 100 ms afterwards fits GLIDE's default timeout of 250 ms. The delay must
not be falling, so the backlog after a failover drains without refusals. The cost of two thresholds:
a closed loop whose delay is between them stays refused once a hiccup has started an overload.

A request cannot leave the disk's queue or the log, so those waits are predicted as the queue's
length over its recent rate. Refusing by the age of the oldest entry would admit 3.5 times the limit
before the first refusal. The scheduler did not change.

The arrival time is when epoll first reported the input. Bytes that stay in the kernel keep that
time. `SO_TIMESTAMP` was not tried: it gives the time of the last packet of a read, and needs `recvmsg`.

## Bulk loads and multiplexers

They cannot be told apart in general. Three rules protect loads that worked before:

- A pipeline is judged once, at its first batch.
- A connection is a multiplexer only after 250 ms of input that began at request boundaries, was not
  slowed by flow control, and arrived while replies were outstanding. `redis-cli --pipe` and a packed
  pipeline fill the buffers at once instead.
- It takes three multiplexers with a standing backlog. `Promise.all` of a million calls is an
  open-loop overload by every measure, but alone it delays only itself.

So one or two multiplexers that overload a shard get latency instead of refusals, as on Valkey. So do
any number that [connect with a large backlog](bug-514-throttled-fleet-stays-behind.md).

A multiplexer's input also gets old while its own batches wait for the disk. For 100 ms after such a
batch, that age [refuses only disk reads](bug-486-disk-overload-refuses-cached-keys.md).

## Pipeline order

| Option | Verdict, reasoned |
| --- | --- |
| `PipelineRefusals` as it is | Holds a multiplexer's replies for a second. |
| Refuse the whole connection until its pipeline ends | All connections cross the limit together, and the shard then idles for a second. |
| Cover only the input that arrived before the error was sent | Reorders a redis-py pipeline whose thread loses the interpreter lock between two sends. |
| **The same pauses as before, but new input releases the hold** | Chosen |

The required pause starts at 250 ms and shrinks with the time that a client sends without waiting,
also before any refusal. At 0 only the exact rule is left, and a multiplexer's slots are refused just
as long as their errors are unsent. A busy slot is therefore refused first. A pause is measured up to
the previous poll for input, so a pause of the server does not end a pipeline.

Since [bug 415](bug-415-back-to-back-pipelines-reorder.md) that estimate only recognizes multiplexers, and
order follows [one rule for all refusals](pipeline-order.md).

## Retries

The first version answered only `TRYAGAIN`. `bench/sale` at 3.5 times the capacity, with disks of 500
IOPS, on a machine whose load exceeded its cores, one run each:

| Clients | Before | `TRYAGAIN` only | Refusals per answer |
| --- | --- | --- | --- |
| Serial, retry at once | Not comparable | 77% | 13 |
| Pipelines of 16, retry at once | Not comparable | 94% | 60 |
| Multiplexers, retry after 100 ms | 19% | 58% | 15 |

Two of the earlier runs had measured their capacity with a cold cache, and showed 192 and 334%.

Most admitted requests were retries with little time left, so they ended after their deadline. And
on a CPU-bound shard so many refusals would cost more than the answers. After a second, the code is
now `TRYAGAINLATER`, which no stock client retries. A token bucket for `TRYAGAIN` was the
alternative. It bounds the retries sooner, but mixes both codes in one pipeline.

The multiplexers had a second cause. The disk's queue counted only from 32 batches on, which 32
connections never reach, so they kept 1,024 requests in it. In an overload it now counts from 4.

## Keys, abandoned requests and connections

A key's queue refuses new requests above 256 waiters and 250 ms. A count alone would refuse bursts,
and an age alone every request behind a script. A held slot is exempt, because a handoff is planned.

A write that waits for admission or a lock is dropped like a read: at once after a reset, and after a
second if the client has only closed. A write that has begun still finishes.

A fixed rate of accepts was rejected (reasoned): the kernel's backlog would become the queue that
serves only clients who have left, and administrators would wait in it. Accepts and handshakes share
a scheduling group instead, and a handshake is skipped if its client has closed.

## Results

[docs/overload.md](earlier-measurements.md#overload) has the figures. With stock clients, each failed
request took 1.0 to 1.2 attempts. The first 1.5 s of a surge are mostly lost: the disk's queue grows
past the timeout before the overload is recognized. A pipeline also waits for the slowest of three
disks, while the prediction is for their sum. The cost on the hot path was not measured.

## A saturated CPU is not solved

[Paused input](paused-input.md) continues from here.

| Step | Result at 3.5×, on a quarter of a core |
| --- | --- |
| One limit of 100 ms | Serial clients: 6%. Refusing one costs about half as much as serving it, and 5,000 of them came back every 260 ms. Pipelines: about 4%, and none for 8 s after the surge. |
| Waiting clients are refused at 600 ms and answered at 850 ms; the time in the listener's backlog counts; a closed connection's old input is dropped | 25% and 6%. The serial run also hit the memory limit of connections. The backlog held only clients that had left. |
| A backlog of 128 while its wait exceeds 500 ms | Not measured alone |

The load of bug 335 has 3,200 connections that send one request per packet. It kept 2 to 25%, and
about 13% in the last run. In its profile `recv` takes 25% of the process, half of that for the ACKs,
and the requests' tasks 22%: a socket is read for every packet, even while its connection waits in the
scheduler's queue. The next step is to leave that input in the kernel until the connection's turn.
`InputTimer` would then have to count arrivals instead of reads.

A first version also kept refusing after that surge, for at least 20 s. The idle buffers of the
connections counted as exhausted memory, which refusals do not free. Only busy connections count now.
