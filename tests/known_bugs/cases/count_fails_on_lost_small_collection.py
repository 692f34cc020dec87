"""HLEN, SCARD and ZCARD fail on a lost small collection.

Promise: D5 (on lost data EXISTS, TTL, TYPE and member counts work as before).
Trigger: one byte of a small hash, set and sorted set is damaged on all three copies.
With --control it is damaged on one copy.
"""

from commands_support import create_cluster, run_check

MEMBER = b"<damaged member>"
COUNT_COMMANDS = [("HLEN", "{a}hash"), ("SCARD", "{a}set"), ("ZCARD", "{a}zset")]


def damage_members(directory):
    damaged_count = 0
    for path in directory.rglob("*.values"):
        with path.open("r+b") as file:
            content, offset = file.read(), -1
            while (offset := content.find(MEMBER, offset + 1)) >= 0:
                file.seek(offset)
                file.write(b"=")
                damaged_count += 1
    if damaged_count < 3:
        raise RuntimeError(f"{directory} has {damaged_count} occurrences of the member, expected 3")


def check_counts(is_control):
    with create_cluster() as cluster:
        connection = cluster.connect_to_primary("a")
        connection.execute_command("HSET", "{a}hash", MEMBER, 1, "other", 2)
        connection.execute_command("SADD", "{a}set", MEMBER, "other")
        connection.execute_command("ZADD", "{a}zset", 1, MEMBER, 2, "other")
        cluster.run_admin_command("verify")  # Takes a checkpoint.
        cluster.stop_cluster()
        cluster.start_cluster("--threads", 1)
        for name in cluster.node_names[: 1 if is_control else 3]:
            damage_members(cluster.directory / name)
        cluster.run_admin_command("verify", check=False)
        counts = cluster.connect_to_primary("a").execute_pipeline(COUNT_COMMANDS)
    return counts != [2, 2, 2], f"HLEN, SCARD and ZCARD returned {counts}"


run_check(check_counts)
