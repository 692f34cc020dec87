# Bug 54: link failure leaves slots ownerless

Found by an independent tester (model), migrations. Open; no fix has been tried.

**How it shows.** One failed link at a handoff leaves slots unserved, and `status` says healthy.

**Cause, from the tester's report.** The target asks only the source's primary for the decision.

**Test.** `tests/known_bugs/cases/link_failure_leaves_slots_ownerless.py`, an expected failure.
