"""Promise: a transaction may change 131,072 members.

Trigger: HSETEX, HEXPIRE or HDEL of 50,000 fields that have TTLs.
Expected: each succeeds, as on Valkey.
Actual: each fails with "the transaction changes more than 131072 members", because a field with a
TTL takes three records.
The control uses 40,000 fields.
"""

from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, run_script

BATCH_FIELD_COUNT = 10_000


def make_set_command(key, names):
    return ("HSETEX", key, "EX", 1000, "FIELDS", len(names), *(x for n in names for x in (n, 1)))


def check_promise(arguments):
    names = range(40_000 if arguments.control else 50_000)
    with MultiHostCluster() as cluster:
        connection = cluster.connect_to_primary(0)
        for first in range(0, len(names), BATCH_FIELD_COUNT):
            connection.execute_command(*make_set_command("a", names[first:][:BATCH_FIELD_COUNT]))
        commands = [
            make_set_command("b", names),
            ("HEXPIRE", "a", 2000, "FIELDS", len(names), *names),
            ("HDEL", "a", *names),
        ]
        replies = {command[0]: connection.execute_pipeline([command])[0] for command in commands}
        errors = {name: reply for name, reply in replies.items() if isinstance(reply, ReplyError)}
        return bool(errors), f"errors with {len(names)} fields: {errors}"


run_script(check_promise)
