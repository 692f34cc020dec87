# Bug 402: a resumed VM acknowledged writes after `recover-shard`

**Found by** an independent tester (model), upgrades and recovery, on real processes.

**Symptom.** The VMs of the primary and one replica were paused with their clocks. `recover-shard`
waited 35 s and restarted the shard. After the VMs resumed, the old primary acknowledged INCR from its
old state.

**Cause.** The command took the end of [the lease](recovery-fence.md) on its own clocks for the end on
the primary's.

**Fix.** The command refuses while the silent voters could commit alone, until the operator has
powered one off and declared it lost. The same mistake was in a second place: beside a silent primary,
a voter that answered but lacked etcd was waited out with the lease too. The command now begins only
once that voter has learned of the recovery, and otherwise refuses after 15 s. The seed
runs the recovery, so it [must be upgraded](bug-553-recovery-through-a-seed-of-0.5.md).

## No rule can do without the operator

Take two runs that are equal until time *t*. In one, the two machines are destroyed at *t*. In the
other, they are paused at *t* with their clocks, and resume later.

1. The survivor, etcd and the command receive the same messages in both runs until the resumption,
   which can be arbitrarily late. A rule that ever recovers in the first run does so in the second.
2. The resumed pair cannot tell the second run from a third, in which no time has passed and the other
   machines have just failed. In the third it must commit, because a primary and one voter serve
   without etcd. So it commits in the second too.

Such a rule therefore gives two primaries. Asking a third party before each commit would avoid step 2,
but puts etcd on the data path. Only knowledge from outside separates the first two runs, and the
declaration supplies it. By the same argument no rule can check the declaration. After a wrong one,
the lease still stops the pair once its own clock has counted 30 s.

**Cost.** After the loss of two machines, the recovery takes one more command, instead of a wait of
35 s. Nodes on a loopback address whose port is free still count as stopped.

**Tests.** `RecoveryFenceScenario.RecoveryIsRefusedWhileTwoVotersArePaused`. The scenarios with an
uninformed voter now require the refusal first. After a true declaration,
`CopiesThatAreCutOffStopServingBeforeTheRecoveryBegins` and
`RecoveryOfTheFirstPrimaryStopsItsUnknownSuccessor` require that the old primary has stopped when the
command returns. After a wrong one, their two variants require that 35 s later.
