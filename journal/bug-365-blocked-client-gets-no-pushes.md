# Bug 365: a blocked client got no messages or invalidations

Found by reading. Fixed. No release has it.

**Effect.** A RESP3 client sends `BLPOP queue 0`. If one push arrived while the first attempt waited
for a lock or a disk read, neither it nor any later push was sent until an element came. The client's
cache was stale for that long.

**Cause.** A push is queued behind the reply of the running request. A client that blocks discards
that reply, and later pushes were appended to the held one.

**Fix.** `ReplyQueue::DiscardRunningReply` makes those pushes due. None can overtake a value, because
the attempt that replies registers its reads again.

**Test.** `test_an_invalidation_that_arrives_before_a_client_blocks_is_sent`.
