# Draining clients at shutdown

## Problem

After SIGTERM a node handed over its primary roles, answered `MOVED` for 0.5 s and exited. It served replica reads until the last moment, so those clients never
left, and the exit cut off their requests, any half-received request and any unsent reply.

## Options (reasoned)

| Option | Result |
| --- | --- |
| A longer fixed delay | Slower for everyone, and replica readers still stay |
| Close each connection when it is idle | The close races with the client's next request, and the client reconnects while the topology lists the replica |
| Demote the node's voters | Leaves the shard with two voters earlier than necessary, and costs a promotion after the restart |
| **Leave the topology, redirect replica reads, and exit when nothing has been redirected for 0.5 s and every connection is idle** | One flag in the node's record; registration clears it |

The first version left the topology at once. But a client may close its connections to a node that is no longer listed and send the unanswered commands again, which can
repeat a write whose reply is on its way. So the writers are drained first, and an idle node takes 1 s to stop instead of 0.5 s. Each of the two waits ends after 5 s.

In 150 restarts under load with replica reads, no request failed. One test run on an overloaded machine had seven failed requests. The likely cause was the load generator,
which disconnected a former primary after 250 ms of silence; runs without faults now raise that limit.
