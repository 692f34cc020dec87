"""Promise O7: a node's resident size stays below `memory`.

Trigger: the first `verify` after 600,000 SETs of one-byte values, on nodes of 64 MiB.
Expected: each stays below that. Actual: they peak at about 70 MiB. The control has 100,000 keys.
"""

from multi_host_cluster import MultiHostCluster, execute_commands, run_script

MEMORY_MIB = 64


def check_promise(arguments):
    key_count = 100_000 if arguments.control else 600_000
    with MultiHostCluster(node_flags={"--memory": f"{MEMORY_MIB}MiB"}) as cluster:
        commands = (("SET", f"k{index}", "v") for index in range(key_count))
        execute_commands(cluster.connect_to_primary(0), commands, batch_size=2000)
        cluster.run_admin_command("verify")
        peak_kib = max(int(cluster.read_process_status(n)["VmHWM"][0]) for n in cluster.seeds)
    peak_mib = peak_kib // 1024
    return peak_mib > MEMORY_MIB, f"a node peaked at {peak_mib} of {MEMORY_MIB} MiB"


run_script(check_promise)
