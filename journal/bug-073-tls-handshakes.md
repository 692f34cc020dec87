# Bug 73: tls handshakes

Found by an independent tester (model), stress.

**How it shows.** Thousands of TLS handshakes cause elections, and write gaps of 5 to 15 s.

**Cause.** Only accepting was spread over turns. The handshake steps of connections that were already open ran as woken tasks, all in one turn, before
any timer.

**Fix.** A step yields first if the time slice is over. The handshakes of a port have their own scheduling group, so requests and background work do
not queue behind them. This covers peer ports too.

**Rejected.** Yielding before every step would put a connection's cheap last step behind every other connection's first one.

**Test.** `TlsSocketTest.BurstOfHandshakesIsSpreadOverTurns`, which failed before.

**Cost.** On a busy loop a burst of handshakes takes longer, since it gets only its share.
