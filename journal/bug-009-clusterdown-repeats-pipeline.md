# Bug 9: one shard's CLUSTERDOWN makes redis-py repeat writes on healthy shards

**Found by** an independent tester (model), retries. With one of two shards down for 12 s, a pipeline's single INCR on the other shard ran twice, without an error.

**Cause.** A slot without a reachable primary got `CLUSTERDOWN`. By default Valkey then refuses on every node, so redis-py assumes that nothing ran, and repeats the whole pipeline.

**Fix.** Such a request gets `TRYAGAIN`, on which redis-py repeats only that command. Topology commands still answer `CLUSTERDOWN`.

| Rejected | Why (reasoned) |
| --- | --- |
| `CLUSTERDOWN` for a lone request | A pipeline's part for one shard is often a single request, as in the tester's script. |
| `MOVED` to another voter | If that one is dead, the connection error repeats the pipeline too. |

**Test.** `RequestOrderTest.RoutingTimeoutRefusesTheWholePipelineButNotItsRetry`. `LimitsConnectionsAndSharesOneRoutingTimeout` expected `CLUSTERDOWN`, and now expects `TRYAGAIN`.

**Cost.** redis-py and ioredis read the topology again on `CLUSTERDOWN`, but not on `TRYAGAIN`. Without a timeout, they stay with a primary that only they can reach until the partition ends.
