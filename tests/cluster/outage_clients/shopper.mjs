// Sends a SET and a GET for each key every 20 ms through a stock client, without waiting for the
// earlier ones, until standard input ends. Prints `ok KEY` or `error KEY MESSAGE` for each SET.
// Arguments: the client, its settings ("default" or "tuned"), the seeds with commas, the keys.
import { connectClient } from "./connect.mjs";

const INTERVAL_MS = 20;

// docs/clients.md lists these. GLIDE has none that helps.
const TUNED_SETTINGS = {
  ioredis: { slotsRefreshTimeout: 250, redisOptions: { socketTimeout: 1000 } },
  "node-redis": {
    useReplicas: true,
    topologyRefreshOnReconnectionAttemptStrategy: 1,
    defaults: {
      pingInterval: 250,
      socket: { socketTimeout: 1000, connectTimeout: 250, reconnectStrategy: 50 },
    },
  },
};

const [name, settingsName, seedList, ...keys] = process.argv.slice(2);
const settings = settingsName === "tuned" ? TUNED_SETTINGS[name] : undefined;
const client = await connectClient(name, seedList, settings);

setInterval(() => {
  for (const key of keys) {
    client.set(key, "value").then(
      () => console.log("ok", key),
      (error) => console.log("error", key, String(error).split("\n")[0]),
    );
  }
}, INTERVAL_MS);
setTimeout(() => {
  setInterval(() => keys.forEach((key) => client.get(key).catch(() => {})), INTERVAL_MS);
}, INTERVAL_MS / 2);
process.stdin.on("end", () => process.exit()).resume();
