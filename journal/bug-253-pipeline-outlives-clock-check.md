# Bug 253: a pipeline uses an outdated time after a pause of the primary's VM

**Found by** an independent tester (model), time and replies. It remained after [bug 201](bug-201-paused-primary-uses-outdated-time.md#second-fix).

**Symptom.** With one replica down, the primary paused for 10 s with its clocks, inside a pipeline that began with a script or SET EX. Another client's
`MSET session new marker x` arrived at the resume and got OK. The pipeline's `EXPIRE session 8` returned 1, and `session` was gone 0.6 s after the MSET was sent.
A pipelined MGET showed `marker` beside a key that had expired 7 s before it was sent.

It showed in 6 of 6 trials when the other hosts' packets came 0.3 s after the resume, and in 0 of 9 with at most 0.05 s.
Version 0.3.0 gave the wrong MGET in 3 of 3, but still had `session` after 0.5 s.

**Cause.** `is_clock_checked` holds until the connection's next receive. The old time is valid only for a request that is ordered before the pause, but this one runs
after a write that arrived later. Since the fix of bug 252, `CommitTransaction` also drops `time_version` for such a request, so its reply is released.

**Fix.** Open; none was tried. Keeping `time_version` would withhold the reply, but EXPIRE would still be logged, and bug 252 would return.
An untested idea is to repeat the check when a request meets a write that arrived after its check began.

**Test.** `tests/known_bugs/cases/pipeline_outlives_clock_check.py`, an expected failure. It showed the bug only once the pause also dropped the packets of connections that the primary had opened.
