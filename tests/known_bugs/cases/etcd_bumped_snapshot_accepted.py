"""Running nodes accept an old etcd snapshot that was restored with --bump-revision.

Promises: O26 (with an older etcd, running nodes keep serving, ignoring it), M5 (`etcd_mismatch`).
etcd 3.4 lacks that option, so the script raises the revision by writes while the nodes are paused.
Trigger: snapshot; `add-shard`; `migrate` to the new shard; etcd loses its disk and is restored as
its manual describes: `etcdutl snapshot restore --bump-revision 1000000000 --mark-compacted`.
The snapshot is older than the saved records of every node.
Expected: the nodes raise `etcd_mismatch` and keep serving every key.
Actual: they adopt the old routes, forget the new shard, and report `healthy`, while requests for
its slots get no reply or an error.
--control restores the same snapshot without --bump-revision.
"""

import shutil
import signal
import time

from contracts_cluster import ETCD_PEER_PORT, run_scenario
from harness.resp import ClusterClient, ReplyError
from verdict import IS_CONTROL

REVISION_BUMP = 150
KEYS = [f"cart{index}" for index in range(40)]


def find_unreadable_keys(cluster):
    errors = {}
    for key in KEYS:
        try:
            with ClusterClient(cluster.get_seeds(), 0.5) as client:
                if (value := client.execute_command("GET", key)) != b"saved":
                    errors[key] = f"the value is {value!r}"
        except (OSError, ReplyError) as error:
            errors[key] = str(error)
    return errors


def check_restored_snapshot(cluster):
    directory = cluster.directory
    cluster.etcd_member_count = 1
    cluster.segment_size = "1MiB"
    cluster.start_etcd()
    cluster.start_nodes(shard_count=3, node_count=3)
    time.sleep(3)
    cluster.run_etcdctl("snapshot", "save", directory / "snapshot.db")
    cluster.run_admin_command("add-shard", "--wait").check_returncode()
    cluster.run_admin_command(
        "migrate", "--slots", "0-4000", "--to-shard", 3, "--wait"
    ).check_returncode()
    with ClusterClient(cluster.get_seeds(), 10) as client:
        for key in KEYS:
            client.execute_command("SET", key, "saved")
    time.sleep(3)  # Each node saves etcd's records within 0.5 s.

    cluster.kill_process("e1")
    shutil.rmtree(directory / "e1")
    peer_url = f"http://127.1.1.1:{ETCD_PEER_PORT}"
    flags = ["--name", "e1", "--data-dir", directory / "e1", "--initial-cluster", f"e1={peer_url}"]
    flags += ["--initial-advertise-peer-urls", peer_url]
    cluster.run_etcdctl("snapshot", "restore", directory / "snapshot.db", *flags)
    nodes = [process for name, process in cluster.processes.items() if name.startswith("n")]
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    cluster.start_etcd()
    if not IS_CONTROL:
        for _ in range(REVISION_BUMP):
            cluster.run_etcdctl("put", "unrelated", "value")
        cluster.run_etcdctl("compact", REVISION_BUMP)
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    time.sleep(15)
    errors = find_unreadable_keys(cluster)
    print(cluster.run_admin_command("status").stdout)
    status = cluster.get_status()
    evidence = (
        f"healthy={status['healthy']}; etcd_mismatch raised: "
        f"{'etcd_mismatch' in str(status['conditions'])}; "
        f"shards: {[shard['id'] for shard in status['shards']]}; "
        f"{len(errors)} of {len(KEYS)} acknowledged keys are unreadable: "
        f"{sorted(set(errors.values()))[:2]}"
    )
    return bool(errors), evidence


run_scenario(check_restored_snapshot)
