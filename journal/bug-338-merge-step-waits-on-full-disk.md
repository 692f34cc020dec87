# Bug 338: a merge on a full disk waits five minutes for space that only it can free

**Found by** running every scenario with other seeds. `RemovingLargeFieldsFreesTheirSpace` failed
for 3 of 12 pairs of seed and commit: one replica kept 14 of its 16 MiB after nine tenths of the
fields had been deleted.

**Wrong guesses.** That the test sampled the replica too early: its usage was the same 80 s later.
That `LimitMergeInputs` kept dropping the oldest run from the merge: the merge had all its inputs.
A first trace hid the bug, because it measured the free space, which is a simulated disk operation.

**Cause.** A step's size follows the free space and the disk pressure at the moment of planning. One
step was planned with 1.0 MB available, just before the copy noticed the shortage, and had 2.6 MB of
input. It then waited for 2.6 MB, with that plan, until its timeout of five minutes. Its inputs
included the oldest run, so no other merge could apply the deletions either.

**Fix.** A step that has not fit for 2 s is planned again. The timeout after which a step is
attempted regardless now spans those attempts.

**Test.** The same scenario, unchanged. It passes 40 of 40 seeds.
