# Bug 222: two replaced voters handed the primary role back and forth

**Found by** the simulator, in a seed without faults that the fix of bug 201 had changed. Two `replace-node` operations never ended, and each shard had over 2,400 epochs in two minutes.

**Cause.** A primary hands over before it promotes a learner that replaces it in its host or zone. If a host has nodes of several zones, one learner can replace one voter by its host
and another by its zone, so each hands over to the other. 0.3.0 has no such rule. The cause was inferred from the seed's log and layout; later changes altered the seed before it could be rerun.

**Fix.** The zone counts only if the learner's host has no voter. Nothing changes while each host lies in one zone.

**Test.** `MembershipPolicyTest.HandoversEndIfALearnerSharesOneVotersHostAndAnothersZone`, which fails without the fix.

**Cost.** In that layout the primary and the new voter share a zone until the replacement ends.
