// Arguments: CLIENT SEEDS KEY_COUNT COUNTER, then RATE:SECONDS for each phase of an open loop.
// One request in ten increments COUNTER, and the others read a random key. Prints a JSON array with
// the count of each outcome in each second.
import { setTimeout as sleep } from "node:timers/promises";
import { connectClient } from "./connect.mjs";

const CLIENT_COUNT = 4;
const TIMEOUT_MS = 1000;
const DRAIN_MS = 3000;

const [name, seedList, keyCount, counter, ...phases] = process.argv.slice(2);
const clients = await Promise.all(
  Array.from({ length: CLIENT_COUNT }, () => connectClient(name, seedList)),
);
const seconds = [];
const startTime = performance.now();

function countOutcome(outcome) {
  const counts = (seconds[Math.floor((performance.now() - startTime) / 1000)] ??= {});
  counts[outcome] = (counts[outcome] ?? 0) + 1;
}

async function sendRequest(scheduledTime) {
  const client = clients[Math.floor(Math.random() * CLIENT_COUNT)];
  const key = `key:${Math.floor(Math.random() * keyCount)}`;
  const isIncrement = Math.random() < 0.1;
  try {
    const reply = await (isIncrement ? client.incr(counter) : client.get(key));
    if (isIncrement) countOutcome("increments");
    if (!isIncrement && !reply?.startsWith(`${key}=`)) return countOutcome("wrong_answers");
    countOutcome(performance.now() - scheduledTime <= TIMEOUT_MS ? "answers" : "late_answers");
  } catch (error) {
    const isRefusal = /TRYAGAIN/i.test(error.message);
    if (isIncrement && !isRefusal) countOutcome("unknown_increments");
    countOutcome(isRefusal ? "refusals" : "other_errors");
  }
}

let scheduledTime = startTime;
for (const phase of phases) {
  const [rate, duration] = phase.split(":").map(Number);
  for (const endTime = scheduledTime + 1000 * duration; scheduledTime < endTime; ) {
    if (scheduledTime > performance.now()) await sleep(1);
    else sendRequest((scheduledTime += 1000 / rate));
  }
}
await sleep(DRAIN_MS);
console.log(JSON.stringify(Array.from(seconds, (counts) => counts ?? {})));
process.exit(0);
