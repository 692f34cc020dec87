# Bug 518: phpredis took a refused WATCH for a success

**Found by** an independent tester (model), clients.

**How it showed.** In bursts of overload, 950 check-and-set increments succeeded, and the counter was 935.
The application had checked every return value.

**Cause.** `RedisCluster::watch()` returns `true` for any error reply that does not make it throw. The read
and the block were then admitted, and the block ran unwatched.

**Fix.** A refusal now [makes phpredis throw](bug-410-phpredis-takes-a-refusal-for-false.md). So does the
error of a WATCH beyond a limit, which gets the same prefix.

| Rejected (reasoned) | Why |
| --- | --- |
| Aborting the connection's next EXEC | Other clients have seen the error. On a pooled connection, the next block may be a plain one of another caller. |
| Admitting WATCH in an overload | It is also refused without a primary, and at a limit. |

**What remains.** A WATCH of a key over 64 KiB is rejected before it is a request, and gets no prefix. No
such key exists, but the other keys of that WATCH are not watched either.

**Tests.** `test_watch_beyond_the_limit_is_an_exception`, and for a refused WATCH
`PhpredisRefusalTest.OnlyAnUnidentifiedSerialClientGetsThePrefix`.
