# Bug 201: a primary whose clocks had stood still answered with its outdated time

**Found by** an independent tester (model), request records. No failover was possible, and the primary's VM was paused for 10 s with both of its clocks. `SET lock NX EX 12`,
sent just before it resumed, got OK, and a second client had the lock 2 s later. Reads of keys that had expired during the pause, and TIME, had the same window. 0.3.0 has it too.

**Cause.** The copy saw no discontinuity, so its time stayed confirmed until the next poll, and the queued requests executed first.

**Fix.** Every log stream message carries its sender's time, continued by the monotonic clock. A delay only makes that earlier, so a new lead of over 400 ms contradicts the receiver's
clock and starts a vote. Copies on the same host cannot end that vote. Every reply already waits for a message that was sent after its execution. One that used the time, or saw a key
with a deadline alive, now also waits for such a vote. It fails if the time then moves ahead by over 500 ms, or is not confirmed within 4 s. A read gets `TRYAGAIN`. A write is
logged already, so its connection is closed without a reply. TIME has no acknowledgement, and waits for a vote of its own.

**Rejected** (reasoned).

| Option | Problem |
| --- | --- |
| A vote for each new deadline | A round trip for each TTL write, and a silent replica stalls them all |
| The time only in the first acknowledgement after a silence | A stuck clock causes no silence while there are requests |
| Failing the replies at the contradiction, without a vote | One replica's wrong clock would close connections |
| Discarding the contradicted extrapolation | If the sender's clocks have jumped, no copy has one left |

**Tests.** The five of `StoppedClockScenario`. Four show a wrong answer without the fix; the fifth shows that a replica's jump fails no request. The tester's script holds in its three variants.

**Cost.** Format level 4: a field in `StreamAppend` and `StreamAck`, sent once every node has that level. TIME on a copy's port takes a round trip, and up to 2 s when a member has
just become silent. The speed of other requests was not measured; they get no further message or wait.

**What remains** (by reading, except the last).

- The write with the unknown outcome keeps its early deadline.
- A replica on the same paused host can confirm a read, and a replica's read index, before another host's next message arrives. Writes wait for the other host.
- TIME in a script or an EXEC without keys waits for no vote.
- If the only other host stalls for the whole pause and no third machine answers, its clocks look as if they had jumped, and the paused clock wins the tie. The first version of the test did that.
