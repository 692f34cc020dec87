# Bug 478: S3 over TLS takes an empty node above its `memory`

Found by an independent tester (model), outside contracts. Open; no fix has been attempted.

**How it shows.** Eight empty shards archive to an https endpoint, with about 16 snapshots each. A
node of 96 MiB reaches 134 MiB, and keeps it. With http the peak is 50 MiB.

**Suspected cause,** from reading. `LoadCatalog` makes up to 128 requests at once. Each thread keeps
a libcurl handle with its own parsed bundle of authorities, about 1 MiB, and idle threads never end.

**Proposed fix.** One certificate store, and a bounded pool of connections.

**Tempting, but wrong** (reasoned). Fewer requests per catalog would still let concurrent catalogs
fill the 256 threads.

**Test.** `tests/known_bugs/cases/s3_over_tls_exceeds_memory.py`, an expected failure that may miss,
because it depends on timing or load.
