"""ZREMRANGEBY* of more than 114,688 members counts as adding data, and is refused on a full node.

Promises: O7, "data-adding writes fail; reads and deletions continue"; L12 says the same for disks.
Trigger: keys are added until the indexes reach the memory limit. A client then trims a sorted set
of 200,000 members to its top 1,000.
Expected: the reply 199000.
Actual: the error that data-adding writes get.
Control: --control removes 100,000 members.
"""

import time

from harness.resp import ReplyError
from storage_cluster import Cluster, run_main

MEMBER_COUNT = 200_000


def check_range_removal(is_control):
    with Cluster(13160, ["--memory", "64MiB"]) as cluster:
        connection = cluster.connect_to_primary()
        for first in range(0, MEMBER_COUNT, 1000):
            connection.execute_command(
                "ZADD",
                "board",
                *[part for index in range(first, first + 1000) for part in (index, index)],
            )
        refusal_count = batch_index = 0
        while refusal_count < 10:
            batch_index += 1
            pairs = [part for index in range(1000) for part in (f"{{{batch_index}}}{index}", "")]
            [reply] = connection.execute_pipeline([("MSET", *pairs)])
            if not isinstance(reply, ReplyError):
                refusal_count = 0
            elif "memory limit" in str(reply):
                refusal_count += 1
                time.sleep(0.2)
            else:
                raise reply
        expected_count = 100_000 if is_control else MEMBER_COUNT - 1000
        [reply] = connection.execute_pipeline([("ZREMRANGEBYRANK", "board", 0, expected_count - 1)])
        return int(
            reply != expected_count
        ), f"ZREMRANGEBYRANK board 0 {expected_count - 1}: expected {expected_count}, got {reply!r}"


if __name__ == "__main__":
    run_main(check_range_removal)
