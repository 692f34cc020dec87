# Bug 203: a paused replica adopted a drifting primary's time

**Found by** an independent tester (model), request records.

**Symptom.** With no third machine, the primary ran 10% fast and the replica was paused five times for 3.2 s. A key with `EX 40` lasted 37 s.

**Cause.** The offset passed from agreement to disagreement within one pause. The replica took that for a jump of its own clocks, and followed the primary.

**Fix.** A pause explains only a disagreement of over a second, which drift cannot build up in the 4 s for which evidence lasts. A smaller one is a dispute.

**Test.** `ClockConfirmationScenario.DriftDuringPausesIsNotAdopted`. It first passed without the fix, with 1.2 s between the pauses; probably the replica was still waiting for etcd. With 5 s it fails.

**Cost.** Without a third machine, a jump of both clocks of one machine by 0.6 to 1 s now leaves the time unconfirmed, as drift does.
