"""Promise O7: a node's resident size stays below `memory`.

Trigger: a backup of 600,000 one-byte values is restored into nodes of 64 MiB.
Expected: each stays below that. Actual: they peak at about 80 MiB. The control has 100,000 keys.
"""

import tempfile

from multi_host_cluster import MultiHostCluster, execute_commands, run_script

MEMORY_MIB = 64


def check_promise(arguments):
    key_count = 100_000 if arguments.control else 600_000
    with tempfile.TemporaryDirectory() as backup_directory:
        with MultiHostCluster() as source:
            commands = (("SET", f"k{index}", "v") for index in range(key_count))
            execute_commands(source.connect_to_primary(0), commands, batch_size=2000)
            source.run_admin_command("backup", "--output-dir", backup_directory)
        with MultiHostCluster(node_flags={"--memory": f"{MEMORY_MIB}MiB"}) as target:
            target.run_admin_command("restore", "--input-dir", backup_directory)
            peak_kib = max(int(target.read_process_status(n)["VmHWM"][0]) for n in target.seeds)
    peak_mib = peak_kib // 1024
    return peak_mib > MEMORY_MIB, f"a node peaked at {peak_mib} of {MEMORY_MIB} MiB"


run_script(check_promise)
