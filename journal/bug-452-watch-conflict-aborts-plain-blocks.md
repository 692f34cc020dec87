# Bug 452: one ordinary WATCH conflict failed its host's plain blocks for 60 s

**Found by** an independent tester (model), stock clients.

**How it showed.** A PHP request got null from EXEC and ended. For the next minute, every plain block
of that host on the same cart got `EXECABORT`. If the connection stayed idle in a pool instead, the
host's newer connections got it.

**Cause.** The watch of a block that did not run lasts until the client sends more, in case the null
reply is lost ([bug 351](bug-351-watch-ends-before-its-null-reply-arrives.md)). A close abandoned it,
and on an idle connection it counted as half-open after 250 ms.

**Fix.** The rule is narrowed by two things that the server can prove.

1. **An orderly close.** If the client's kernel has acknowledged the reply and the connection ends
   without a reset, the watch ends. A client that closes with an unread reply sends a reset, and one
   that closes earlier never acknowledges it.
2. **The block is known.** EXEC ends a watch on every server, so afterwards only a repetition of that
   block can rely on it. The primary keeps a digest of the block, and aborts only blocks with the same
   one. The digest omits a script's name and source, because ioredis replaces EVALSHA with EVAL on a
   new connection. It covers the start of a large block, since a collision only aborts more.

A watch also stops aborting as soon as its end is in the log. Before, that took until the record was
applied, which a next request could beat.

| Rejected (reasoned) | Why |
| --- | --- |
| Ending the watch at any close | That is bug 351. |
| Ending it once the reply is acknowledged and the connection has stayed open for a while | Node.js runs timers before it reads. After a stall of the client, ioredis' timeout destroys a socket with an unread null reply, and repeats the block. |
| Logging the digest | A new record for each conflict, and a new format. It would help only if a failover finds a connection that has been idle or reset since a null reply. Such a watch again aborts every block on its keys. |

**What remains.** The TCP peer may be a proxy. One that reads the null reply, loses it, and closes in
order now leaves the repeated block unprotected. The manual already excluded a proxy that loses a null
reply, but before this fix the loss needed a further request on that connection.

**Cost.** One checksum of at most 256 KiB for each watched block, and for a plain block in a slot with
an open watch. No change of format.

**Tests.** `WatchScenario.OrderlyCloseAfterANullReplyEndsTheWatch`,
`WatchAbortsOnlyItsOwnBlockOnceThatIsKnown`, and on real sockets
`test_close_ends_a_watch_only_if_its_null_reply_was_read`.
