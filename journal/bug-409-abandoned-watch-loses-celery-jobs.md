# Bug 409: Celery lost jobs after a planned move

**Found by** an independent tester (model), stock clients.

**How it showed.** After a failover or a migration while a worker returned its delayed jobs, 3 to 14
jobs vanished, and the host's workers crashed for a minute.

**Cause.** Kombu returns a job with WATCH on the hash `unacked`, and the move abandons that watch. It
records each popped job in the same hash with a plain block, which then gets
[`EXECABORT`](bug-291-block-is-repeated-without-its-watch.md). The job existed only in that worker.

**Fix.** Celery has no cluster client, so the transport is pinkv's own. It now returns a job with a
script, and sends no WATCH. It repeats the block that records a job until that has run, whatever the
error, which also covers a watch that a worker with the earlier transport has abandoned. It is shipped
as `clients/pinkv_celery.py`; before, users had to copy it from a test.

**Why not in the server** (reasoned). After a migration, Kombu's next read is redirected and it
disconnects, so no copy learns that it has given the watch up. ioredis sends the same bytes, and then
its block. After a failover, the former primary does answer EXEC with null and could tell its
successor. But another worker's block can arrive first, and one abort loses one job.

So an application that keeps its copy of the earlier transport still loses jobs: 12 of 1,000 in one of two
runs on the fixed server.

**Cost.** A worker that cannot record its job, as on a full disk, waits and logs the cause. Stock Kombu
would pop and drop the whole queue.

**Tests.** `test_celery_keeps_a_job_that_it_cannot_record_and_restores_jobs_without_watch`, and the tester's
workload in `tests/known_bugs/cases/celery_loses_jobs.py`.
