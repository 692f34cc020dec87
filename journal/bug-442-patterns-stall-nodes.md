# Bug 442: pattern subscriptions stalled every node

Found by two independent testers (models): secured clusters and data types. Fixed.

**Effect.** `readonly` subscribed to 50,000 patterns of 1 KiB. Each ordinary PUBLISH then stopped
every node for seconds, and almost no SET succeeded. Twenty patterns and one channel of 64 KiB
stopped a node for 10 s. Patterns go to every node, so a failover did not help.

**Cause.** Each message was matched against every pattern, to its end, up to three times: for the
reply of PUBLISH, under the broker's lock, and in the port's hub. Keyspace events take that path too.

**Fix.** Matching is counted in steps, and no search runs without a limit.

| Where | Limit | Past it |
| --- | --- | --- |
| The broker, under its lock | 2,048 steps, about 8 µs | Every port with a pattern gets the message |
| The links' hub | The `MatchBudget` | Every node with a pattern gets it |
| A port's hub, and the reply of PUBLISH | The `MatchBudget`: 2 million steps per message, and a tenth of a core beyond 8,192 per message | The subscribers who cause half of the steps are disconnected, and the search is repeated |

So only the subscriber's own port, which knows who is responsible, has to decide. An index by literal
prefix keeps applications with many patterns like `user:42:*` away from these limits. In a port's hub,
simple patterns have another 500,000 free steps per message, because the limits above alone
[disconnected ordinary subscribers](bug-554-simple-patterns-are-disconnected.md).

The other loops over patterns now yield: PSUBSCRIBE, PUNSUBSCRIBE, the fan-out, the removal after a
close, and a link's list of topics. A message that arrives within a long PUNSUBSCRIBE becomes a part
of its reply, or it would follow the confirmation that ends its subscription.

**Rejected, by reasoning.**

- Yielding alone protects the writes, but 200 patterns still take a minute per message. The port's
  other subscribers, and a script that publishes while it holds its keys, would wait for that.
- A limit on the count misses the twenty patterns, and a limit per subscriber misses many
  connections.
- A limit per message alone leaves 8 ms per PUBLISH to someone who stays just below it.
- A linear matcher needs a table per pattern, and the number of patterns remains.
- The length of the patterns is a poor measure of who is responsible: 100,000 patterns with literal
  prefixes cost nothing.

**Measured** once each, on three nodes with `memory` 32 GiB, on a machine with a load of about 100
on 32 cores. One ordinary subscriber on the same port got every message, and no shard failed over.

| Patterns | Messages | Slowest PING, ms: subscribing; publishing; closing | Until the ordinary subscriber had all |
| --- | --- | --- | --- |
| 200 of 1 KiB | 10, channel of 64 KiB | 8; 99; 10 | 0.14 s |
| The same on 200 connections | 10, channel of 64 KiB | 48; 83; 8 | 6.0 s |
| 500,000 of 1 KiB | 40 | 40; 63; 9 | 12.9 s |
| 500,000 like `*123*` | 1,000 | 31; 122; 8 | 4.2 s |
| 55 of 1 KiB, below the limit of a message | 4,000 | 1; 22; 7 | 0.26 s |
| 20,000 that all match | 6 of 1 MiB | 20; 47; 40 | 0.39 s |
| 500,000 like `user:123:*` | 4,000 | 32; 12; 30 | 0.06 s |

**Cost.** A port where over 6,000 simple patterns, or a few complex ones, apply to each message used
to be slow, and now loses subscribers once the excess takes over a tenth of a core. The reply of that PUBLISH may count too
few receivers. The port's other messages wait while the patterns are removed, as the last column
shows, and past 32 MiB their subscribers are disconnected too.

**Tests.** `SubscriptionTableTest`, and in `SubscribersTest`,
`ExpensivePatternsDisconnectOnlyTheirSubscriber` and the two after it.
