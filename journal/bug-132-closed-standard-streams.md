# Bug 132: closed standard streams

Found by an independent tester (model), external contracts.

**How it shows.** On Linux 6.1, a node with closed standard streams hangs.

**Cause.** An eventfd got descriptor 2, and log lines overflowed its counter. On any kernel a data file or socket could get the descriptor and the log
lines.

**Fix.** `main` opens `/dev/null` on each closed standard descriptor, in the opposite access mode, so a command still reports that it cannot write its
output.

**Test.** `test_closed_standard_streams_are_not_reused`. The hang itself needs Linux 6.1, and was not run again.

**Cost.** None.
