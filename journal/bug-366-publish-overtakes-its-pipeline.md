# Bug 366: a message overtook a write or a message of the same client

Found by reading. Fixed. No release has it. Both tests are in `tests/cluster/test_pub_sub.py`.

**A script without keys.** After `INCR order` in the same pipeline, its PUBLISH was delivered while
both replicas were paused, so it announced a write that a failover could discard. The wait for earlier
writes applied to top-level commands. It now applies to every PUBLISH that has no transaction, which
also slows such a script when subscribers lag.

**A PUBLISH after a transaction that publishes.** It waited for that transaction's reply, but the
reply queue learns of a commit before the effect queue does. In the test it preceded all 20,000
messages of the script. It now also waits for the effects of committed transactions. Waiting for all
queued effects would let a stalled write of any client stop every publisher on the port.
