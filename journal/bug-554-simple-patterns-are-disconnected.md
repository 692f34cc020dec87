# Bug 554: subscribers of ordinary patterns were disconnected

Found by an independent tester (model), clients. A regression of the fix of
[bug 442](bug-442-patterns-stall-nodes.md), which no release had. Fixed.

**Effect.** 500 connections each had one pattern like `__keyspace@*__:cart:42`. At 2,000 writes a
second the node disconnected 249 of them, and a third of the events were lost. Release 0.5 served all.

**Cause.** These patterns share their literal prefix, so the index skips none, and together they
exceeded the tenth of a core. The hub then removed those who caused half of the steps, however cheap
each was. The wrong guess was that it takes thousands of patterns with a leading wildcard to get
there: 250 were enough.

**Fix.** A pattern is simple for a message if it takes at most 128 steps plus 4 per byte of the
channel. Simple patterns have 500,000 steps per message, about 2 ms, that the `MatchBudget` does not
see. While they stay within those, they are not ranked for disconnection either. Otherwise a few
complex patterns that exhaust the budget would remove the simple ones, which may have more steps.

**Rejected, by reasoning.**

- An allowance per subscriber still disconnects a gateway that has the 500 patterns on one
  connection, and is multiplied by opening connections.
- Delaying the hub to a tenth of a core overflows its mailbox at this load, which disconnects all.
- No bound on simple patterns leaves 8 ms per message to someone with 30,000 of them.
- An index by literal suffix would make these patterns free, but not `orders:*:42:*`. It remains
  the next step for speed.

**Measured** once each, for 15 s, on a shared machine. The counts before the fix are the tester's.

| Subscribers; target writes per second | Disconnected before | Disconnected now | Writes; events now | Node's share of a core |
| --- | --- | --- | --- | --- |
| 500; 2,000 | 249 | 0 | 30,000; 30,000 | 39% |
| 2,000; 300 | 991 | 0 | 4,500; 4,500 | 31% |
| 250; 5,000 | 124 | 0 | 56,120; 56,100 when the script ended | 42% |
| 6,000; 2,000 | Not run | 0 | 19,620; 3,153 when the script ended | 69% |

The third row misses its rate, as release 0.5 does with 54,980 writes.

**Cost.** Anyone who may subscribe can make each message take 2 ms of a port's loop, and a PUBLISH on
that port twice that. The hub yields between messages, so writes continue, as in the last row. There
the events fall behind, and past 32 MiB the port's subscribers would be disconnected.

**Tests.** `SubscribersTest.SimplePatternsAreServedAtAnyRateBesideComplexOnes` fails without the fix.
`SimplePatternsBeyondTheirFreeStepsGetATenthOfACore` checks the bound.
