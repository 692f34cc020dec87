# Bug 14: with one node down, one clock moved the shard's time without bound

**Found by** an independent tester (model), history.

**Symptom.** With one of three nodes down, five jumps of 4 s of the replica's clocks expired a key with `EX 40` after 20 s. A clock that ran 8% fast
did the same gradually. `wrong_clock` named the correct node.

**Cause.** A tie went to the latest extrapolation. The copy then adopted the other's wall clock at each poll, so the extrapolations never diverged. An
undecided tie left the clock confirmed, and etcd was asked only by an unconfirmed one.

**Fix.**

- Extrapolations decide a tie only if they agree within 400 ms. A copy keeps its correction during a tie, so drift makes them diverge.
- An undecided tie revokes the confirmation, and so do 4 s without evidence.
- etcd is asked for as long as a tie lasts, also by a confirmed copy. An unconfirmed copy accepts a single machine's extrapolation only after etcd has failed.

**Tests.** `ClockConfirmationScenario`: `OneOfTwoMachinesJumpsRepeatedly`, `OneOfTwoMachinesDrifts`, `RestartedCopyDoesNotAdoptAClockThatDriftedAlone`.

**Cost.** Without a third machine, drift ends in `TRYAGAIN` for requests that depend on the time. During a tie, each copy measures etcd's clock every few seconds.

**Rejected.** Preferring the copy without a gap misses drift, which has none. Preferring the own extrapolation lets a drifting primary confirm itself.

**Two unrelated scenarios** failed once the new polls had changed their traces. `SyncLeavesASourceThatHasLostItsDisk` had its three offers, but subtracted
one for a priority raised before any offer; it now also counts the running downloads. `ReceiverKeepsItsFilesThroughAPowerLossDuringAnUpdate` kept its files,
but a third update ended 70 ms after its limit; the limit now covers the resumed download, and the updates must fit the same number of bytes.

**The first fix was incomplete.** An independent tester (model), clocks, paused the primary for 0.8 s while one node was down and etcd had no vote. That discarded its
extrapolation, `DecideTie` trusted the drifted one, and a key expired 4.7 s early. The same tester found that a script could commit with an unconfirmed TIME; that call now
makes its transaction depend on the time.

**Second fix.** Both copies remember that their extrapolations disagreed. Neither then breaks the tie with a single one, and each discards its own once the other's is gone,
so a restart settles nothing either. After a pause, a copy that the other confirms within 500 ms keeps its own earlier time, so repeated pauses cannot adopt drift piece by piece.
Tests: `PauseOrRestartDoesNotDecideForADriftedClock` and `RepeatedPausesDoNotHideDrift`. They first passed without the fix, because the simulator's default pause stops the monotonic clock.

Discarding the extrapolation as soon as the disagreement is seen was rejected: the copy that sees it first would leave the other's undisputed.

**Third fix.** An independent tester (model), voters and clocks, let the replica drift while the primary was paused or down, so that neither ever saw a disagreement. A copy now
discards its extrapolation after 4 s without evidence. Test: `ClockThatWasUnobservedDoesNotBreakATie`; only its case with a pause failed before. If a node returns with a wrong clock after
that long, and no third machine answers, requests that depend on the time get `TRYAGAIN`.
