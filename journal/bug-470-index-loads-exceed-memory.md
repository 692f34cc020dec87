# Bug 470: a restart or a replacement takes a node to twice its `memory`

Found by an independent tester (model), syncs. Open; no fix has been attempted.

**How it shows.** A node of 256 MiB has 12 copies, whose indexes take 60% of that. Without clients,
it peaks at 490 MiB after a restart, and at 456 to 514 MiB as a replacement. Under a container's
limit each start should be killed; that was not run.

**Suspected cause,** from reading. All copies run `VerifyIndexes` and `KeyLoader::Load` at once,
with temporary buffers that no node-wide budget counts.

**Proposed fix.** A node-wide quota for the loaders.

**Tempting, but wrong** (reasoned). Limiting the concurrency of `replace-node` would leave the
restart.

**Test.** `tests/known_bugs/cases/concurrent_index_loads_exceed_memory.py`, an expected failure that
may miss, because it depends on timing or load.
