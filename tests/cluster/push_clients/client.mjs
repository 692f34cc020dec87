// Usage: client.mjs SEEDS SETUP. Each line of input runs one round, which prints "ok" or fails.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { createAdapter, createShardedAdapter } from "@socket.io/redis-adapter";
import { Cluster } from "ioredis";
import { createCluster } from "redis";
import { Server } from "socket.io";
import { io as connectSocket } from "socket.io-client";

const [seedList, setup] = process.argv.slice(2);
const seeds = seedList.split(",").map((seed) => {
  const [host, port] = seed.split(":");
  return { host, port: Number(port) };
});

function connectNodeRedis(settings) {
  const rootNodes = seeds.map((socket) => ({ socket }));
  return createCluster({ rootNodes, useReplicas: true, ...settings })
    .on("error", () => {})
    .connect();
}

const connectIoredis = (settings) => new Cluster(seeds, settings).on("error", () => {});

// An attempt may fail while a client learns of a move.
async function retryUntil(description, attempt) {
  const deadline = Date.now() + 60_000;
  while (!(await attempt().catch((error) => console.error(error)))) {
    assert(Date.now() < deadline, `timed out waiting until ${description}`);
    await sleep(20);
  }
}

// A broadcast on one server must reach the browser of another once. The clients spread their
// messages over the nodes, so there is no order.
async function startSocketIo(create, connect) {
  const servers = [];
  for (const httpServer of [createServer(), createServer()]) {
    servers.push(new Server(httpServer, { adapter: create(await connect(), await connect()) }));
    await once(httpServer.listen(0, "127.0.0.1"), "listening");
  }
  const browser = connectSocket(`http://127.0.0.1:${servers[1].httpServer.address().port}`);
  await once(browser, "connect");
  let received = [];
  let lastProbe = 0;
  let round = 0;
  browser.on("price", (price) => received.push(price));
  browser.on("probe", (number) => (lastProbe = number));
  return async () => {
    ++round;
    await retryUntil("the adapter is subscribed", async () => {
      servers[0].emit("probe", round);
      return lastProbe === round;
    });
    received = [];
    const prices = Array.from({ length: 200 }, (_, index) => index);
    for (const price of prices) servers[0].emit("price", price);
    await retryUntil("every broadcast arrives", async () => received.length >= prices.length);
    assert.deepEqual(received.toSorted((left, right) => left - right), prices);
  };
}

// A value must be served from the cache, and must leave it after another client's write.
async function startClientCache() {
  const writer = await connectNodeRedis();
  const reader = await connectNodeRedis({ RESP: 3, clientSideCache: { ttl: 0 }, useReplicas: false });
  let version = 0;
  return async () => {
    for (let index = 0; index < 50; ++index) {
      const value = String(++version);
      await retryUntil("the write succeeds", () => writer.set("socket.io#/#", value));
      await retryUntil("the read is current", async () => (await reader.get("socket.io#/#")) === value);
    }
    const hitCount = reader.clientSideCache.stats().hitCount;
    await retryUntil("a read hits the cache", async () => {
      await reader.get("socket.io#/#");
      return reader.clientSideCache.stats().hitCount > hitCount;
    });
  };
}

const runRound = await {
  "socket.io-node-redis": () => startSocketIo(createAdapter, connectNodeRedis),
  "socket.io-ioredis": () => startSocketIo(createAdapter, connectIoredis),
  "socket.io-sharded": () => startSocketIo(createShardedAdapter, connectNodeRedis),
  "client-side-cache": startClientCache,
}[setup]();
for await (const _ of createInterface({ input: process.stdin })) {
  await runRound();
  console.log("ok");
}
process.exit();
