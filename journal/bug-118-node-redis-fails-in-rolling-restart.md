# Bug 118: node-redis failed reads in a rolling restart

**Found by** an independent tester (model), commands. With `useReplicas: true`, GET failed with `DisconnectsClientError`.

**Cause.** A stopping node redirects its replica reads and leaves the topology. node-redis 6.4 reads the topology on a new connection, and keeps sending reads to the replica until it destroys that replica's connection.

**Fix.** The client refreshes twice. The first CLUSTER SLOTS lists the node's replicas only in entries that later entries override, so the client keeps those connections but routes no key to them.
Each connection's last `MOVED` is held until 0.5 s after the start, and causes the second refresh, which omits the replicas. Only connections whose library name is `node-redis` get these replies, and only from a stopping copy.

**Rejected** (reasoned, from the client's source).

| Option | Problem |
| --- | --- |
| Delay CLUSTER SLOTS | Does not help a client that sends at a fixed rate |
| Only the first refresh | Commands without keys would go to the stopped node |
| The same for a former primary, without `useReplicas` | The client would count it as a primary, and send it the commands that go to all primaries. That setting is still required. |

**Test.** `ReplicaDrainTest`. In nine restarts, the tester's script failed 22 of 1.8 million requests before, and none of 2.6 million after. A client with a fixed rate failed 26 of 480,000, and then none of 485,000.

**What remains.** A client that sends no replica two reads within the first 0.4 s refreshes only once, and fails a read that it sends during that refresh. So can a command without keys during the second one.
The expected failure `keyless_commands_fail_in_restart.py` showed that in 2 of 3 runs, and its control in none. It needs a fixed rate: 32 workers that each await their reply showed nothing.

**Cost.** One read per connection, and any reply behind it, waits up to 0.6 s. The node then stops later.
