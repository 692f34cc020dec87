"""Promise: a graceful restart fails no request of node-redis with `useReplicas: true`.

Trigger: the client sends ECHO beside its reads while a replica's node stops. Expected: no error.
Actual: it destroys its connection to that replica with an ECHO in flight. The control only reads.
"""

import signal
import subprocess

from multi_host_cluster import MultiHostCluster, run_script

CLIENT_SOURCE = """
const [seed, mode] = process.argv.slice(1);
const client = require("redis").createCluster({
  rootNodes: [{ url: `redis://${seed}` }],
  useReplicas: true,
});
process.stdin.on("end", () => process.exit()).resume();
const reportError = (error) => console.log(error.constructor.name);
client.on("error", () => {}).connect().then(() => {
  console.log("connected");
  setInterval(() => {
    for (let index = 0; index < 10; ++index) {
      client.get("key").catch(reportError);
      if (mode === "echo") client.echo("text").catch(reportError);
    }
  }, 1);
});
"""


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        mode = "read" if arguments.control else "echo"
        with subprocess.Popen(
            ["node", "-e", CLIENT_SOURCE, cluster.get_primary(0)["address"], mode],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as client:
            assert client.stdout.readline() == "connected\n"
            cluster.kill_node(cluster.get_copies(0, "replica")[0]["node"], signal.SIGTERM)
            errors = client.communicate(timeout=60)[0].split()
        return bool(errors), f"{len(errors)} requests failed: {sorted(set(errors))}"


run_script(check_promise)
