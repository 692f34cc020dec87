# Bug 122: a replica showed a key after its deadline, and DBSIZE counted expired keys

**Found by** an independent tester (model), stress. A replica returned a key up to 10 ms after its deadline, and its PTTL was as much too large. DBSIZE counted a key that GET had just
reported as expired. Valkey also counts expired keys until it deletes them, but there that GET deletes the key.

**Cause.** A replica judges keys by the logged time, which a read index refreshed only when it was 10 ms old. The counts were those of the index, and a read deletes nothing.

**Fix.** A read index now waits until the primary's current time is committed. That is still the confirmed time, and no replica uses its own clock. The history checker has lost its 10 ms allowance.

DBSIZE and CLUSTER COUNTKEYSINSLOT subtract the expired keys. The search skips each partition whose earliest deadline is later, and runs in steps. The index reports every change to the running
counters, so the result is that of one applied address. A count that meets a held key waits for the write that may extend it, as a scan does. INFO and the metrics still count stored keys.

**Rejected** (reasoned). Logging the time only when a deadline has passed leaves PTTL outdated. Waiting for the deletions has no bound on a full disk or in a held slot.

**Tests.** The four of `ExpiredKeyTest`.

**Cost.** While keys can expire and replicas are read, a shard commits up to one batch a millisecond instead of one in ten, each a 4 KiB block of log. In three alternating runs on an overloaded machine,
one connection that read skewed keys from a replica got 1,635 to 2,498 replies a second instead of 5,355 to 5,909, with a p99 of 2.7 to 4.9 ms instead of 1.5 to 1.8 ms.
A key count can wait for a slow write, and fails with `TRYAGAIN` after 8 s.

**Full disks.** A second reader (model) read one key with a TTL from a replica for 60 s, on three disks of 60 MiB, once for each case. After writes had filled the disks to their reserve, all 352,548 reads
succeeded, and 9 MiB stayed free. After another file had taken the last byte, the reads used up the allocated log within a second, against about 5 s in 0.3.0. In both versions the replica then redirects
after 1 s, the primary serves the read, DEL is refused and DBSIZE gets no reply within 10 s.

An unlogged time in the read index would remove the log writes while no deadline passes. It was not built: scans, key counts, watches, holds and resets of the time all rely on a replica's time being the logged one.

## Two wrong counts after the fix

Found by an independent tester (model), scripts and clocks.

- **Unconfirmed time.** The primary could not log the time, and counted by the old one: 100 keys, 7 s after their deadlines. While its shard has expiring keys, a count now waits
  for a confirmed time, and gets `TRYAGAIN` after 8 s. The test is `ExpiredKeyTest.CountOfExpiringKeysNeedsAConfirmedTime`.
- **Uncertain handoff.** The counts no longer passed through the check of a scan, so they omitted the slots that a recovered shard withholds. They get `TRYAGAIN` too.
  The test is `LostHandoffScenario.RebuiltEtcdStopsAFormerOwnerIfNoSavedRecordShowsTheHandoff`.
