"""Promise: a standby's slots are outdated only after a gap, a restore or a recovery in the source.

Trigger: one XAUTOCLAIM of 32,768 entries whose delivery counts alternate, which the source accepts.
Expected: the standby applies it. Actual: it needs one XCLAIM for each entry, which together exceed
the limit of a transaction, so it loads the slot again. The control claims 5,000 at a time.
"""

from multi_host_cluster import MultiHostCluster, execute_commands, run_script, wait_until

ENTRY_COUNT = 32_768
NODE_FLAGS = {"--memory": "512MiB", "--segment-size": "1MiB"}


def check_promise(arguments):
    with (
        MultiHostCluster(node_flags=NODE_FLAGS) as source,
        MultiHostCluster(node_flags=NODE_FLAGS) as standby,
    ):
        url = f"file://{source.directory}/archive"
        source.run_admin_command("archive", "start", "--url", url, "--wait")
        standby.run_admin_command("standby", "start", "--url", url, "--wait")
        count = 5000 if arguments.control else ENTRY_COUNT
        claim = ("key", "group", "consumer", 0)
        with source.connect_to_primary(0) as connection:
            connection.execute_command("XGROUP", "CREATE", "key", "group", 0, "MKSTREAM")
            ids = [f"{index + 1}-0" for index in range(ENTRY_COUNT)]
            execute_commands(connection, [("XADD", "key", entry, "field", 1) for entry in ids])
            connection.execute_command("XREADGROUP", "GROUP", "group", "old", "STREAMS", "key", ">")
            for index in range(0, ENTRY_COUNT, 5000):
                connection.execute_command(
                    "XCLAIM", "key", "group", "old", 0, *ids[index : index + 5000 : 2]
                )
            for start in ids[::count]:
                connection.execute_command("XAUTOCLAIM", *claim, start, "COUNT", count)
            connection.execute_command("SET", "{key}end", 1)
        client = standby.create_client()
        wait_until(lambda: client.execute_command("EXISTS", "{key}end"), "it has caught up", 120)
        lines = [line for name in standby.seeds for line in standby.read_log(name).splitlines()]
        reloads = [line for line in lines if "must load slots" in line]
        return bool(reloads), reloads[0] if reloads else "no slot was outdated"


run_script(check_promise)
