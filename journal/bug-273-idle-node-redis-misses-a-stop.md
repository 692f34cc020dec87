# Bug 273: an idle node-redis client keeps using a stopped node

Found by an independent tester (model), clients. Open.

**How it showed.** A client with `useReplicas: true` sent nothing to a shard while its primary's node stopped gracefully. Its next SET timed out after 5 s, and the one after it failed with `DisconnectsClientError`. 0.3.0 shows the same.

**Cause.** node-redis 6.4 refreshes its topology after a redirect, or after 5 s of failed reconnections. An idle client has sent no request that could be redirected,
and after the stop it queues its commands for the closed port, so no running node receives a byte of them.

**Failed attempts.** Only a RESP3 push reaches an idle connection, and the client acts on two maintenance notifications. Neither refreshes the topology.
Each was injected into the client's socket after a failover of a real cluster, before the old primary stopped. Then the client sent 50 SETs, one per millisecond.

| Push | Result |
| --- | --- |
| `SMIGRATED` to the new primary | The client knows that address as a replica, and emits the error "Could not find shard". All 50 fail, in both runs. |
| `SMIGRATED` to the seed port of the new primary's node | The refresh after the first `MOVED` destroys that connection with the commands in flight: 1 and 2 of 50 fail. By reading, a second shard that names the same port can raise the error above, and a push that follows a refresh would do this to a client that fails nothing today. |
| `MOVING` to the new primary | All 50 succeed, but the client keeps the new socket under the old address. Once the restarted node is the primary again, all 100 further SETs fail with "Too many Cluster redirections", although each redirect refreshes the topology. |

A `MOVED` from another shard would help only a client that uses that shard, and such hints reordered writes (bugs 6 and 7). A longer stop only changes how long the client must be idle.

**What avoids it.** With `topologyRefreshOnReconnectionAttemptStrategy: 1` and `reconnectStrategy: 50`, the client left the node 75 and 81 ms after its connection closed, and all 50 SETs succeeded.
A first command within that time would still be rejected, unsent.

**Test.** `idle_client_misses_stop.py` in tests/known_bugs. Its control has those settings.
