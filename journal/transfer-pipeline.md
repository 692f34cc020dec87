# Resumable transfers

## Problem

A transfer should run at the disk's limit, and a restart at 90% should cost under 5%.

## Recording progress (reasoned)

| Option | Result |
| --- | --- |
| Keep whole files only | Loses up to 64 MiB, which is most of a small migration. |
| A durable bitmap of chunks | Needs a data sync and then a table write for each update. |
| **Write the file's directory first and verify on resumption** | No progress record. A retry verifies the partial file, and writes it again because an earlier sync may have failed. A sync after each 1/64 of the download bounds what a power loss takes. |

`RestartTest` (simulated; 60 MB in two files; restart at 90 to 92%) measures the extra bytes sent,
framing included: 0.2 to 0.4% after a source restart or a receiver crash, and 2.0 to 2.6% after a
power loss at the receiver.

Reuse compares the source file's checksum and accepts a staged file with more sections than are
still live. Requiring equal sections would send a whole file again after one slot was dropped.

## Relayed imports (reasoned)

A replica could add an import as soon as its relayed files are complete. But the primary may still
retry against a newer checkpoint, and the two would then apply different data for one import record.
The replica therefore asks again for the primary's stored import, and reuses the files.

## Throughput

`transfer_benchmark`: 1 GiB over loopback, both sides on one virtual disk of a 32-core VM that other
work also used. On it, `dd` with direct 4 MiB blocks wrote 715 to 752 MB/s alone, and 484 to 512 MB/s
each while one read and one wrote. That last figure is the limit here. CPU is for both sides.

| Case (load average about 79) | MB/s | CPU seconds |
| --- | --- | --- |
| 64 MiB files, 1 MiB sections | 289, 293, 467 | 3.6, 3.5, 2.2 |
| 64 MiB files, 4 KiB sections | 396, 474, 475 | 2.5, 2.3, 2.5 |
| 1 MiB files | 261, 236, 262 | 3.4, 4.1, 3.6 |
| Both nodes limited to 150 MB/s | 148, 148, 148 | 3.5, 3.5, 3.3 |

| Reads in flight, alternating runs (load average about 10) | MB/s | CPU seconds |
| --- | --- | --- |
| 1 | 286, 341, 361 | 2.0, 2.2, 2.0 |
| **8** | 343, 385, 384 | 3.0, 3.2, 3.3 |

We expected 1 GB/s, and a larger gain from eight reads. They gave 6 to 20% and cost half as much CPU
again; the cause of that cost is not isolated. They stay, because one read at a time limits a disk
with 2 ms of latency to 131 MB/s (reasoned). A profile of the whole benchmark, set-up included, is
flat: copies, checksums, page pinning and disk submission. Separate disks were not measured.

## The queue in front of a receiver

A receiver without clients has no latency to protect, so ten downloads ran at TCP's own pace and kept about 200 ms of data in its link.
That [stalled handovers](planned-handover.md).

| Option | Result |
| --- | --- |
| Pace the receiver's disk writes by its round trips | The kernel's receive buffers absorb tens of megabytes before a sender notices (reasoned) |
| Credits in the protocol | Needs a negotiation with older nodes (reasoned) |
| **Clamp the TCP windows: together 1 MiB, or 8 ms at the current rate** | The same total rate: ten syncs took 35 s instead of 37 s |

The price is a limit of 1 MiB per round trip where that exceeds 8 ms.

## Several connections

Between some VMs one connection carries less than the link. Plain TCP for 1 s each, MB/s under a throttle of 62:

| Path | One stream | Two | Four |
| --- | --- | --- | --- |
| A | 59, 61, 61 | 62, 62 | 62, 62 |
| B | 52, 53, 53 | 54, 62 | 61, 62 |
| C | 36, 35, 38 | 39, 35 | 46, 36 |

Repairs from the source of path B got 66, 63 and 58% of the link with one connection, and 84% twice with four. Frames take turns on the
connections in a fixed order, so the receiver needs no reordering buffer. Sending different files on each would not wait for the slowest
connection, but would leave four partial files after a restart (reasoned). Concurrent downloads share the four.

## CPU per byte

A profile at 150 MB/s shows sleeping and waking (27%), the socket calls (32%) and disk submission (25%). Our two copies take 6% and the
checksums 5%, so receiving directly into the write buffer was not built. Frames are now 256 KiB instead of 64 KiB above 87 MB/s. We expected a
quarter of the wake-ups, but context switches fell only from 44,000 to 38,000 per GiB. CPU time was 4.1 s before and 3.4 s after, in one run
each on a heavily loaded machine and with other changes in between, which shows no gain by itself.

On VMs at 52 MB/s, the receiving process went from 0.26 to 0.13 cores. That came from the larger log chunks, huge-page buffers and the faster
index loader together. The source stayed at about 0.08 cores above a replica's load. [The bulk path](bulk-path.md) has since removed the copies.
