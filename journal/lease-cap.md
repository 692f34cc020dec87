# Per-file references, and a cap that is checked before each publication

## Problem

A sync of 150 GB at 150 MB/s takes 17 minutes, and the source publishes about nine checkpoints in
that time. Its files must stay (P4), but a stalled receiver must not fill the disk (P5).

## What a lease keeps (reasoned)

| Option | Result |
| --- | --- |
| Stop cleanup at the oldest leased checkpoint, as Garnet does | Also keeps the nine checkpoints in between, which nobody reads, and cannot shrink as the sync advances. |
| Compare with the cap at each checkpoint and revoke afterwards, as PostgreSQL does | Overshoots by whatever accumulated since the last comparison. |
| **Reference each file; charge before the step that makes it obsolete** | Pins only unconfirmed files of one checkpoint. |

"Continuously" turned out to need one check. The current checkpoint references every file that a new
lease can pin, so only a publication can leave a byte to leases alone.

## Decisions

- **Bytes stay charged until they are deleted.** If revocation lowered the charge, another copy could
  publish while the revoked files were still on disk.
- **A shared byte belongs to the lease of highest priority.** Revoking simply the youngest lease can
  free nothing. With this attribution such a lease has no bytes and is not selected.
- **No revocation messages between event loops.** Each copy records its claims under one mutex, and any
  loop computes the same victim from them. A publisher only wakes the owner. After 2 s it revokes its
  own leases instead, so a blocked loop cannot stop another copy's checkpoints.
- **Full disk.** Replacing the table needs space, exactly when revocation is needed. Two preallocated
  slots would avoid that, but a damaged newer slot looks like a torn write, and the older one names
  deleted files. We remove the table instead, which only risks the other leases at a restart.
- **Writers are paced only for a sync, as the last resort.** At first no lease ever slowed a writer, so a
  sync that writes outran was revoked for ever. [Bug 140](bug-140-move-under-load.md) has the limits and the cost.
- **Log leases** are written when that frees a segment. A test makes 1,000 updates and sees no write.
- **Extra spare segments are a reservation under the cap.** Recycling a whole interval's segments lowers
  write amplification from 3.3 to 2.5. At first three places switched it off by rules of thumb (leases above
  an eighth of the cap, a lease releasing log, low disk space). One copy could still keep its spares while
  another filled the cap, and a test once found 36 KiB too much. Now a copy states its demand, the budget
  grants what is left of half the cap, and a refused charge waits until the spares are deleted.
- **Admission** projects one checkpoint's obsolete bytes. Projecting the whole lease would allow one
  150 GB sync at a time under a 10 GiB cap. The estimate is low; a revocation corrects it for that
  holder, and doubles it for the copy's other requests.

## Measured (simulated)

`ConcurrentSyncTest`: ten syncs of 12 MiB from a source limited to 1 MiB/s, a 3 MiB cap, three of 48
files replaced every 2 s, receivers paused in turn, and an eleventh that never resumes. The test
fails if admission is disabled, and likewise if the cap check is.

Its three seeds sent 106 to 111% of the data, which was luck: an unrelated change of the random
sequence made one send 125%. So we ran 24 seeds.

| Projection of a new request | Data sent: median | Maximum |
| --- | --- | --- |
| One checkpoint's obsolete files | 114% | 125%, and 127% with one connection per download |
| Always twice that | 103% | 115% |
| Always three times | 102% | 109% |
| **Twice that for 10 minutes after a revocation** | 107% | 119% |

The fixed factors would also queue syncs on nodes whose cap is never reached.

## Bugs

- A recycled segment was listed as a log segment during its rename, and a concurrent log recovery
  dereferenced its moved file object. Found while testing the store's seeding.
- Cancelling a creation or a rename left a name that the collector did not know until a restart. Both
  now run in the registry's own task scope.

## What the cap missed

The first accounting counted only obsolete files under stored leases. It missed [the checkpoint that `verify` reads](bug-084-verify-exceeds-cap.md) and
[the garbage that compaction leaves in leased files](bug-083-sync-defers-compaction-beyond-cap.md). Those entries have the options.

The second still missed garbage that adds no bytes, as [a deleted collection](bug-461-deleted-collection-under-a-lease.md), the garbage that only
[a nearly full disk](bug-462-uncharged-garbage-on-a-full-disk.md) removes, and [the time until a revoked lease's garbage is gone](bug-507-garbage-outlives-its-charge.md).
Each time the charge had been a formula of its own, beside the policy that it was meant to mirror. The check that found the rest is from outside:
`LeaseCapScenario` compares the source's files with those of a copy without leases.
