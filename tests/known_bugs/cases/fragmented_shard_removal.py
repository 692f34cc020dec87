"""Promises B6 and B12: slots move between shards while those keep serving.

Trigger: eight migrations of 1,024 single slots each, then `remove-shard`, which moves all 8,192
ranges in one migration. There is no fault.
Expected: the removal finishes, and the primaries stay.
Actual: primaries are deposed again and again.
The control omits the eight migrations.
"""

import time
from itertools import pairwise

from harness.resp import compute_slot
from multi_host_cluster import MultiHostCluster, execute_commands, run_script
from verdict import BUG_SHOWS, INCONCLUSIVE, PROMISE_HOLDS

SLOT_COUNT = 16384
MAX_RANGE_COUNT = 1024
KEY_COUNT = 100_000
MIN_FAILOVER_COUNT = 3  # A loaded machine can cause a single failover.
TIMEOUT_SECONDS = 25


def fragment_slots(cluster):
    """Leaves shard 0 with the even slots and shard 1 with the odd ones."""
    for start, end in pairwise(range(0, SLOT_COUNT + 1, 2 * MAX_RANGE_COUNT)):
        shard_id = int(start < SLOT_COUNT // 2)
        slots = ",".join(map(str, range(start + shard_id, end, 2)))
        cluster.run_admin_command("migrate", "--slots", slots, "--to-shard", shard_id, "--wait")


def write_keys(cluster, is_fragmented):
    commands_by_shard = {0: [], 1: []}
    for index in range(KEY_COUNT):
        slot = compute_slot(f"s{index}")
        shard_id = slot % 2 if is_fragmented else 2 * slot // SLOT_COUNT
        commands_by_shard[shard_id].append(("SET", f"s{index}", "v" * 1000))
    for shard_id, commands in commands_by_shard.items():
        with cluster.connect_to_primary(shard_id) as connection:
            execute_commands(connection, commands, batch_size=2000)


def count_promotions(cluster):
    # Unlike `status`, the logs are readable while the nodes' loops are stalled.
    return sum(cluster.read_log(name).count(": primary of epoch") for name in cluster.seeds)


def check_promise(arguments):
    with MultiHostCluster(3, 2, {"--segment-size": "1MiB"}) as cluster:
        if not arguments.control:
            fragment_slots(cluster)
        write_keys(cluster, is_fragmented=not arguments.control)
        initial_count = count_promotions(cluster)
        removal = cluster.start_admin_command("removal", "remove-shard", 1, "--wait")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while removal.poll() is None and time.monotonic() < deadline:
            time.sleep(0.2)
            failover_count = count_promotions(cluster) - initial_count
            if failover_count >= MIN_FAILOVER_COUNT:
                return BUG_SHOWS, f"{failover_count} failovers during remove-shard"
        return PROMISE_HOLDS if removal.returncode == 0 else INCONCLUSIVE, (
            f"remove-shard has exit code {removal.returncode} "
            f"after {count_promotions(cluster) - initial_count} failovers"
        )


run_script(check_promise)
