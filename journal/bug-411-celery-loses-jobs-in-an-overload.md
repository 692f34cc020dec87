# Bug 411: Celery crashed and lost jobs in an overload

**Found by** an independent tester (model), stock clients.

**How it showed.** Leaderboard reads saturated the queue's shard for 30 s. 4 to 16 workers crashed, and
2 to 4 jobs vanished. Later runs crashed workers without a loss.

**Cause.** The documented transport predates `TRYAGAINLATER`, which redis-py reports as a plain error.
That ends a worker. If it hits the block that records a popped job, the job is gone. The transport also
gave up after 100 retries of any other refusal.

**Fix.** In [the shipped transport](bug-409-abandoned-watch-loses-celery-jobs.md):

- A request is repeated after `TRYAGAINLATER` with a random delay of 1 to 2 s. After 10 s it fails
  with a connection error, which Celery handles. The block that records a job is repeated without a limit.
- A BRPOP that gets that code counts as an empty poll. As a connection error, it would make the worker
  return all its prefetched jobs, which adds to the overload.

Reading Kombu showed two more faults. It swallows an error of the lookup of a job's queues, and then
removes the job without having pushed it; the script pushes first. And its connection class rejects the
keyword arguments with which redis-py 7 disconnects after a failed connect.

A trial with a failover showed another two. Kombu sends EXISTS without the key prefix, so the size of a queue
was redirected forever. And a redirect of the last BRPOP ended a close before it had returned its jobs, which
then waited for the visibility timeout.

**What remains.** Celery pops with BRPOP alone, so a crash of the primary before the reply, or of the
worker before the record, loses that job.

**Tests.** `celery_loses_jobs.py --event overload`, `test_no_job_is_lost_in_an_overload[celery]` and
`test_celery_transport_returns_its_job_over_tls_after_a_failover`.
