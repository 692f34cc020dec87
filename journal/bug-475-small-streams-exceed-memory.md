# Bug 475: small streams take a node 40% above its `memory`

Found by an independent tester (model), storage engine. Open; no fix has been attempted.

**How it shows.** XADD creates streams until growth is refused, at about 550,000. A node of 256 MiB
peaks at 344 to 378 MiB, and settles at 237. With strings the peak is 236 MiB.

**Suspected cause,** from reading. A merge builds new block indexes while those of its inputs still
exist. `RunSet::GetMemoryBytes` counts only installed runs, and a step is sized by its bytes on
disk. This was not isolated.

**Proposed fix.** Limiting a step by its inputs' index memory, and reserving that much.

**Tempting, but wrong** (reasoned). Shrinking the caches cannot help: they had 3 MiB.

**Test.** `tests/known_bugs/cases/small_streams_exceed_memory.py`, an expected failure that may
miss, because it depends on timing or load.
