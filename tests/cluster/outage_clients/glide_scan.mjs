// Usage: node glide_scan.mjs HOST:PORT
// For each input line, prints whether GLIDE's cluster scan has finished, and its next page.
import { createInterface } from "node:readline";

import { ClusterScanCursor, GlideClusterClient, Logger } from "@valkey/valkey-glide";

Logger.init("off");
const [host, port] = process.argv[2].split(":");
const client = await GlideClusterClient.createClient({
  addresses: [{ host, port: Number(port) }],
  requestTimeout: 30_000,
  advancedConfiguration: { connectionTimeout: 30_000 },
});
let cursor = new ClusterScanCursor();
for await (const _ of createInterface({ input: process.stdin })) {
  let keys;
  [cursor, keys] = await client.scan(cursor, { count: 100 });
  console.log([cursor.isFinished(), ...keys].join(" "));
}
client.close();
