# Bug 84: `verify` keeps files beyond the lease cap

Found by an independent tester (model), stress.

**How it showed.** Under overwrites, `verify` kept 220 MiB of obsolete files under a cap of 8 MiB, and no lease was listed.

**Cause.** The digest held its checkpoint by plain references. P5 had been reworded to exclude those files.

**Fix.** The digest holds a lease. It is not stored, since a restart ends the digest. It ranks as stalled, so it is revoked first and delays no sync.
After a revocation `verify` starts again, up to five times, and then reports the cap that it needs. P5 counts those files again.

The file monitor of the fault tests always counted them. It still attributes the segment of the batch that ends at the cut to the checkpoint,
which keeps that segment without any lease.

**Test.** The three tests of `DigestLeaseTest` fail without the fix.

**Cost.** `verify` fails if overwrites make more than the cap obsolete while it reads. It releases no file before the end.
