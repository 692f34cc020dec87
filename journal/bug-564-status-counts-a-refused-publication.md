# Bug 564: a lease's status counted a publication that the cap was about to refuse

Found by CI, when other changes shifted the simulator's random draws. Fixed.

**Effect.** `LeaseCapScenario.SourceKeepsAtMostTheCap/ExpiredFields` read `pinned_bytes` of 1,618,004 under a cap of 1,572,864. `status` and the
node's report have the same number. The disk never held those bytes for the lease: the node's charge was 141,180 bytes, the lease was revoked 0.3 ms later, and
only then was the checkpoint published.

**Cause.** A publication first computes what the leases would pin after it, and waits until revocations make that fit. The status used the same
projection, also during that wait. The test samples every 10 ms and the wait took 2 ms, so 30 other seeds passed. A wait for another copy's revocation can take 2 s.

**Fix.** The status goes by the current checkpoint until the cap has admitted the next one. Charges and revocations use the projection, as before.

**Wrong guesses.** The new estimate of [bug 560](bug-560-small-members-hide-leased-garbage.md), and larger slot groups. A log of the charge at each
publication ruled both out.

**Rejected.** Revoking in the turn in which the publication begins. The first victim may be on another event loop, so the wait would remain.

**Cost.** None.

**Test.** `LeaseCapTest.StatusOmitsAPublicationUntilTheCapAdmitsIt`, and the unchanged scenario.
