# Bug 66: blocked standard error

Found by an independent tester (model), external contracts.

**How it shows.** A blocked standard error hangs the node.

**Cause.** The event loops wrote log lines synchronously, under one mutex.

**Fix.** In a node, one thread writes standard error from a queue of 4 MiB. Further lines are dropped and counted, and `log_blocked` is raised. A
failed check and the final error use the same queue, and the exit waits for it for at most 1 s. A caller still waits for its line, for at most 20 ms
per second in total, so that a killed node has normally written everything.

**Rejected.** `O_NONBLOCK` is shared with other processes and has no effect on a file on a stalled disk.

**Test.** `test_node_answers_and_exits_while_standard_error_is_blocked`.

**Cost.** One thread, and a thread switch per log line.
