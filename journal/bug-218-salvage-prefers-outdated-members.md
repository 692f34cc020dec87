# Bug 218: `salvage` took outdated members although other inputs had them intact

**Found by.** Independent tester (model), space and damage.

**Symptom.** The first input had lost a write in one chunk of a hash, and another chunk was damaged on every input. `salvage` wrote the old
values of 131 fields, and reported no loss. Version 0.3.0 does the same.

**Cause.** The fix of bug 189 discarded everything that it had read from intact chunks, if those left any gap in an interval of 4 MiB.

**Fix.** Those results stay and take precedence. Blocks of wrong chunks only fill the gaps. In a [salted file](salted-files.md), outdated blocks are
unreadable anyway.

**Test.** `LostWriteTest.SalvagePrefersIntactChunksDespiteDamageOnEveryInput`.

**Cost.** Such an interval is in memory twice.
