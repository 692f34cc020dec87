"""Promise: a graceful stop fails no request.

Trigger: GLIDE reads with `readFrom: "preferReplica"` while a replica's node stops. Expected: no
error. Actual: some reads fail. The control reads from the primary, which is GLIDE's default.
"""

import signal
import subprocess
import time

from multi_host_cluster import MultiHostCluster, run_script

CLIENT_SOURCE = """
const [host, port, readFrom] = process.argv.slice(1);
const { GlideClusterClient, Logger } = require("@valkey/valkey-glide");
Logger.init("off");
process.stdin.on("end", () => process.exit()).resume();
const addresses = [{ host, port: Number(port) }];
GlideClusterClient.createClient({ addresses, readFrom, requestTimeout: 30000 }).then((client) => {
  console.log("connected");
  const reportError = (error) => console.log(error.message);
  setInterval(() => {
    for (let index = 0; index < 5; ++index) client.get("key").catch(reportError);
  }, 1);
});
"""


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        read_from = "primary" if arguments.control else "preferReplica"
        with subprocess.Popen(
            ["node", "-e", CLIENT_SOURCE, *cluster.get_primary(0)["address"].split(":"), read_from],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as client:
            assert client.stdout.readline() == "connected\n"
            start_time = time.monotonic()
            cluster.kill_node(cluster.get_copies(0, "replica")[0]["node"], signal.SIGTERM)
            stop_seconds = time.monotonic() - start_time
            time.sleep(1)
            errors = client.communicate(timeout=60)[0].splitlines()
        summary = f"the stop took {stop_seconds:.1f} s, and {len(errors)} reads failed"
        return bool(errors), f"{summary}: {sorted(set(errors))}"


run_script(check_promise)
