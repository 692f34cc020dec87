# Bug 407: over TLS, a closed waiter popped a job

Found by an independent tester (model), records. Fixed.

**Effect.** Python's asyncio closes a TLS connection by `close_notify`, and keeps TCP open for up to
30 s. redis-py does that whenever a blocking call is cancelled. The next push was popped for that
connection and lost, in 12 of 12 trials.

**Cause.** `TlsSocket::WaitForPeerClose` watched only the transport, and nothing decrypts input
while a request runs.

**Fix.** `close_notify` and a fatal alert now end `WaitForPeerClose`. A blocking command decrypts
input as it arrives, by the lookahead of [bug 408](bug-408-close-behind-unread-input.md). For every
other request that runs for 250 ms, `DetectTlsCloses` decrypts the next 4 KiB, so WAIT, the
abandoning of watches and the dropping of unstarted requests see the close too.

**Traps.**

- `close_notify` used to count as a failure, which also ended the output. Once the guard of the
  connection learned of it at once, that would have dropped a SET that arrives in the same packet
  as its client's close. It now ends only the input, like a FIN.
- Calling the transport's `TryReceive` would have been the shortest way to decrypt. But each receive
  publishes the `InputTimer`, and the order of a refused pipeline rests on its pauses. The bytes and
  their times are therefore published separately.
- The first fix passed every script, and still lost 15 of 15 jobs when the close and the push reached
  a paused node together. The close passes through two tasks, and the woken waiter ran between them.
  The step that commits a pop now asks the socket itself.
- Recognizing the alert without decrypting does not work: in TLS 1.3 it looks like two bytes of data.

**Cost.** One more task per TLS connection, and one pass over a TLS port's connections every 250 ms.

**Tests.** `tests/cluster/test_closed_waiters.py`.
