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
