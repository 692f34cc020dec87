# Bug 5: a former primary answers a pipeline with MOVED, then success

**Found by** an independent tester (model), commands. After the primary's machine paused, redis-py's pipeline `DEL cart; HSET cart` returned without an error,
and the cart was gone: 7 of 26 pauses, and 4 of 37 graceful restarts on saturated links.

**Cause.** A request that changes nothing waits for a read barrier, which fails for good when its epoch ends unconfirmed. The write behind it passes once the
successor has committed it. The reply queue judged each reply alone, so the client got `MOVED` and `1`, and repeated only the DEL.

**Fix.** `ReplyQueue::ResolveFailedRead` looks for a later write of the connection.

- If there is one and it commits, the reads before it get their results. The committed log then has no record of a later epoch before that write, so they saw the current state.
- If the committed log shows that a later epoch discarded it, the read, that write and everything behind them are refused.
- If its outcome is unknown, the connection closes before the read's reply. It would have closed at that write anyway.
- If there is none, the read is refused, and so is the rest of its slot's pipeline ([bug 8](bug-008-pipeline-runs-after-refusal.md)). A running write checks that at its commit.

The proof needs both barriers in one epoch. So a re-elected copy executes nothing for a connection that still has a reply of an earlier epoch. FLUSHALL, and an EXEC that
suspends between its commit and its reply, first wait for the earlier replies.

| Rejected | Why (reasoned) |
| --- | --- |
| Close whenever a write is queued or running behind a failed read | Clients then repeat committed writes. Stopping the write at its commit needs no close. |
| Give a write that changed nothing a write barrier | It has no record whose commit confirms the epoch, and `GET; DEL` stays wrong. |
| Look for the write only before the wait for a route | A write can be queued during that wait. |

**A discarded write used to close the connection.** The control run of bug 8, with an outage of only 3.5 s, showed that on the old code too: stock clients lost their connections when the
outage ended, and redis-py stored up to 2,227 of 2,000 APPENDs. Where the outcome is known, the write is now redirected (`WritesThatTheSuccessorDiscardedAreRedirected`). redis-py repeated writes in three of three such runs before, and in none of three after.
FLUSHALL has no redirect, and still closes.

**Tests.** `RequestOrderTest.CommittedWriteConfirmsTheEarlierReadsOfAFormerPrimary` and `ReadIsNotRefusedBeforeAWriteWithAnUnknownOutcome` failed before the fix.
`SimulatedClient::CheckReplyOrder` now checks every pipeline of every seed; its first version took the source of an EVAL for its key. The tester's script lost none of 42,792 keys in 36 pauses, and none of 48,082 in 19 restarts.

**Cost.** Two comparisons at each routing and commit. An unconfirmed read waits for the outcome of the write behind it.
