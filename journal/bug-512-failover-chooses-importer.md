# Bug 512: FAILOVER on an import's source chose the importer

**Found by** an independent tester (model), in the [review of the import](review-of-the-import.md). Fixed.

**How it showed.** After FAILOVER without `TO`, the source replicated from port 0, and took no writes.

**Cause.** FAILOVER promotes the first replica that has acknowledged the whole stream, and the importer
did so like any other.

**Fix.** The importer acknowledges one byte less. The review had rejected that, because SHUTDOWN waits
for the same acknowledgement. But a server that waits says so in INFO, which the importer reads every
100 ms, so it acknowledges the last byte then. WAIT still counts the importer: it appends REPLCONF GETACK
to the stream, which takes the acknowledgement past the client's write.

**Cost.** The source's SHUTDOWN takes up to 0.2 s longer. A WAIT that cannot block, as in a script, may
not count the importer. An empty stream has no byte to omit, until the source's first write or ping.

**Tests.** `test_failover_command_promotes_a_real_replica_and_not_the_importer`, and
`test_shutdown_of_the_source_does_not_wait_for_the_importer` for the rejected form.
