# Bug 64: first name server down

Found by an independent tester (model), external contracts.

**How it shows.** One silent name server of two prevents every failover.

**Cause.** Every connection resolved its name again, inside a timeout of 1 to 2 s. glibc asks the second name server
after 5 s, and that answer was discarded.

**Fix.** `HostCache` keeps the addresses of each name for the process. A lookup outlives its callers. If it takes over
50 ms or gets no answer, they use the last addresses; an answer that the name does not exist removes them. A node looks
up all etcd members when it starts.

**Rejected.** Always answering from the cache and refreshing afterwards: with working name servers, the first connection
after a change of address would fail.

**Test.** `HostCacheTest`. The class is new, so the failure before the change is that of the tester's script, with real
name servers.

**Cost.** A changed address is noticed up to 1 s later. The first connection to a peer whose name the process has never
resolved still waits for one lookup.

**Without the fix.** `HostCacheTest` does not cover the connections, so `test_node_reaches_etcd_while_the_first_name_server_is_silent` was
added, in which a node of 0.3.0 times out on each attempt to register for 120 s.
