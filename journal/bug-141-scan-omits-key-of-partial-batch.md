# Bug 141: a scan omitted a key that a partly applied batch was rebuilding

Found by an independent tester (model), clients and commands. Fixed.

**How it showed.** While a replica applied `MULTI; DEL board; ZADD board ...; EXEC` with 100,000 members, SCAN, KEYS and
CLUSTER GETKEYSINSLOT lacked `board`, if they read key names from disk.

**Cause.** A batch above 96 KiB is applied in steps. The scan waited for its end before selecting a page, but not before it looked a
key up again after a disk read.

**Fix.** Every lookup waits for the end of a partial batch. A read that finds its key gone repeats the lookup. If nothing was applied
meanwhile, its `kNotFound` is returned as an error. DBSIZE and COUNTKEYSINSLOT already waited.

**Rejected.** Pausing the applier during a page would make replication wait for a scan's disk reads.

**Test.** `PartialBatchTest.ScanListsAKeyThatTheBatchDeletesAndRecreates`.

**Cost.** A page with disk reads waits for a large batch, and gets TRYAGAIN after 8 s.
