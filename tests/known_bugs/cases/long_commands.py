"""A range removal should hold its key for a time in proportion to the removed members.

Trigger: ZREMRANGEBYRANK removes 120,000 members of a sorted set with millions.
Expected: about the time of removing 110,000. Actual: it copies all remaining members.
The control removes 110,000 again.
"""

import time

from multi_host_cluster import MultiHostCluster, run_script


def check_promise(arguments):
    with MultiHostCluster(
        node_flags={"--memory": "400MiB", "--checkpoint-interval": "5s"}
    ) as cluster:
        cluster.run_load(
            "preload",
            "--workload",
            "zincrby",
            "--members",
            arguments.members,
            "--leaderboard-key",
            "{a}board",
            "--duration",
            "0s",
            "--skip-read-back",
        )
        cluster.wait_until_healthy()
        primary = cluster.connect_to_primary(0, 170)
        member_counts = (110_000, 110_000 if arguments.control else 120_000)
        seconds = []
        for member_count in member_counts:
            start_time = time.monotonic()
            primary.execute_command("ZREMRANGEBYRANK", "{a}board", 0, member_count - 1)
            seconds.append(round(time.monotonic() - start_time, 2))
        return seconds[1] > 5 * seconds[0], (
            f"removing {member_counts} of {arguments.members} members took {seconds} s"
        )


run_script(
    check_promise, lambda parser: parser.add_argument("--members", type=int, default=3_000_000)
)
