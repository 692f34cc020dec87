// Two Socket.IO servers with the streams adapter. One broadcasts, and the other has the client.
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { createAdapter } from "@socket.io/redis-streams-adapter";
import { Server } from "socket.io";
import { io as connectClient } from "socket.io-client";

import { connectCluster, runApplication } from "./application.mjs";

async function startServer() {
  const cluster = connectCluster();
  await cluster.ping();
  const listener = createServer().listen(0, "127.0.0.1");
  await once(listener, "listening");
  const adapter = createAdapter(cluster, { streamName: "{jobs}socket.io" });
  return { cluster, server: new Server(listener, { adapter }), port: listener.address().port };
}

await runApplication({
  async createSender() {
    const { cluster, server } = await startServer();
    // A server gets only the broadcasts that follow its first read.
    while (!(await cluster.exists("has-receiver"))) {
      server.emit("probe");
      await sleep(50);
    }
    // Unlike emit(), this waits for the adapter's XADD.
    const { adapter } = server.of("/");
    const recipients = { rooms: new Set(), except: new Set(), flags: {} };
    return (number) => adapter.broadcast({ type: 2, data: ["number", number] }, recipients);
  },
  async startWorker(printNumber) {
    const { cluster, port } = await startServer();
    connectClient(`http://127.0.0.1:${port}`)
      .on("probe", () => cluster.set("has-receiver", 1))
      .on("number", printNumber);
  },
});
