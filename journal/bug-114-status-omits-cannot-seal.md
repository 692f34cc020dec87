# Bug 114: `status` omitted `cannot seal`

- **Found by** an independent tester (model), simulator seeds.
- **Symptom.** After a silent loss of the primary and one replica, `status` said "catching up", and `/ready` was 200.
- **Cause.** A replica believed in its primary for as long as the connection was open.
- **Fix.** After waiting 2 s for a byte, it no longer knows a primary, so it stops serving and reports its election's error.
- **Rejected** (reasoned). Closing the stream would restart a primary's slow log read for ever.
- **Test.** `LostStreamScenario.StatusExplainsASilentLossOfTwoCopies`.
- **Cost.** None.
- **Wrong lead.** The script showed the bug twice after the fix, both times when its launching shell exited during the pause. That orphans the process group,
  which presumably resumed the stopped primary: it had demoted the other replica. The three other runs held.
