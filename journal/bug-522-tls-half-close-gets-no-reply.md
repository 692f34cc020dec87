# Bug 522: over TLS, a client that closed its sending side got no reply

Found by an independent tester (model), clients. Fixed.

**Effect.** A client sent INCR and `close_notify`, and then read, as `echo INCR n | socat` does. The
write executed, and its reply was dropped, in 10 of 10 trials.

**Cause.** `TlsSocket` took `close_notify` for a failure of the session, and discarded its output.

**Fix.** It ends only the input, like a FIN. [Bug 407](bug-407-tls-waiter-consumes-after-close.md)
needed the same distinction.

**Cost.** None.

**Test.** `test_requests_before_close_notify_are_answered`.
