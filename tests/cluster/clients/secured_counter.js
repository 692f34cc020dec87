// Increments a key through ioredis with TLS and a password until standard input ends.
// Arguments: HOST:PORT and the key. Prints "started", and finally the number of increments.
const assert = require("node:assert");
const fs = require("node:fs");
const { Cluster } = require("ioredis");

async function main([seed, key]) {
  const tls = { ca: fs.readFileSync(process.env.PINKV_TLS_CA_FILE) };
  const password = process.env.PINKV_PASSWORD;
  const client = new Cluster([seed], { redisOptions: { tls, password } });
  process.stdin.resume();
  let count = 0;
  while (!process.stdin.readableEnded) {
    assert.strictEqual(await client.incr(key), ++count);
    if (count === 1) console.log("started");
  }
  console.log(String(count));
  client.disconnect();
}

main(process.argv.slice(2));
