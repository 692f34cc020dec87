# Bug 479: one small, malformed RESTORE exceeds `memory`

Found by an independent tester (model), secured cluster. Open; no fix has been attempted.

**How it shows.** A payload of 0.8 MB has a compressed stream node with 33 million field names and
no entry. An empty node of 256 MiB reaches 342 MiB before it refuses the payload.

**Suspected cause,** from reading. `RdbStreamNode::ReadSharedName` grows its list of names outside
`PayloadMemory`, and so does `StreamDecoder` for fields.

**Proposed fix.** Checking the count first, and charging both buffers.

**Tempting, but wrong** (reasoned). A limit on the payload's size does not help, because it is
compressed.

**Test.** `tests/known_bugs/cases/stream_restore_exceeds_memory.py`, an expected failure that may
miss, because it depends on timing or load.
