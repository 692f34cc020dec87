# Bug 118: node redis fails in rolling restart

Found by an independent tester (model), commands. Open.

**How it shows.** node-redis fails reads in a rolling restart.

**Cause, from the tester's report.** A stopping node leaves the topology while reads are in flight, and the client destroys those connections.

**Why it is open.** This comes from reading node-redis 6.4; no change was built. The client reads the topology on a new connection, and then destroys
every connection to an address that has left it, with the commands in flight. It sends reads to a replica until that moment, so the server cannot know
that none is on its way. Keeping the copy in the topology only moves the failure to the close of the connection. Delaying `CLUSTER SLOTS` would probably
pass the test, whose senders each wait for a reply, but would not help a client that sends at a fixed rate.

**Test.** `tests/known_bugs/cases/node_redis_fails_in_rolling_restart.py`, an expected failure.
