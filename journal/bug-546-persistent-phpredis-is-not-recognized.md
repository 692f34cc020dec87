# Bug 546: persistent phpredis with a password was not recognized

**Found by** an independent tester (model), stock clients.

**How it showed.** With `'persistent' => true` and a password, bugs
[410](bug-410-phpredis-takes-a-refusal-for-false.md) and [520](bug-520-phpredis-stays-inside-multi.md)
remained: `get()` returned `false` in an overload, and `rPush()` stored nothing after a redirected block.
After `EXECABORT`, each `get()` returned the value of the previous key.

**Cause.** The detection assumed that phpredis never pipelines. When it takes a connection from its pool, it
sends `AUTH` and `ECHO phpredis:...` in one write, which ruled the connection out for good. Without a
password, the check is a lone ECHO.

**Fix.** That pair counts as one request. Any other pipeline still rules a connection out.

**Cost.** None beyond that of 410.

**What remains** (reasoned). The pair must arrive together. A proxy that splits this write of about 100
bytes can still make it look like a pipeline.

**Tests.** Every test of `test_phpredis.py` also runs with a password and a reused connection, and
`PhpredisRefusalTest.OnlyAnUnidentifiedSerialClientGetsThePrefix` has the pair. All four fail without the fix.
