# Bug 384: an import took one of two primaries, and its finish succeeded

Found by reading the code, before any release had it. Fixed.

**How it showed.** `--from redis://a,b` named two servers without a cluster, and both were primaries.
The importer followed `a`, and `import finish` compared pinkv with `a` and exited with 0. Every key of
`b` was missing. There are two ways to get there:

- The application shards its keys over the two servers, and the operator lists both.
- `b` was promoted and has the clients, and `a` was not made its replica. `a` is then quiet, and equals
  pinkv, so it passes every check.

**Cause.** The topology of a single server was the first seed that answered as a primary. Nothing
asked the other seeds.

**Fix.** `import run` asks all seeds, and refuses two primaries with different replication ids, or two
clusters without a common node. For a single server `import finish` does so again, within its quiet
second. The importer also stays with its primary while that is one. Before, a former primary that
restarted empty took the importer back, which cleared the slots for its snapshot.

**Tests.** `test_url_with_separate_servers_or_clusters_is_refused` and
`test_former_primary_that_is_not_a_replica_is_never_taken_for_the_source`.
