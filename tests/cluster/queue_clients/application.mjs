// What the applications in this directory share. `APPLICATION produce|work SEED...` runs until its
// standard input ends, and prints the number of each item that it has sent or has processed.
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "ioredis";

const [role, ...seeds] = process.argv.slice(2);
let isRunning = true;
process.stdin.resume().on("end", () => (isRunning = false));

export function connectCluster() {
  return new Cluster(seeds).on("error", (error) => console.error(error.message));
}

// `createSender` returns a function that sends one number.
export async function runApplication({ createSender, startWorker }) {
  if (role === "work") {
    await startWorker((number) => console.log(String(number)));
    while (isRunning) await sleep(50);
  } else {
    const sendNumber = await createSender();
    for (let number = 1; isRunning; number++) {
      await sendNumber(number);
      console.log(String(number));
      await sleep(3);
    }
  }
  process.stdout.write("", () => process.exit(0));
}
