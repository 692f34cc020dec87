"""Promise: only a shard that is offered more than it can serve refuses requests.

Trigger: each of four ioredis clients runs two BRPOP loops, and also sends 50 SETs a second. ioredis
has one connection per node, so the SETs wait behind a BRPOP, as on Redis. The shard is almost idle.
Expected: every command succeeds. Actual: the shard takes that wait for an overload, and commands
fail with TRYAGAINLATER. In the control, the SETs have their own connection.
"""

import json
import subprocess

from multi_host_cluster import MultiHostCluster, run_script

CLIENT_SOURCE = """
const {Cluster} = require("ioredis");
const [host, port, workerCount, isControl] = JSON.parse(process.argv[1]);
const endTime = Date.now() + 20000, counts = {};
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const count = (name) => { counts[name] = (counts[name] || 0) + 1; };
const record = (promise) =>
  promise.then(() => count("ok"), (error) => count(error.message.split(" ")[0]));
const connect = () => new Cluster([{host, port}]);
async function popJobs(client) {
  while (Date.now() < endTime) await record(client.brpop("jobs", 5));
}
async function writeKeys(client, index) {
  const results = [];
  for (; Date.now() < endTime; await sleep(20)) results.push(record(client.set(`key${index}`, 1)));
  await Promise.all(results);
}
async function pushJobs(client) {
  for (; Date.now() < endTime; await sleep(1400 * Math.random() / workerCount))
    await record(client.lpush("jobs", 1));
}
const tasks = [pushJobs(connect())];
for (let index = 0; index < workerCount; index++) {
  const client = connect();
  tasks.push(popJobs(client), popJobs(client), writeKeys(isControl ? connect() : client, index));
}
Promise.all(tasks).then(() => { console.log(JSON.stringify(counts)); process.exit(0); });
"""


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        host, port = cluster.get_seeds()[0].split(":")
        parameters = json.dumps([host, int(port), arguments.workers, arguments.control])
        output = subprocess.check_output(["node", "-e", CLIENT_SOURCE, parameters], timeout=90)
        counts = json.loads(output)
    return any(name.startswith("TRYAGAIN") for name in counts), f"results {counts}"


run_script(check_promise, lambda parser: parser.add_argument("--workers", type=int, default=4))
