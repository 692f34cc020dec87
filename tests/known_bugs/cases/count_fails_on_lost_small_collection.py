"""HLEN, SCARD and ZCARD fail on a lost small collection in a file of an older release.

Promise: D5 (on lost data EXISTS, TTL, TYPE and member counts work as before).
Setup: the program in $PINKV_0_2_BUILD_DIR writes a small hash, set and sorted set.
Trigger: one byte of each is damaged on all three copies, and the cluster is upgraded.
With --control it is damaged on one copy.
"""

import os
import subprocess
from pathlib import Path

from multi_host_cluster import MultiHostCluster, flip_bits, run_script

MEMBER = b"<damaged member>"
COUNT_COMMANDS = [("HLEN", "{a}hash"), ("SCARD", "{a}set"), ("ZCARD", "{a}zset")]


class OlderCluster(MultiHostCluster):
    def run_pinkv(self, *arguments, **options):
        """Older nodes reject the cluster record of a newer `init`."""
        if arguments[0] == "init":
            return subprocess.run([self.initial_executable, *map(str, arguments)], check=True)
        return super().run_pinkv(*arguments, **options)


def damage_members(directory):
    damaged_count = 0
    for path in directory.rglob("*.values"):
        content, offset = path.read_bytes(), -1
        while (offset := content.find(MEMBER, offset + 1)) >= 0:
            flip_bits(path, offset)
            damaged_count += 1
    if damaged_count < 3:
        raise RuntimeError(f"{directory} has {damaged_count} occurrences of the member, expected 3")


def check_counts(arguments):
    executable = Path(os.environ["PINKV_0_2_BUILD_DIR"]).resolve() / "pinkv"
    with OlderCluster(initial_executable=executable) as cluster:
        connection = cluster.connect_to_primary(0)
        connection.execute_command("HSET", "{a}hash", MEMBER, 1, "other", 2)
        connection.execute_command("SADD", "{a}set", MEMBER, "other")
        connection.execute_command("ZADD", "{a}zset", 1, MEMBER, 2, "other")
        cluster.run_admin_command("verify")  # Takes a checkpoint.
        names = list(cluster.seeds)
        for name in names:
            cluster.kill_node(name)
        for name in names[: 1 if arguments.control else 3]:
            damage_members(cluster.directory / name)
        for name in names:
            cluster.start_node(name)
        cluster.wait_until_healthy()
        cluster.run_admin_command("verify", check=False)
        counts = cluster.connect_to_primary(0).execute_pipeline(COUNT_COMMANDS)
    return counts != [2, 2, 2], f"HLEN, SCARD and ZCARD returned {counts}"


run_script(check_counts)
