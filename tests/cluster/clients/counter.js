// Increments a key through ioredis until standard input ends. The client has default settings,
// plus TLS and a password if PINKV_TLS_CA_FILE and PINKV_PASSWORD are set.
// Arguments: HOST:PORT and the key. Prints "started", and finally the number of increments.
const assert = require("node:assert");
const fs = require("node:fs");
const { Cluster } = require("ioredis");

async function main([seed, key]) {
  const { PINKV_TLS_CA_FILE: caFile, PINKV_PASSWORD: password } = process.env;
  const tls = caFile && { ca: fs.readFileSync(caFile) };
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
