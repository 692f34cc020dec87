# The speed of a migration

## Problem

On VMs with 500 Mbit/s links a migration was 2 to 4 times as fast as that of Kvrocks, against a target of 5. The target's primary sent each
byte to both replicas, which allows 31 MB/s. On loopback, 10 million members took 18.6 s, against a target of 10 s. A timeline of such a
run showed 15.5 s of download, paced on the source's primary, and 2.5 s of catch-up. Loading the indexes took under 0.1 s.

## Throttled VMs

`bench/moves migrate-set --data-size 100MB --members 5000000 --rate 6467`, repeated on the same seven VMs, one variant after another. The set
has 315 MB. Every second run moves it back into the shard that takes the other half of the writes.

| Variant | Into an idle shard, s | Into a loaded shard, s |
| --- | --- | --- |
| From the source's primary; fan-out | 11.3, 11.5, 11.7 | 21.5, 22.9 |
| From a replica; chain | 7.9, 6.6, 7.0 | 16.0, 15.6 |
| **The same with LZ4** | 4.8, 6.3, 6.0 | 14.7, 12.9 |
| The same, with relayed bytes charged to the scheduler at an eighth | 5.3, 7.9 | 13.8, 14.9 |
| Each target copy downloads from another source copy | Not built | |

The first row is at the fan-out's limit whatever the exporter is, so the second row's gain into an idle shard belongs to the chain. Each hop
relays whole files and adds 0.3 to 0.4 s. A member whose relay fails or is demoted fetches the rest from the primary.

Three exporters would load every link as the chain does, so they could save only those 0.7 s. They would need checkpoints with the same cut on
all three copies, and would load the source's primary.

**A wrong guess.** A relay is charged for its write and for its send, and a loaded target got half the rate of an idle one. Removing the second
charge changed nothing: the controller finds the rate at which latency rises, in whatever unit it counts. The relay's CPU was below 50%, and its
link and disk bandwidth mostly below half of their limits. The double charge did halve the floor, which a steady-rate test found later, so a relay's sends
are now paced separately.

## Fewer bytes

A member takes 63 bytes, and a freshly merged run about 60, so dropping cancelled entries could save 5% at most. It would also mean merging in
the export. Compression leaves the files and their checksums as they are. Measured with the codecs' own benchmarks on 40 MiB of this set's runs,
in chunks of 64 KiB, on a busy machine:

| Codec | Ratio | Compression, MB/s | Decompression, MB/s |
| --- | --- | --- | --- |
| **LZ4** | 1.80 | 445 | 2,590 |
| zstd -1 (fast) | 2.25 | 197 | 834 |
| zstd 1 | 2.59 | 123 | 488 |

A chunk occupies the event loop for 0.15 ms with LZ4, and for 0.5 ms with zstd. The members are `player:` and eight scrambled hexadecimal digits,
so the ratio comes from that prefix and from sorted scores; random names would gain less. Value segments are never compressed, and nothing is above
150 MiB/s, where the link is not the limit.

## Loopback

An idle 32-core VM whose one disk serves all six copies; 10 million members and about 40,000 writes/s. LZ4 is not included.

| Variant | Into an idle shard, s | Write p99 before; during, ms | Into a loaded shard, s |
| --- | --- | --- | --- |
| From the source's primary; fan-out | 14.3, 9.9 | 12 to 15; 42 to 65 | 7.0 |
| **From a replica; chain** | 5.4, 4.1, 8.2 | 8 to 10; 43 to 99 | 8.8, 24.2 |
| The same with `--min-transfer-rate 400MB` | 4.1 | 36; 2,130 | |

Loopback has no link limit, so this gain belongs to the replica. The last row shows that about 4 s is the limit of the shared disk, which moves
each byte six times. The host delayed the virtual CPUs by 38 and 62 s in total in the last two rows. Relaying from memory would save two of the six
passes and most of the delay per hop; it was [built later](bulk-path.md#migration).

## Result

With striped downloads and the separate pacing of relays as well, the set took 4.8 to 5.5 s into an idle shard and 9.0 and 12.5 s into a loaded one, on
other VMs. Those two changes were not measured alone. 3.1 GB took 39 to 49 s instead of 219 s. On loopback the faster copy costs latency: the target's idle
nodes have no commits to pace by, and share their disk with the source. The write p99 during it reached 195 ms, against 65 ms before.
