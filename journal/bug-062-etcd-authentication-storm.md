# Bug 62: etcd authentication storm

Found by an independent tester (model), external contracts.

**How it shows.** With etcd authentication, a zone failure starts a retry storm that keeps shards down.

**Cause.** Each of a node's event loops had its own token. Those of idle loops expired, so all of them logged in when a
failover began. Each gave up after 2 s, or after the 300 ms of a probe, and asked again at once, while etcd still
computed the abandoned bcrypt hashes.

**Fix.** `src/metadata/etcd_login.cc` keeps one token per process. A login belongs to no request and may take 60 s. A
member that is slow is not abandoned: the next one is asked as well after 2 s, and the first token wins. Logins that
cost etcd a hash back off to between 2 and 4 s. The node uses its token on every member every 10 s, and logs in again in
the background if one rejects it.

**Rejected.** Letting the health check keep the token fresh: each member expires a token by its own last use, and that
check uses one member.

**Test.** `EtcdLoginTest` in `tests/unit/metadata/etcd_login_test.cc`. Five of its six login tests failed before the
change; the sixth guards against waiting for a silent member.

**Cost.** With authentication, one connection and one read per node and member every 10 s. A corrected password takes
effect up to 4 s later.
