# Fuzzers edit real traffic and real files

## Problem

Random bytes stop at the first checksum, and a decoder fuzzed alone never reaches the handler that
trusts its result.

| Option | Verdict | Evidence |
| --- | --- | --- |
| Repair each format's checksums after an edit | Rejected: it repeats every format in the tests. | Reasoned |
| Link a constant checksum function | Chosen. It needs no switch in `src`. Bloom filters and field hashes degenerate, and rejecting a wrong checksum is left to the unit tests. | Found the aborts in `bugs-found.md` |
| Generate peer requests | Rejected: it reaches no handler of a reply. | Reasoned |
| Edit frames between live copies | Chosen, although each input needs a new cluster. | 7 inputs/s |
| Instrument the `asan` preset | Rejected: comparison tracing would slow every test. The `fuzz` preset builds no unit tests. | Reasoned |

## The last run, 100 s each on an overloaded machine

It continued from the corpus of two shorter runs, and found nothing more. The peer fuzzer is far from
saturated.

| Target | Inputs | Covered edges |
| --- | --- | --- |
| `request_parser_fuzzer` | 985,900 | 292 |
| `etcd_record_fuzzer` | 554,756 | 3,259 |
| `file_fuzzer` | 10,100 | 14,247 |
| `command_fuzzer` | 2,465 | 13,975 |
| `peer_fuzzer` | 781 | 33,764 |
