"""Promise: EXEC fails if a watched key has been modified.

Trigger: a planned failover between the WATCH and the GET of ioredis, and a write after that GET.
Expected: a null reply. Actual: the client follows the redirect of GET, and the block overwrites the
write on a connection without a watch. The control fails over after the GET.
"""

import subprocess

from multi_host_cluster import MultiHostCluster, run_script

CLIENT_SOURCE = """
const [host, port] = process.argv[1].split(":");
const client = new (require("ioredis").Cluster)([{ host, port }]).on("error", () => {});
const steps = [
  () => client.watch("key"),
  () => client.get("key"),
  () => client.multi().set("key", "outdated").exec(),
];
require("readline")
  .createInterface({ input: process.stdin })
  .on("line", async () => console.log(JSON.stringify(await steps.shift()())))
  .on("close", () => process.exit());
"""


def check_promise(arguments):
    with (
        MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster,
        subprocess.Popen(
            ["node", "-e", CLIENT_SOURCE, cluster.get_primary(0)["address"]],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as client,
    ):

        def run_step():
            print(file=client.stdin, flush=True)
            return client.stdout.readline().strip()

        assert run_step() == '"OK"'
        if not arguments.control:
            cluster.run_admin_command("failover", "--shard", 0)
        assert run_step() == "null"
        assert cluster.connect_to_primary(0).execute_command("SET", "key", "newer") == "OK"
        if arguments.control:
            cluster.run_admin_command("failover", "--shard", 0)
        reply = run_step()
        assert reply
        return reply != "null", f"EXEC returned {reply}"


run_script(check_promise)
