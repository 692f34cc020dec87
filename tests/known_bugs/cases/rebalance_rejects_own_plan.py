"""O15: rebalance brings the copy counts within one of each other, as far as zones allow.

Trigger: three nodes in zones a, b and c hold 8 shards. Three nodes join, in zones d, c and b, and
`rebalance --wait` runs. There is no fault. In the control the nodes have no zones.
Expected: it succeeds.
Actual: it fails at once with "can no longer move": a move that is valid only after an earlier move
of the same shard is checked against the placement before that move.
"""

from migration_support import Cluster, run_script, wait_until
from verdict import IS_CONTROL

ZONES = {"n1": "a", "n2": "b", "n3": "c", "n4": "d", "n5": "c", "n6": "b"}


def check_promise():
    node_settings = {} if IS_CONTROL else {name: {"zone": zone} for name, zone in ZONES.items()}
    with Cluster(3, 8, node_settings=node_settings) as cluster:
        for name in list(ZONES)[3:]:
            cluster.start_node(name)
        wait_until(
            lambda: sum(node["up"] for node in cluster.get_status()["nodes"]) == len(ZONES),
            "the new nodes are up",
        )
        print(cluster.run_admin_command("rebalance", "--dry-run").stdout)
        result = cluster.run_admin_command("rebalance", "--wait", check=False)
        placements = [shard["placement"] for shard in cluster.get_status()["shards"]]
        copy_counts = [sum(name in placement for placement in placements) for name in ZONES]
        return result.returncode != 0, (
            f"rebalance --wait exited with {result.returncode}; copy counts {copy_counts}; "
            f"{(result.stdout + result.stderr).strip().splitlines()[-1]}"
        )


run_script(check_promise)
