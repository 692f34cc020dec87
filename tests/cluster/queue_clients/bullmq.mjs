// A BullMQ queue with plain, delayed, prioritized and retried jobs. A number is printed when the
// queue's event stream reports that its job has completed.
import { Queue, QueueEvents, Worker } from "bullmq";

import { connectCluster, runApplication } from "./application.mjs";

const QUEUE_NAME = "{jobs}";
const JOB_OPTIONS = [{}, { delay: 50 }, { priority: 3 }, { attempts: 2, backoff: 20 }];

function reportErrors(emitter) {
  return emitter.on("error", (error) => console.error(error.message));
}

async function runJob(job) {
  if (job.opts.attempts > 1 && job.attemptsMade === 0) throw new Error("the first attempt fails");
  await job.updateProgress(50);
  return job.data.number;
}

await runApplication({
  createSender() {
    const queue = reportErrors(new Queue(QUEUE_NAME, { connection: connectCluster() }));
    return (number) =>
      queue.add("job", { number }, { removeOnComplete: 100, ...JOB_OPTIONS[number % 4] });
  },
  startWorker(printNumber) {
    const events = new QueueEvents(QUEUE_NAME, { connection: connectCluster(), lastEventId: "0" });
    reportErrors(events).on("completed", ({ returnvalue }) => printNumber(returnvalue));
    // A job whose delivery was lost with its primary is found as stalled after these intervals.
    const timing = { lockDuration: 5000, stalledInterval: 2000, maxStalledCount: 5 };
    reportErrors(
      new Worker(QUEUE_NAME, runJob, { connection: connectCluster(), concurrency: 8, ...timing }),
    );
  },
});
