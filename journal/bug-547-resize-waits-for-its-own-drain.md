# Bug 547: a resize that drained a full second host waited for itself

**Found by** an independent tester (model), storage, on real processes. It was a regression from the
fix of [bug 404](bug-404-missed-probe-drains-to-one-host.md).

**Symptom.** The only node of the second host was `disk-low`. `resize --shards 3 --drain n4` never
ended, with "all voters of shard 2 are on one host".

**Cause.** The migration waited until its target spanned two hosts or its source did not. No second
host had room for the target, and the drain that takes the source off that host starts only after the
migrations.

**Fix.** A migration does not wait if its resize drains nodes and leaves only one host. Retired and
failing nodes do not count as remaining. A node that has only missed a probe does.

The tester suggested ignoring the source's voters on drained nodes. That would bring back part of bug
404: beside a briefly silent neighbor of the drained node, slots would move to one host although the
cluster keeps two.

**Cost.** Those slots are on one host from their migration on, instead of from the drain on. If the
resize is cancelled in between, they stay there until the second host has room.

**Tests.** `SilentReceiverScenario.ResizeThatDrainsAFullSecondHostEnds` fails without the exemption.
`ResizeThatKeepsASecondHostMovesNoSlotToOneHost` fails if every migration is exempt.
