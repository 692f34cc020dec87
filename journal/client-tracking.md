# Client tracking

**Problem.** node-redis with `clientSideCache` hung in `connect()`, and rueidis turns tracking on by
default. A missed invalidation is a wrong answer that lasts, so each choice here errs toward an
unnecessary one.

The table maps a key's digest to its name and readers. An expiry therefore needs no disk read, unless
a client has prefixes. The [observer](keyspace-events.md) supplies the reads and writes.

## When to invalidate

A read of an uncommitted write sees that write, and waits for it. So a write needs to invalidate only
the readers that precede it, and does so at its commit. A push follows the replies of all requests
that have begun, so it cannot overtake the value.

The first version treated the writer like any other client. The comparison with Valkey showed two
faults in that:

- In a pipeline, the writer's invalidation followed the replies of its later requests. A client
  could have the reply of its SET and still read the old value from its cache.
- Reading that code again: with NOLOOP, `SET; GET` registered the reader before the commit, and the
  commit removed it without a message. The next writer then invalidated nothing.

Now the writer's own entry is invalidated as the write executes, and the commit has no exception.
For NOLOOP that was [wrong too](bug-364-client-cache-stays-stale.md).

## Replicas

A replica applies records by digest and collection id, in batches.

| Option | Verdict |
| --- | --- |
| A hook in the applier, and a map from collections to keys | Correct, but a branch per record, and prefixes would need names that the log lacks |
| Redirect the reads of tracking clients | Clients of replicas reload the topology at each redirect |
| **Answer, and invalidate at once** | Chosen. Nothing read from a replica stays cached. |
