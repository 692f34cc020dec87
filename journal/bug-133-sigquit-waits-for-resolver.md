# Bug 133: sigquit waits for resolver

Found by an independent tester (model), external contracts. Open; no fix has been tried.

**How it shows.** SIGQUIT waits up to 19 s for the resolver.

**Cause, from the tester's report.** Exiting waits for the thread that is resolving a name.

**Test.** `tests/known_bugs/cases/sigquit_waits_for_resolver.py`, an expected failure.
