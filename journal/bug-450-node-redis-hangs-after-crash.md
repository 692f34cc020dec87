# Bug 450: node-redis hangs without an error after one crash

Found by an independent tester (model), shop. Open; no fix has been attempted.

**How it shows.** A node is killed and stays down, and later a slot migrates. With the documented
settings, 1 to 5 of 24 clients then neither complete nor fail their redirected commands in 20 s.
SIGTERM does not cause it, nor does a crash of Valkey.

**Suspected cause,** from reading. For a measured 50 to 90 ms after the election, `DescribeShard`
lists the dead primary as a replica. A client that refreshes then tries to connect to it without
end, and every later `MOVED` waits for that refresh.

**Proposed fix.** Listing a former primary only once it has joined the new epoch.

**Tempting, but wrong** (reasoned). A shorter window would only make it rarer.

**Test.** `tests/known_bugs/cases/node_redis_hangs_after_crash.py`, an expected failure that may
miss, because it depends on timing or load.
