# Bug 281: GLIDE fails replica reads in a graceful restart

Found by an independent tester (model), clients. Fixed.

**How it showed.** With `readFrom: "preferReplica"`, one to three requests failed with "Failed to receive command response from internal sender" in 4 of 11 restarts. GLIDE's default had no error. It was not run on 0.3.0.

**Cause.** After a topology refresh, GLIDE skips the next ones for 15 s plus a jitter of up to 15 s. Meanwhile a `MOVED` corrects only the slot's primary, so it keeps
reading from the stopping replica. The node gave up after 5 s and closed the connection, and GLIDE does not retry a request that it has sent.

**Fix.** The wait for replica readers lasts up to 30 s longer while an active port has a GLIDE connection that sent READONLY. It still ends once the redirects do.

**Rejected.** `LOADING` makes GLIDE drop a replica at once. But a batch retries it only with `retryServerError`, and the server cannot tell a batch from single commands.

**Test.** `ReplicaDrainTimeoutTest.NodeWaitsForTheThrottledRefreshOfGlide` failed before. With GLIDE 2.6.2, 2 of 3 stops failed reads before, and none of 5 after; three of those
waited for the refresh. The tester's load had no error in 7 restarts.

**Cost.** Such a stop took 15 s instead of 10 s: GLIDE draws the jitter again for each redirect, so a busy client refreshes early. The longest possible stop is 45 s instead of 15 s.
