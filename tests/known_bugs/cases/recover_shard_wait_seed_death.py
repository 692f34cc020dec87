"""`recover-shard --wait` exits 1 when its seed dies, although the recovery succeeds.

Promise (O12): "`--wait` shows progress on standard error, moves to another node if the seed dies".
Trigger: the seed, which has no copy of the shard, is killed while the second copy syncs.
Expected: the command exits 0 once the shard serves. Actual: it exits 1 with "Connection refused".
With --control the seed stays up.
"""

import os
import time

from harness import wait_until
from operator_cluster import Cluster, InconclusiveError, run_check


def check_promise(is_control):
    with Cluster(6, 1, ["--max-transfer-rate", "1MB", "--checkpoint-interval", "1s"]) as cluster:
        client = cluster.create_client()
        for index in range(60):
            client.execute_command("SET", f"cart:{index}", os.urandom(100_000))
        time.sleep(3)
        for name in (
            *cluster.list_nodes_with_role(0, "primary"),
            cluster.list_nodes_with_role(0, "replica")[0],
        ):
            cluster.stop_process(name)
        time.sleep(1)
        seed_node = cluster.list_running_nodes()[-1]
        command = cluster.start_admin_command(
            "recover-shard", 0, "--accept-data-loss", "--wait", seeds=[cluster.get_seed(seed_node)]
        )
        print(command.stdout.readline())
        time.sleep(0.3)
        if seed_node in cluster.get_shard(0)["placement"] or command.poll() is not None:
            raise InconclusiveError(f"{seed_node} got a copy, or the command has ended")
        if not is_control:
            cluster.stop_process(seed_node)
        output = command.communicate(timeout=90)[0]
        wait_until(lambda: cluster.get_shard(0)["serving"], "shard 0 serves", 60, 0.5)
        return (
            command.returncode != 0,
            f"the shard serves; the command exited with {command.returncode}: "
            f"{output.strip()[-120:]!r}",
        )


if __name__ == "__main__":
    run_check(check_promise)
