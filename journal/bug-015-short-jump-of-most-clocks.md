# Bug 15: a one-second jump of two clocks deleted all 30-day keys

**Found by** a review (model) of the documented limits, and reproduced by an independent tester (model), stress.

**Symptom.** Two of three wall clocks were 90 days ahead for a second. Every key with a 30-day TTL was gone.

**Cause.** The median of the wall clocks was followed at once, although every monotonic clock contradicted it.

**Fix.** `ClockStepFilter` rejects a vote that is over a second from every copy's extrapolation, in either direction, until it has lasted as long as the
step is large, or a minute. Meanwhile there is no agreed time. Transactions still run, and commit unless they use the time or find a key whose deadline
some clock has passed. A return to the previous time is followed at once, for 60 times the delay.

**Tests.** `ClockConfirmationScenario`: `ShortJumpOfMostClocksExpiresNothing`, `TwoCopiesThatRestartWithWrongClocksExpireNothing`,
`LastingStepIsFollowedAndNoDeadlineIsJudgedBefore`; `test_short_jump_of_all_clocks_expires_nothing`. The older tests that need a followed jump now let it last a minute.

**Cost.** After a real correction of most clocks, or a suspension of all machines, requests that depend on the time wait or get `TRYAGAIN` for up to a minute.

**Rejected.**

| Option (reasoned) | Problem |
| --- | --- |
| Serve by the extrapolation during the delay | If all machines were suspended, keys outlive their deadlines, and new TTLs end when the step is followed. After a backward correction, `SET EXAT` would answer OK and store nothing for a minute |
| Refuse every request during the delay | Keys without a TTL do not need the time |
| Delay only for as long as the old time has been observed | A shard whose copies have just started would have no protection |

**Wrong guess.** That the random simulation would pass unchanged. Seed 278, and 5 of 1,500 new seeds, failed the liveness check: all copies of a shard
started during a jump, so its end was a new step to them. The simulator now counts that delay as a delayed effect of the fault, if a copy has adopted the jump.

**Limit.** A jump that lasts over a minute, or during which every reachable copy restarts, cannot be told from a correction. A copy of 0.3.0
follows at once, and its peers follow it.

**The first fix was incomplete.** An independent tester (model), clocks, paused the two remaining copies in turn during the jump. That discarded both extrapolations, and a
30-day key was deleted.

**Second fix.** A copy keeps its last correction through a pause, and sends it to its peers at format level 4. If no copy has an uninterrupted extrapolation, these can still
delay a step; they never confirm one. Test: `PausesDoNotConfirmAShortJump`. Honouring only the pending step was rejected, because a restarted peer has none and would accept the jump for both.
The simulator's liveness wait, which the same tester judged too loose, now applies only if every running copy of a shard has adopted the jump.
