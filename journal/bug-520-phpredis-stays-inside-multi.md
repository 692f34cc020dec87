# Bug 520: after `MOVED` inside MULTI, Laravel's `push()` stored nothing

**Suspected by** an independent tester (model), stock clients, and shown by a second one.

**How it showed.** A slot migrated, and `Cache::putMany()` threw. The same process then pushed 20 jobs
to a slot that had not moved. Each returned an id, and none was stored.

**Cause.** phpredis throws at a `MOVED` for a queued command. It sends no DISCARD, and stays in its MULTI
mode. Every later command joins that block, which never ends. The prefix of
[bug 410](bug-410-phpredis-takes-a-refusal-for-false.md) would have done the same at each refusal.

**Fix.** A connection that may be phpredis gets `QUEUED` without routing, and its EXEC gets the refusal.
phpredis throws there too, but resets its mode. Other clients know that reply, since Redis also redirects
an EXEC whose slot has moved since the queuing.

**That alone was worse.** After a failed EXEC, phpredis sends DISCARD, which fails outside MULTI. Version
5.3 reads one byte of that error, and keeps the connection. A trace showed that it then returned each reply
for the next request: `false` for a script that had run, and later the script's result for a GET. Every
`EXECABORT` already had that effect. So for such a connection, a DISCARD right after EXEC gets `OK`.

Closing the connection was rejected (reasoned): the object would stay in its mode, and open a new block.

**Cost.** phpredis learns no route from a block, here as on Valkey. Its blocks on that slot throw until
another command has followed the redirect, or the client is new.

**Tests.** `PhpredisRefusalTest.BlockIsRefusedAtItsEnd` and
`test_redirected_block_leaves_no_connection_inside_multi`.
