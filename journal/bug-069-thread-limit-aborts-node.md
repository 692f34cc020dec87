# Bug 69: thread limit aborts node

Found by an independent tester (model), external contracts.

**How it shows.** A node aborts at its task limit.

**Cause.** `std::jthread` throws if it cannot start, and nothing caught that in `WorkerPool::Submit`. At the start, a failure after the first loop
thread joined threads that never end.

**Fix.** The job waits for one of the pool's threads. A pool without any uses one fallback thread that the node starts first. A node that cannot start
its loop threads exits with an error that names the task limit. An operation that io_uring cancels for lack of a kernel thread is no disk error (bug
160).

**Rejected.** Only queueing the job would leave a pool without threads waiting for ever, and running it on the loop would delay heartbeats.

**Test.** `WorkerPoolTest.RunsEveryJobWhenNoThreadCanStart`, which aborted before.

**Limit.** A copy whose thread has no io_uring worker, and cannot start one, closes and reopens until the limit is raised.

**Cost.** One idle thread. At the limit, blocking calls run one after another.
