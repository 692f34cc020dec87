// Runs one step of a check-and-set through a stock client for each line of standard input, and
// prints `ok`, `aborted` or `error MESSAGE`. Arguments: the client, the seeds with commas, the key.
import { createInterface } from "node:readline";

import { ClusterBatch } from "@valkey/valkey-glide";

import { connectClient } from "./connect.mjs";

const [name, seedList, key] = process.argv.slice(2);
const client = await connectClient(name, seedList);

const CLIENT_STEPS = {
  ioredis: {
    watch: () => client.watch(key),
    exec: () => client.multi().set(key, "outdated").exec(),
  },
  "node-redis": {
    watch: () => client.sendCommand(key, false, ["WATCH", key]),
    exec: () => client.multi().set(key, "outdated").exec(),
  },
  glide: {
    watch: () => client.watch([key]),
    exec: () => client.exec(new ClusterBatch(true).set(key, "outdated"), true),
  },
};
const steps = {
  ...CLIENT_STEPS[name],
  get: () => client.get(key),
  "write-other": () => client.set(`{${key}}other`, "value"),
};

for await (const line of createInterface({ input: process.stdin })) {
  try {
    console.log((await steps[line]()) === null ? "aborted" : "ok");
  } catch (error) {
    const isAborted = error.constructor.name === "WatchError";
    console.log(isAborted ? "aborted" : `error ${String(error).split("\n")[0]}`);
  }
}
process.exit();
