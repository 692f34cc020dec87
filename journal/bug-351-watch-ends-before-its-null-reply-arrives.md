# Bug 351: a block ran again without its watch after its null reply was lost

Suspected by a model that reviewed the fix of bug 291, and then shown in the simulator. Fixed.

**How it showed.** EXEC gets a null reply, which is still in flight when the client's next request
arrives. The connection breaks. ioredis then sends its unanswered requests again, the block among them,
and the block overwrites the newer value.

**Cause.** The watch of a block that did not run ended at the connection's next input, or at its next
EXEC. That takes the input as proof that the client has read the reply. A multiplexing client sends its
other calls regardless.

| Option | Verdict |
| --- | --- |
| Never end such a watch, so that it is abandoned for 60 s | Every failed check-and-set would abort its host's plain blocks on that key |
| End it at an input that comes some seconds later | A link that fails in one direction defeats any delay |
| **End it at an input, once the client's kernel has acknowledged all output** | Chosen. It costs one `ioctl` per input, only on a connection with such a watch. |

A connection keeps up to 256 of these watches, and abandons the oldest beyond that.

**What remains.** The acknowledgement is that of the TCP peer. A proxy, or a client that closes without
reading its socket, can still drop a reply that it has received, after it has sent another request.

[Bug 452](bug-452-watch-conflict-aborts-plain-blocks.md) added an orderly close as a second end, and
limited such a watch to its own block.

**Test.** `WatchScenario.LaterRequestsDoNotProveThatANullReplyArrived`.
