# One shard at the real size

## Problem

Every benchmark had used at most 4 GB per shard, or a few million keys. `bench/moves many-keys` and `large-range` take one shard with 68 slots through a sync, a
failover, two restarts and a migration, with the default checkpoint settings. [Performance](earlier-measurements.md#real-size) has the figures. Both ran once, on a
development build with the new [loader](index-loading.md) but before the changes to the transfer path.

## Findings

- **A migration lost its lease.** The target's primary downloaded 8 GB in 195 s, and its replicas needed 100 s more. Nothing renewed the lease between the end of the
  download and the start of the tail, so it expired after 60 s. The source truncated its log, and the attempt failed. The retry reused the range files, and only 120 MB were missing.
  With values, which compaction rewrites, more would be. The primary now renews the lease while it waits; the cap still bounds what that pins.
  `MigrationCopyScenario.KeepsItsLeaseWhileASlowReplicaStagesTheFiles` reproduces the expiry. The large run was not repeated.
- **That migration took 340 s, and a sync of the same files 39 s.** Both shards shared three 2-core machines, so each was a source and a target. We did not isolate the cause.
- **Memory stayed proportional:** 33.4 bytes per key, and 2.1 bytes per member.
- **Two stalls of 152 and 163 ms** occurred two seconds apart in the steady phase of `many-keys`. No checkpoint ran, the generator was on time, and the CPU time of all copies fell.
  That suggests the network or the host, but we have no proof. The 112 s of the sync had none above 21 ms.
- **Reading 200 million keys back takes over an hour** on 4-core VMs, because each is a random disk read. We stopped at 40%, with no wrong answer reported. `pinkv verify` compared all of them on
  the three copies, in 7 minutes.
- **A restart of all nodes waits for the slowest copy:** they opened in 7.1, 9.7 and 10.4 s, and writes resumed after 11.0 s.

The values had 12 bytes, so that 200 million keys fit the disks. A shard of 150 GB has about 4,000 files, where this one had 800.
