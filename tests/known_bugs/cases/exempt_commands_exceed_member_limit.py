"""COPY, RESTORE and *STORE count against the member limit from which they are exempt.

Promise: C14 (131,072 members changed in place; COPY, RESTORE and *STORE are exempt).
Trigger: one MULTI block has 200 such commands, each of which creates a set of 1,000 members.
Expected: EXEC succeeds, because no member is changed in place.
Actual: "ERR the transaction changes more than 131072 members".
With --control the block has 2 commands of 100,000 members each, which is the same total.
"""

from commands_support import create_cluster, run_check
from harness import ReplyError


def check_exemption(is_control):
    command_count, member_count = (2, 100_000) if is_control else (200, 1000)
    errors = {}
    with create_cluster() as cluster:
        connection = cluster.connect_to_primary("{t}")
        connection.execute_command("SADD", "{t}source", *range(member_count))
        payload = connection.execute_command("DUMP", "{t}source")
        for name, create_arguments in {
            "COPY": lambda key: ["{t}source", key, "REPLACE"],
            "RESTORE": lambda key: [key, 0, payload, "REPLACE"],
            "SUNIONSTORE": lambda key: [key, "{t}source"],
        }.items():
            commands = [
                [name, *create_arguments(f"{{t}}{index}")] for index in range(command_count)
            ]
            reply = connection.execute_pipeline([["MULTI"], *commands, ["EXEC"]])[-1]
            if isinstance(reply, ReplyError):
                errors[name] = str(reply)
    return bool(errors), f"{command_count} commands of {member_count} members; errors: {errors}"


run_check(check_exemption)
