# Bug 99: overlapping commands starved a handoff

Found by an independent tester (model), migrations. Fixed.

**How it showed.** Sixteen clients repeated a ZINTERCARD of about a second in a migrating slot. The migration never finished.

**Cause.** A hold ended after about 170 ms if commands still ran, and new ones started before the next.

**Fix.** Once all commands that blocked a hold have ended and others block in their place, the source holds just the slots with running commands. That hold lasts until the handoff, or for twice the time
that the handoff has waited.

**Rejected.** Doubling every hold: a single command of a minute would stall the other keys of all migrating slots for about as long.

**Test.** `HandoffProgressScenario.OverlappingCommandsDoNotStarveIt`.

**Cost.** Requests on such a slot wait for about one of the long commands.

**Measured by** an independent tester (model): with commands of 11 s, another key of the slot waited 5.9 s, against 0.27 s in 0.3.0.
