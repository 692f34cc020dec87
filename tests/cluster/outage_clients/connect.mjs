// Creates the stock cluster clients.
import { GlideClusterClient, Logger } from "@valkey/valkey-glide";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const CONNECTORS = {
  async ioredis(seeds, settings) {
    const client = new Cluster(seeds, settings).on("error", () => {});
    await client.ping();
    return client;
  },
  "node-redis"(seeds, settings) {
    const rootNodes = seeds.map((socket) => ({ socket }));
    return createCluster({ rootNodes, ...settings })
      .on("error", () => {})
      .connect();
  },
  glide(addresses, settings) {
    Logger.init("off");
    return GlideClusterClient.createClient({ addresses, ...settings });
  },
};

// `seedList` has addresses with commas. Without `settings`, the client has its defaults.
export function connectClient(name, seedList, settings) {
  const seeds = seedList.split(",").map((seed) => {
    const [host, port] = seed.split(":");
    return { host, port: Number(port) };
  });
  return CONNECTORS[name](seeds, settings);
}
