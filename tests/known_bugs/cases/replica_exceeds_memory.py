"""Promise O7: the resident size stays below `memory`; when the indexes reach their limit,
data-adding writes fail.

Setup: four nodes with equal `memory` and two shards, so two nodes have a copy of both shards. The
primaries are on the two other nodes.
Trigger: keys are added until both shards refuse them.
Expected: no node stays above `memory`. Actual: only a primary's own node is checked, so the nodes
with two replicas grow far beyond it and stay there.
The control puts both primaries on a node with two copies.
"""

import time

from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, find_hash_tag, log_message, run_script

LIMIT_MIB = 160
BATCH_SIZE = 10_000


def check_promise(arguments):
    flags = {"--memory": f"{LIMIT_MIB}MiB", "--segment-size": "8MiB"}
    with MultiHostCluster(4, 2, flags) as cluster:
        placements = [set(cluster.get_shard(shard_id)["placement"]) for shard_id in (0, 1)]
        for shard_id in (0, 1):
            other = placements[1 - shard_id]
            name = min(
                placements[shard_id] & other if arguments.control else placements[shard_id] - other
            )
            if cluster.get_primary(shard_id)["node"] != name:
                cluster.run_admin_command("failover", "--shard", shard_id, "--to-node", name)
        client, key_count = cluster.create_client(), 0
        tags = {
            shard_id: [
                find_hash_tag(first + 100 * index, first + 100 * index + 99) for index in range(64)
            ]
            for shard_id, first in ((0, 0), (1, 8192))
        }
        while tags and key_count < 20_000_000:
            for shard_id in list(tags):
                tag = tags[shard_id][key_count // BATCH_SIZE // 2 % 64].encode()
                try:
                    client.execute_command(
                        "MSET",
                        *(
                            part
                            for index in range(key_count, key_count + BATCH_SIZE)
                            for part in (b"%s%d" % (tag, index), b"1")
                        ),
                    )
                except ReplyError as error:
                    log_message(shard_id, error)
                    del tags[shard_id]
                except OSError:
                    pass
                key_count += BATCH_SIZE
        time.sleep(15)
        sizes = {
            name: int(cluster.read_process_status(name)["VmRSS"][0]) // 1024
            for name in cluster.seeds
        }
        conditions = [(item["node"], item["name"]) for item in cluster.get_status()["conditions"]]
        return max(sizes.values()) > LIMIT_MIB, (
            f"memory={LIMIT_MIB} MiB, {key_count} keys; resident MiB 15 s "
            f"after the last write: {sizes}; {conditions}"
        )


run_script(check_promise)
