"""Promise: the feed continues through migrations and resizes. Only a gap is an error.

Trigger: in the archive's first minute, a slot moves to another shard and moves on, while the store
refuses that shard's uploads for some seconds. The archive then catches up without a gap.
Expected: `changes --follow` waits, and prints all changes.
Actual: it exits with "the archive has a gap", and advises to start from a later time.
The control does not delay the uploads.
"""

import subprocess
import time

from multi_host_cluster import PINKV, MultiHostCluster, find_hash_tag, run_script, wait_until

DELAY_SECONDS = 10


def wait_for_output(cluster, name, text, timeout=60):
    """Returns False if the process exits without printing `text`."""
    wait_until(
        lambda: text in cluster.read_log(name) or not cluster.is_running(name),
        f"{name} prints {text!r}",
        timeout,
    )
    time.sleep(0.05)
    return text in cluster.read_log(name)


def check_promise(arguments):
    with MultiHostCluster(shard_count=2, node_flags={"--segment-size": "4MiB"}) as cluster:
        client, key = cluster.create_client(), find_hash_tag(0, 100)
        client.execute_command("SET", find_hash_tag(16000, 16383), 1, "EX", 1000)
        time.sleep(1)
        url = f"file://{cluster.directory}/archive"
        cluster.run_admin_command("archive", "start", "--url", url, "--wait")
        first_shard, second_shard = cluster.list_shard_ids()
        cluster.start_process("feed", [PINKV, "changes", "--url", url, "--follow"])
        wait_for_output(cluster, "feed", "checkpoint")
        directory = cluster.directory / "archive" / "shards" / str(second_shard)
        if not arguments.control:
            subprocess.run(["mount", "--bind", "-o", "ro", directory, directory], check=True)
            cluster.mounts.callback(subprocess.run, ["umount", "-q", "--lazy", directory])
        for shard in (second_shard, first_shard):
            cluster.run_admin_command("migrate", "--slots", "0-100", "--to-shard", shard, "--wait")
            client.execute_command("SET", key, f"written on shard {shard}")
        time.sleep(DELAY_SECONDS)
        cluster.mounts.close()

        last_value = f"written on shard {first_shard}"
        has_all_changes = wait_for_output(cluster, "feed", last_value)
        time.sleep(5)
        repetition = cluster.run_pinkv("changes", "--url", url, check=False)
        return not has_all_changes and repetition.returncode == 0, (
            f"the follower ended with {cluster.read_log('feed')[-250:]!r}; a new reader returned "
            f"{repetition.returncode} and printed {repetition.stdout.count('written on')} changes"
        )


run_script(check_promise)
