# Bug 73: tls handshakes

Found by an independent tester (model), stress. Open; no fix has been tried.

**How it shows.** Thousands of TLS handshakes cause elections, and write gaps of 5 to 15 s.

**Cause, from the tester's report.** Handshakes run on the event loop without a budget.

**Test.** `tests/known_bugs/cases/tls_handshakes.py`, an expected failure.
