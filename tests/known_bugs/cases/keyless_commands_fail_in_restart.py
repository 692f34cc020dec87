"""Promise: a graceful restart fails no request of node-redis with `useReplicas: true`.

Trigger: the client sends ECHO beside its reads while a replica's node stops. Expected: no error.
Actual: it destroys its connection to that replica with an ECHO in flight. The control only reads.
"""

import signal
import subprocess

from multi_host_cluster import MultiHostCluster, run_script

# Only some restarts catch an ECHO in flight.
RESTART_COUNT = 30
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


def list_errors_of_stop(cluster, node, mode):
    with subprocess.Popen(
        ["node", "-e", CLIENT_SOURCE, cluster.get_primary(0)["address"], mode],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as client:
        assert client.stdout.readline() == "connected\n"
        cluster.kill_node(node, signal.SIGTERM)
        return client.communicate(timeout=60)[0].split()


def check_promise(arguments):
    mode = "read" if arguments.control else "echo"
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        for _ in range(RESTART_COUNT):
            node = cluster.get_copies(0, "replica")[0]["node"]
            if errors := list_errors_of_stop(cluster, node, mode):
                return True, f"{len(errors)} requests failed: {sorted(set(errors))}"
            cluster.start_node(node)
            cluster.wait_until_healthy()
        return False, f"no request failed in {RESTART_COUNT} restarts"


run_script(check_promise)
