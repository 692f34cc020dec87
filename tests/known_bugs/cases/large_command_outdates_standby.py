"""Promise: a standby's slots are outdated only after a gap, a restore or a recovery in the source.

Trigger: one XREADGROUP of 40,000 entries, which the source accepts.
Expected: the standby applies it. Actual: its translation exceeds the limit of a transaction, so the
standby loads the slot again. The control reads the same entries in commands of 10,000.
"""

from multi_host_cluster import MultiHostCluster, execute_commands, run_script, wait_until

ENTRY_COUNT = 40_000
NODE_FLAGS = {"--memory": "512MiB", "--segment-size": "1MiB"}


def check_promise(arguments):
    with (
        MultiHostCluster(node_flags=NODE_FLAGS) as source,
        MultiHostCluster(node_flags=NODE_FLAGS) as standby,
    ):
        url = f"file://{source.directory}/archive"
        source.run_admin_command("archive", "start", "--url", url, "--wait")
        standby.run_admin_command("standby", "start", "--url", url, "--wait")
        count = 10_000 if arguments.control else ENTRY_COUNT
        read = ("XREADGROUP", "GROUP", "group", "consumer", "COUNT", count, "STREAMS", "key", ">")
        with source.connect_to_primary(0) as connection:
            connection.execute_command("XGROUP", "CREATE", "key", "group", 0, "MKSTREAM")
            entries = [("XADD", "key", "*", "field", index) for index in range(ENTRY_COUNT)]
            execute_commands(connection, entries)
            for _ in range(ENTRY_COUNT // count):
                connection.execute_command(*read)
            connection.execute_command("SET", "{key}end", 1)
        client = standby.create_client()
        wait_until(lambda: client.execute_command("EXISTS", "{key}end"), "it has caught up", 120)
        lines = [line for name in standby.seeds for line in standby.read_log(name).splitlines()]
        reloads = [line for line in lines if "must load slots" in line]
        return bool(reloads), reloads[0] if reloads else "no slot was outdated"


run_script(check_promise)
