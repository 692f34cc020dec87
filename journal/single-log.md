# One log is the write-ahead log and the replication stream

## Problem

A write must reach three disks, be readable, and be shipped to a copy that is hours behind. Each
separate structure for one of those jobs costs a write of the data and a rule for when to truncate it.

## Options (reasoned)

| Option | Cost |
| --- | --- |
| A store with in-place updates, plus an operation log | Both are written, and leases need two truncation rules. Replaying commands must be deterministic |
| One log of results | No update in place: an overwrite leaves garbage |

We chose one log. The index points into it until the next checkpoint moves the live values out (see
[eager-flush.md](eager-flush.md)), so the log is the value store for recent writes only.

## Physical layout

A durable 4 KiB write takes 150 µs over written blocks and 450 µs as an append with fdatasync (probe
on the build machine), so segments are recycled. Their stale bytes then look like log. The options,
all reasoned:

| Option | Result |
| --- | --- |
| Rely on the batch checksum chain | Fails. After a truncation a replica can receive the identical batch again, and the truncated batches behind it become valid again |
| Overwrite truncated blocks with zeros | The boundary is usually inside a block that holds surviving bytes, and a torn rewrite destroys them |
| One checksum per group commit | Saves a copy, but reading one value must read up to 1 MiB to verify it |
| A checksum per block, seeded by log id, file id and block index | 0.3% of the space, one copy and a second checksum pass. Chosen |

With that seed a block is valid only where it was written, and a recycled file has a new id. Truncation
and restart then need one mechanism: start a new segment whose header names its predecessor and its
first address. The price is the unused rest of one segment until the next checkpoint.

Addresses exclude padding, because each copy groups its writes differently. The map from address to
block takes 4 bytes per 4 KiB.

## Damage or torn tail

One write is in flight at a time, and each block stores its index within its write. A valid block
of a later write behind an invalid block therefore proves damage. Several writes in flight would hide
part of the disk latency, but would need an explicit durable address in each block. Not tried.

A deleted newest segment would look like a shorter log. A seal block in its predecessor, written
outside the commit path, exposes that.

## Evidence

The model test crashes at random points, also inside truncations, and a third of its seeds append
only identical batches. It fails if the file id is left out of the seed, and if a truncation skips
its header write.
