# Bug 281: GLIDE fails replica reads in a graceful restart

Found by an independent tester (model), clients. Open. No fix was tried, for lack of time.

**How it showed.** With `readFrom: "preferReplica"`, one to three requests failed with "Failed to receive command response from internal sender" in 4 of 11 restarts. GLIDE's default had no error. It was not run on 0.3.0.

**Probable cause.** With that setting the stop took 10.1 s in three of three runs, against 1.1 s without it. So GLIDE seems to keep sending reads to the stopping replica despite its redirects,
until the node gives up draining and closes the connection. The client's source was not read. If it limits the rate of its topology refreshes, a drain that outlasts that interval would help.

**Test.** `glide_replica_reads_fail_in_restart.py` in tests/known_bugs showed failed reads in 1 of 3 runs, and its control in none of 2.
