"""Socket.IO's adapters and node-redis' client-side cache, unmodified, through moves."""

import subprocess
from pathlib import Path

import pytest

from harness import compute_slot

CLIENT_PATH = Path(__file__).parent / "push_clients" / "client.mjs"
# The channel of the adapters, and the cached key.
SLOT = compute_slot("socket.io#/#")


@pytest.mark.parametrize(
    "setup", ["socket.io-node-redis", "socket.io-ioredis", "socket.io-sharded", "client-side-cache"]
)
def test_pushes_arrive_after_a_failover_a_migration_and_a_replacement(cluster, setup):
    command = ["node", CLIENT_PATH, ",".join(cluster.get_seeds()), setup]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as client:

        def check_round():
            client.stdin.write(b"\n")
            assert client.stdout.readline() == b"ok\n"

        check_round()
        shard = cluster.find_shard(SLOT)
        cluster.run_admin_command("failover", "--shard", shard, "--wait")
        check_round()
        cluster.migrate_slots(SLOT, 1 - shard)
        check_round()
        old_node = cluster.get_primary(1 - shard)["node"]
        cluster.run_admin_command("replace-node", old_node, cluster.add_node(), "--wait")
        check_round()
