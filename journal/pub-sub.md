# Pub/sub

**Problem.** Socket.IO, Celery and Redisson need channels. Redis Cluster sends each PUBLISH to every
node, which at 180 nodes multiplies the traffic by 180. Libraries also rely on a property of that
broadcast: once SUBSCRIBE has returned, a PUBLISH anywhere arrives. Celery subscribes to a task's
result and then sends the task; Redisson subscribes and then tests its lock again.

## Routing between nodes

All but the last option were only reasoned.

| Option | Why not |
| --- | --- |
| Broadcast | Every node's link and control loop would carry every message |
| Each channel has an owner, by its hash | A subscription costs one round trip instead of 180 messages. But a message takes two hops, a third node's failure loses it, one publisher's channels lose their order, and patterns still go everywhere. |
| Subscriptions in etcd | A write per SUBSCRIBE, and none during an outage |
| Shard channels on the log stream, unlogged | A second mechanism, and the delayed feed would add up to 25 ms |
| **The subscriber's node sends its topics to the others, which send back what matches** | Chosen |

The cost is on the other side: each new channel is sent to every node, and takes memory there.
Changes are batched per turn, and a shard channel goes only to the nodes of its shard.

A link is an ordinary client connection to the seed port, with one further command. So it has TLS,
the node login, the limit on unread output and the order of replies and pushes without new code.
Links open at the node's first subscription; a cluster without subscribers has none.

SUBSCRIBE waits for the replies of all links. A link whose oldest request is 1 s old is not waited
for, so a paused node costs 1 s once, instead of once per subscription. A link [checks
which node answers](bug-416-reused-address-duplicates-messages.md), and a starting node [keeps its
messages](bug-417-restarted-node-drops-messages.md) until the links are back.

## Within a node

Copies run on several threads. One broker with a mutex matches a message against the topics of each
port, and appends a pointer to that port's mailbox. The port matches it again against its own
clients. So the lock is held for a time that depends on the ports and patterns, not on the clients.

In Redis the fan-out slows the publisher, because both share a thread. Here a publisher could
outrun another loop, so PUBLISH waits while 1 MiB is queued. The wait ends after 100 ms, or one
stalled loop would stop every publisher of the node.

Patterns were first tested one by one and to their end, as in Redis, because no library that was
read creates thousands. But any user can, and [stalled every node](bug-442-patterns-stall-nodes.md)
that way. Now an index by literal prefix selects them, and each search has a limit. The broker and
the links pass on what they cannot decide, and the subscriber's own port disconnects it.

## Order with writes

A message of a script or a block is an effect of its transaction. A plain PUBLISH has no
transaction, but `SET; PUBLISH` in one pipeline is common, and the SET may still be discarded. So
PUBLISH waits for the earlier replies if any has a barrier, and otherwise for nothing.

## Left out

SUBSCRIBE within MULTI is refused. An EXEC can restart or be refused after its commands have run, and
a RESP2 client would then get messages that it does not expect. Valkey accepts it, but its reply to
several channels does not even fit the array of EXEC.

## CPU time

In `bench/throughput commands` on a busy 32-core VM, a PUBLISH without subscribers took 0.43 and
0.49 µs for 64 bytes, and 27 and 32 µs for 64 KiB. Valkey 9.1 with two replicas, which sends each
message to every node, took 3.7 µs, and 163 and 182 µs. Delivery to subscribers was not timed.

## The replays of Spring and Redisson

Their first tests were written from memory. Reading the sources (`RedisIndexedSessionRepository`,
`RedisSessionExpirationPolicy`, `RedissonLock` and `CommandAsyncService`) showed what they lacked.
Spring reads the setting before it sets `Egx`, and cleans up a set of due sessions each minute.
Redisson probes `WAIT 0 0` and `WAITAOF 0 0 0`, reads `connected_slaves` and `aof_enabled` from
`INFO ALL`, and then follows each script with `WAITAOF 1 N`, not with `WAIT 1`. Its unlock records its
result under a third key. pinkv needed no change. Neither library itself has been run.
