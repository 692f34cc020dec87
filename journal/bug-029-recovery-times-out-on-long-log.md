# Bug 29: `recover-shard` always failed if a closed copy's log took 10 s to read

Found by an independent tester (model), scale. Fixed.

**How it showed.** With 230 MiB of log on a disk of 18 MB/s, every attempt ended with "cannot list the retained copies".

**Cause.** Each request read the whole log again within one 10 s call.

**Fix.** `LogEndCache` reads it once in the background. A request waits 2 s, and then fails without a change, naming the node and the
directory. The command shows that line and repeats the request.

**Rejected.**

- A longer timeout only moves the limit. Without any, a killed command could start its recovery minutes later.
- Reading only the last segments still has a limit on a slow disk, and in a damaged copy the last readable batch can be anywhere.

**Test.** `SlowRecoveryScenario.RepeatedRequestsShareOneReadOfTheLog`.

**Cost.** A program that sends `PINKV RECOVER-SHARD` itself must repeat it on that error.
