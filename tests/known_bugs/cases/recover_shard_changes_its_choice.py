"""`recover-shard --accept-data-loss` takes an older copy than its dry run named.

Promises (O32, G1, docs/runbooks.md step 2): the dry run names the surviving copy and the log
address after which writes may be lost.
Trigger: the named node, which has every acknowledged write, is paused for 1.5 s while step 3 runs.
Expected: the command uses the named copy, or fails and changes nothing.
Actual: it exits 0 after restarting the shard from a stale learner, and the writes before the named
address are absent.
With --control the node is not paused.
"""

import shutil
import signal
import time

from harness import wait_until
from operator_cluster import Cluster, run_check
from recovery_steps import count_mismatches, wait_for_voters, write_keys

KEYS = [f"cart:{index}" for index in range(200)]


def check_promise(is_control):
    with Cluster(4, 1) as cluster:
        [primary] = cluster.list_nodes_with_role(0, "primary")
        current_node, stale_node = cluster.list_nodes_with_role(0, "replica")
        cluster.stop_process(stale_node)
        write_keys(cluster, KEYS, "saved")
        wait_for_voters(cluster, 0, [primary, current_node])
        cluster.stop_process(current_node)
        cluster.stop_process(primary)
        shutil.rmtree(cluster.directory / primary)
        for name in (current_node, stale_node):
            cluster.start_node(name)
            cluster.wait_until_registered(name)
        time.sleep(1)

        def get_dry_run_output():
            output = cluster.run_admin_command("recover-shard", 0, check=False).stderr
            return f"from its copy on {current_node}" in output and output

        print(wait_until(get_dry_run_output, f"the dry run names {current_node}", 30, 0.5))
        if not is_control:
            cluster.send_signal(current_node, signal.SIGSTOP)
        arguments = ("recover-shard", 0, "--accept-data-loss", "--wait")
        recovery = cluster.start_admin_command(*arguments, seeds=[cluster.get_seed(stale_node)])
        time.sleep(1.5)
        cluster.send_signal(current_node, signal.SIGCONT)
        print(recovery.communicate(timeout=60)[0])
        if recovery.returncode != 0:
            cluster.run_admin_command(*arguments, "--from-node", current_node)
        missing_count = count_mismatches(cluster, KEYS, b"saved")
        return missing_count > 0, (
            f"the dry run named {current_node}; the recovery exited with {recovery.returncode}; "
            f"{missing_count} of {len(KEYS)} acknowledged keys are absent"
        )


if __name__ == "__main__":
    run_check(check_promise)
