"""Promise: a graceful stop fails no request of node-redis with `useReplicas: true`.

Trigger: the client sends nothing while the primary's node stops, and a SET 1 s later. Expected: OK.
Actual: it queues the SET for the closed port, and rejects it about 5 s after the stop. The control
has the refresh settings of docs/clients.md.
"""

import json
import signal
import subprocess
import time

from multi_host_cluster import MultiHostCluster, run_script

REFRESH_SETTINGS = {
    "topologyRefreshOnReconnectionAttemptStrategy": 1,
    "defaults": {"socket": {"reconnectStrategy": 50}},
}
CLIENT_SOURCE = """
const [seed, settings] = process.argv.slice(1);
const client = require("redis").createCluster({
  rootNodes: [{ url: `redis://${seed}` }],
  useReplicas: true,
  ...JSON.parse(settings),
});
client.on("error", () => {}).connect().then(() => console.log("connected"));
process.stdin.resume().on("end", async () => {
  console.log(await client.set("key", "value").catch(String));
  process.exit();
});
"""


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        primary = cluster.get_primary(0)
        settings = json.dumps(REFRESH_SETTINGS if arguments.control else {})
        with subprocess.Popen(
            ["node", "-e", CLIENT_SOURCE, primary["address"], settings],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as client:
            assert client.stdout.readline() == "connected\n"
            cluster.kill_node(primary["node"], signal.SIGTERM)
            time.sleep(1)
            reply = client.communicate(timeout=60)[0].strip()
        return reply != "OK", f"SET returned {reply!r}"


run_script(check_promise)
