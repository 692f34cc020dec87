"""The index memory of deleted keys with far deadlines is never released; an empty shard refuses
SET.

Promises: L13, "memory ... follow[s] live data, not age"; O7.
Trigger: keys with a TTL of 100 years are added until the memory limit refuses more, and are then
all deleted. That is repeated with other hash tags. No fault.
Expected: with 0 keys the index memory is near its initial size, and SET works.
Actual: it stays at the limit, and SET gets "the indexes have reached the node's memory limit".
Control: --control uses a TTL of 10 years, which fits in the key's entry.
"""

import itertools
import time

from harness.resp import ReplyError
from storage_cluster import Cluster, run_main

BATCH_SIZE = 1000
ROUND_COUNT = 8


def list_keys(round_index, batch_index):
    return [f"{{{round_index}.{batch_index}}}{index}" for index in range(BATCH_SIZE)]


def check_index_memory(is_control):
    ttl_seconds = (10 if is_control else 100) * 365 * 86400
    with Cluster(13600, ["--memory", "64MiB", "--checkpoint-interval", "2s"]) as cluster:
        connection = cluster.connect_to_primary()
        index_mib = []
        for round_index in range(ROUND_COUNT):
            for batch_count in itertools.count():
                pairs = [part for key in list_keys(round_index, batch_count) for part in (key, "")]
                [reply] = connection.execute_pipeline(
                    [("MSETEX", BATCH_SIZE, *pairs, "EX", ttl_seconds)]
                )
                if isinstance(reply, ReplyError):
                    break
            if "memory limit" not in str(reply):
                raise reply
            for batch_index in range(batch_count):
                connection.execute_command("DEL", *list_keys(round_index, batch_index))
            time.sleep(5)
            index_mib.append(cluster.get_primary()["index_memory_bytes"] >> 20)
            key_count, reply, _ = connection.execute_pipeline(
                [("DBSIZE",), ("SET", "probe", 1), ("DEL", "probe")]
            )
            if reply != "OK":
                break
        return int(
            reply != "OK"
        ), f"index MiB after each round: {index_mib}; DBSIZE: {key_count}; SET: {reply!r}"


if __name__ == "__main__":
    run_main(check_index_memory)
