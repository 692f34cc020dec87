# Bug 120: COPY, RESTORE and *STORE counted against the limit on changed members

Found by an independent tester (model), commands. Fixed.

**How it showed.** A MULTI block with 200 copies of a set of 1,000 members was rolled back.

**Cause.** These commands spill their members in runs of 32 KiB. The rest of each stayed staged, and the rests added up.

**Fix.** A command that follows other member writes spills its rest too.

**Rejected.** Not counting those records: the limit bounds their memory, and the one step that rolls them back.

**Limit.** The rest of a transaction's first such command, under 32 KiB, still counts.

**Test.** `LargeCollectionTest.CopiesAreExemptFromTheMemberLimit`.

**Cost.** Such a command may wait for earlier writes to be applied.
