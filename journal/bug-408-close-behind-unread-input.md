# Bug 408: a closed waiter with unread requests popped a job

Found by three independent testers (models): records, data types and serving. Fixed.

**Effect.** A multiplexing client kept sending behind its BLPOP, and then closed. With over 512 KiB
behind the command, the next push was popped for it and lost.

**Cause.** The socket stops reading at its read-ahead limit, and a FIN follows all input. Beyond the
kernel's receive buffer, the FIN does not even leave the client's machine.

**Fix.** `InputLookahead` takes all input from the kernel once a blocking command waits, or has run
for 250 ms, and charges it to the client memory. Past 16 MiB, or 1 MiB while half of that memory is
in use, a close could go unnoticed again. A command that consumes then fails with an error, and the
later requests run. XREAD consumes nothing, and keeps waiting.

**Rejected.** `EPOLLRDHUP` alone misses the FIN that is stuck behind the sender's data. A keepalive
is answered by the closed client's kernel. No byte can be sent as a probe, because RESP2 has none
that every reply starts with. Closing the connection at the limit would fail a live client's other
requests. Without a limit of its own, one waiter could take the whole client memory, which flow
control used to prevent.

Our first version started at the first suspension, so a pop that merely read the disk within a bulk
pipeline would have buffered that pipeline, and failed.

**Cost.** A live client that sends more than the limit behind a blocking pop gets an error for the
pop, where it used to be slowed down. Each blocking command spawns one task, which never starts
unless the command suspends.

**Tests.** `BlockedClientsTest.ClientThatClosesBehindMuchInputConsumesNothing` and the three after
it, `NetworkContractTest.BufferedInputRevealsACloseAndKeepsViewsAndOrder`, and
`test_closed_waiter_consumes_nothing`.
