# Outages as stock clients see them

`bench/client-outages` runs ioredis 6.2, node-redis 6.4, GLIDE 2.6 for Node.js and redis-py 7 against three local nodes with three shards. Each client writes and reads
one key per shard every 20 ms. The outage is the longest time without an acknowledged write to some key.

## A frozen primary

The shard fails over in 0.6 s, but the frozen process closes no connection, and its kernel acknowledges every packet. With default settings all four clients stalled for the whole freeze on 0.2.0,
and node-redis and GLIDE beyond it.

| Option | Verdict |
| --- | --- |
| **Client timeouts** | Chosen. They work for three clients, and are documented. GLIDE has none that helps: with `periodicChecks` at 1 s, its log shows the check waiting for the frozen node without a timeout, and then a rate limit of 15 s on the refresh. |
| A watchdog process that resets the frozen one's sockets | Rejected (reasoned). It freezes with the machine, and a partition stops its resets. |
| Healthy nodes close idle connections | Rejected (reasoned). A write in flight would get an unknown outcome, on a shard without a fault. |
| Healthy shards send the `MOVED` that the frozen one cannot | Shipped in 0.3.0, then removed: it reordered requests ([bug 6](bug-006-failover-hint-reorders-requests.md)). |

The rest of this section describes 0.3.0. Today's behavior is that of the 0.2.0 columns.

After an election that demoted its predecessor, the copies of the next three shards answer one request per connection with `MOVED`, a slot of the failed shard and its new primary. The client updates that slot or reads the
topology, drops the frozen node, and sends the request again.

- Only a read that arrives alone, outside `MULTI` and `WATCH`, is used. A repeated write could overtake a later one, and ioredis does not retry one command of a pipeline.
- Only libraries on which it was measured get it, by their `CLIENT SETINFO` name. Other programs never see a redirect that they did not cause.
- Three shards bound the topology reads per client. With a hint from every shard, 240 connections would cause up to 240.

| Client | 0.2.0, default | 0.2.0, with timeouts | 0.3.0, default | 0.3.0, with timeouts |
| --- | --- | --- | --- | --- |
| ioredis | The whole freeze | 1.04 s | 0.65, 0.63 s | 0.67, 0.66 s |
| node-redis | Beyond it | 0.69 s | 0.67, 0.65 s | 0.66, 0.64 s |
| GLIDE | Beyond it | None helps | 0.65, 0.65 s | |
| redis-py | The whole freeze | 0.95 s | The whole freeze | 0.64, 0.63 s |

The freeze lasted 12 s for 0.2.0, and 10 and 29 s for 0.3.0. All runs shared a busy machine. node-redis and GLIDE fail the 32 writes that they had sent to the frozen primary; ioredis sends them again.

A hint needs traffic to one of those shards. A blocking client, or a fixed pool of workers that all wait for the frozen primary, sends none, so the timeouts are still needed there.

## A rolling restart

With an immediate restart GLIDE saw no timeout on 0.2.0. With 1 s between the exit and the start it saw 8, and with 3 s it saw 131, in an outage of 2.7 s. Its log showed the cause: it retries a closed port with a backoff of up to 3.8 s, the
restarted node was healthy at once, and the next node handed its primary to that node.

- `status` is not healthy for 5 s after a copy has reopened, if its primary has a connection from before that time whose client has named its library. Without such clients nothing waits.
- A primary that stops prefers a successor that has been connected for 5 s. That also covers procedures that look only at `/health`.

With 3 s of downtime per node, none of the four clients then saw an error in three runs, and the longest outage was 0.23 s. The two changes were measured together.
