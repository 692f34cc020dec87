# Bug 272: redis-py asks a stopped node for the keys of a command

Found by an independent tester (model), clients. Fixed for the versions that name their library, tested with 7.4. Open for redis-py 4.3.

**How it showed.** After `replace-node` of the node with slot 0's primary, every ZUNIONSTORE raised `ConnectionError` for all of the 20 s observed, and with redis-py 7.4 also every pipelined EVAL. 0.3.0 and Valkey show the same.

**Cause.** For a command that COMMAND flags with `movablekeys`, the client sends COMMAND GETKEYS to its default node. A failure there neither refreshes the topology nor selects another node.

**Fix.** All keys of a request share a slot, so the first one routes it. A connection whose library name starts with `redis-py` gets a reply to COMMAND without that flag,
with a key range that holds only the first key. The client then never asks. Other libraries, COMMAND INFO and COMMAND GETKEYS get the exact answers as before.

| Rejected (reasoned, from the client's source) | Why |
| --- | --- |
| The same reply for connections without a library name | It would cover redis-py 4.3, but any other unnamed client or proxy would get incomplete key positions. |
| A range that ends at the first key | A pipelined script without keys and arguments would raise `IndexError`. The range ends at the last argument instead, with a step that skips the rest. |
| A `MOVED` from another shard, to cause a refresh | Such hints reordered writes (bugs 6 and 7), and the failing call reaches no running node anyway. |

**Tests.** `test_redis_py_routes_counted_keys_while_its_default_node_is_stopped` fails without the fix. `test_redis_py_pipelines_scripts_without_keys` guards the range.

**What remains.** redis-py 4.3 sends no library name, and its failing call sends nothing to a running node. `stopped_default_node.py` in tests/known_bugs shows that, and its control the call that avoids it.
`ping()` does not: in 4.3.4 the refresh that it starts failed with "cannot pickle '_thread.lock' object". A client that read COMMAND from 0.3.0 keeps that table until it is recreated.

**Cost.** redis-py's `command()` returns the shortened positions. Keys of different slots in such a command now raise the server's `ClusterCrossSlotError` instead of the client's `RedisClusterException`.
