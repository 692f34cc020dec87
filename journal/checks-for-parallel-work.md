# Checks for parallel work, and cost tests

**Problem.** The only complete check took half an hour, so several branches merged on partial
evidence. Two regressions of the request path passed every test: the write p99 doubled, and a cold
read took ten times the bytes. The known-bug cases passed whether their bug showed, was gone or
timed out. Some tests failed with the machine's load or with a change of their seed.

All figures are from one 32-core VM, which other builds used at the same time.

## What is in `make check`

The plan was a subset of the C++ tests. Measuring made that unnecessary: all 2,003 took 64 s with 20
jobs, of 804 s of test time. The Spin models were 118 s of that and the fixed seeds 34 s on 12 cores,
so only those two are left out. The 415 process tests took 262 s, and `check` runs a few short ones.

Compiling dominates instead. A cold build takes 90 CPU minutes.

| One file, seconds | `request_execution.cc` | `repair_service.cc` | `transaction_test.cc` |
| --- | --- | --- | --- |
| `-O2 -g1` | 7.8 | 16.1 | 9.2 |
| `-O2 -g0` | 7.1 | 12.3 | 7.0 |
| `-O1 -g0` | 7.3 | 10.6 | 10.3 |
| `-O0 -g0` | 5.5 | 7.6 | 5.9 |
| `-O2 -g0`, with the standard library, fmt and GoogleTest precompiled | 5.4 | 10.0 | 3.1 |

Debug information is 95% of an object, and a build directory takes 7.0 GB with it and 0.6 GB without.
A precompiled header is not in the build: it hides missing includes, and CMake's has an absolute
path, which would keep checkouts from sharing ccache entries. Several checkouts share a cache with
`base_dir` and `hash_dir = false`.

## Cost tests

| Option | Verdict |
| --- | --- |
| Timed thresholds in CI | Rejected: they depend on the machine |
| Counters in the server for rounds and groups | Rejected: a new wait would not increment them, which is the failure to catch |
| Count messages | Heartbeats and the delayed stream dominate at a low rate, and parallel messages cost no latency |
| **Make one resource slow, and divide the virtual latency by it** | Chosen. With 4 ms between copies the quotient is the round trips in series. With a fixed commit interval of 4 ms it is the ticks. |

The simulator has no input ticks, which belong to the io_uring loop. The fixed commit interval stands
in for them: a request that misses its group waits for the next, as it does under ticks.

Both known regressions show. A write with a TTL takes 2 ticks and 2 round trips, where a plain SET
takes 1 and 1. A cold GET of 300 bytes reads 65,536. One more cost appeared: a replica read logs 46
bytes if any key can expire. Ticks, round trips and log bytes were equal in six seeds, and read
bytes differed by up to 8%.

Two attempts measured the wrong thing. With the caches at their minimum, the "cold" keys were still
cached and cost no read, so the test restarts the nodes. A key that was alone in its slot cost 359
bytes, because a chunk ends with its section, so other keys now share its slot. The budgets are
two-sided for that reason: a cold case that turns warm fails.

## Seeds

All components drew from one generator, so one more packet changed every later identifier and fault.
Each disk, each machine, the network and the fault injector now have their own. Every scenario then
ran with six seeds, and five of about 600 depended on theirs.

| Scenario | Cause | Change |
| --- | --- | --- |
| `RemovingLargeFieldsFreesTheirSpace` | The system: [bug 338](bug-338-merge-step-waits-on-full-disk.md) | None |
| `ConcurrentSyncsToATightDiskFinishOnceWritesEnd` | The system, in 1 of 6: four learners wait for log on a full disk, as in [bug 257](bug-257-installing-syncs-exhaust-reserve.md), which is open | None at first; the [cause](seed-dependent-tests.md) was fixed later |
| `ReceiverReplaysItsLogIfTheNewerFilesAreLarger` | Its precondition failed in 3 of 13: the other clients' log made 2.6 MB of files cheaper than 2.7 MB of log | Three times the keys |
| `ReportsAFullDiskOnAPrimaryAndOnAReplica` | It waited 5 s for a mark that lasts at least 5 s | The disks stay full for 2 s more |
| `CommitPacingTest` | 497 delayed writes, where it demanded over 500 | It writes for up to 1 s more to reach that count |

All but the second then passed 40 of 40 seeds. The historical seeds in `seeds.txt` no longer did
what they once had, so a range of the same size replaced them.

Two rarer cases appeared as other changes shifted the timing. `RestartsOfFullNodesWithManyCopies...`
took the redirect of a handover for a refused deletion, and now follows one redirect.
`ReturningReplicaCatchesUp...` saw 46 ms against its limit of 40 in 1 of 40 seeds. That is the pacing
of the catch-up, not the test, so the limit stays. [Later sweeps](seed-dependent-tests.md) found its
cause, and more such cases.

## Known-bug cases

A case now fails unless it shows its bug. Two did not in two runs each. That of bug 173 now limits
the socket buffers of its namespace and has 5,000 clients. That of bug 118 repeats the restart up to
30 times. Both showed in 3 of 3 runs. The case of bug 309 was one seed, and was removed.

## Tests that depend on the load

`test_saturating_reads...` compared a writer that a shared disk limits with a reader that the
processor limits. Its case with large values now runs on tmpfs, with the same limits. It and the
tests of resident size run after the others, two at a time. Asserting accounted bytes in the
simulator instead would be weaker: the excess of bugs 173 and 299 is memory that nothing accounts
for. They remain sensitive to other programs until those bugs are fixed.

## Second reading

A model that wrote none of these changes read each of them.

| Change | Verdict |
| --- | --- |
| `ReceiverReplaysItsLog...`, more keys | As strict. The assertions are the same, and the keys are the precondition. |
| `ReportsAFullDisk...`, 2 s more | As strict. Recovery still gets 5 s from the moment at which the disks have space. |
| `CommitPacingTest`, up to 1 s more | As strict for its purpose: the count shows that pacing ran before the failover. It now tolerates a quarter fewer delayed writes per second, which it never claimed to judge. |
| The followed redirect | As strict. The second reply must count all 83 keys, so the first attempt had no effect, and any other error still fails. |
| `test_overload.py` on tmpfs | The same limits, and it passes with the refusal of tmpfs, which applies only beyond loopback. No case has large values on a disk any more, and the case skips before Linux 6.6. |
| `quiet_machine` | Nothing is dropped: `make cluster-test` runs the marker and its complement. |
| Cases of bugs 118 and 173 | By reading, stronger triggers for the same promises. The socket limits refuse a shared network namespace. |
| Strict known-bug cases | Right, but the case of bug 257 depended on three seeds, and missed its bug for 4 of 24 offsets after the fix of its stall. It now tries 16. That of bug 36 showed in 24 of 24. |
| Removing the case of bug 309 | Acceptable: it had stopped showing anything, and every run keeps the check. The bug has no reproduction on this code. |
| `seeds.txt` | As strict: 640 seeds replace 628, and `--require-coverage` stays. |
| `request_cost_test.cc` | It can fail, and it measures the bytes that it names. With reads that skip the chunk checksum, all 14 cold cases that read the disk failed: GET fell from 66,000 bytes to 332, and ZSCORE from 70,000 to 4,081. The other 26 cases passed. Ticks and round trips are medians, so a cost that fewer than half of the requests pay does not show. Replies are checked only for errors. |
| The fix of bug 338 | Right. One side effect is repaired, without a test: a deferral under a lease used up the five minutes, after which a step ran without measuring the free space. The scenario shows the bug only for some seeds, so a single run may miss a regression. |
