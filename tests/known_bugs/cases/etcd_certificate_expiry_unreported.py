"""After etcd's certificate has expired, no failover works, but every health check passes.

Promises: M3 (/health is 503 if the node could not join a failover), M5 (`etcd_unavailable`),
M10, O30 (no request fails in a rolling restart that waits for `healthy`).
Trigger: the server certificate of the etcd members expires. 60 s later the operator sees
`healthy` and sends SIGTERM to one node.
Expected: an unhealthy condition before that, or a successful handover.
Actual: the health probe reuses one old connection, while a failover needs a new one. No condition
is raised, and the shard has no primary after the SIGTERM.
--control uses a certificate that does not expire.
"""

import signal
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime, timedelta

from contracts_cluster import SEED_PORT, run_scenario, start_counter_writers
from harness.credentials import Credentials
from verdict import IS_CONTROL

DETECTION_SECONDS = 60
OBSERVATION_SECONDS = 25


def get_health_code(index):
    try:
        return urllib.request.urlopen(
            f"http://127.0.{index}.1:{SEED_PORT + 9}/health", timeout=5
        ).status
    except urllib.error.HTTPError as error:
        return error.code


def check_health(cluster):
    directory = cluster.directory
    credentials = Credentials(directory)
    credentials.create_certificate("etcd", "IP:127.1.1.1,IP:127.1.2.1,IP:127.1.3.1")
    now = datetime.now(UTC)
    expiry_time = now + timedelta(seconds=20)
    if not IS_CONTROL:
        credentials.set_validity("etcd", now - timedelta(days=365), expiry_time)
    cluster.etcd_scheme = "https"
    cluster.etcd_flags = [
        "--cert-file",
        directory / "etcd.crt",
        "--key-file",
        directory / "etcd.key",
    ]
    cluster.etcdctl_flags = ["--cacert", str(credentials.ca_file)]
    cluster.etcd_client_flags = ["--etcd-ca-file", credentials.ca_file]
    cluster.start_etcd()
    cluster.start_nodes(shard_count=3)
    writers = start_counter_writers(cluster, 3)
    time.sleep(expiry_time.timestamp() + DETECTION_SECONDS - time.time())
    health_codes = [get_health_code(index) for index in cluster.node_indexes]
    status = cluster.get_status()
    evidence = (
        f"{DETECTION_SECONDS} s after the expiry time: healthy={status['healthy']}, "
        f"conditions={status['conditions']}, /health={health_codes}"
    )
    if not status["healthy"]:
        return False, evidence
    fault_time = time.monotonic()
    cluster.send_signal(f"n{cluster.get_primary_index()}", signal.SIGTERM)
    time.sleep(OBSERVATION_SECONDS)
    gaps = [round(writer.get_longest_gap(fault_time), 1) for writer in writers]
    return max(gaps) > 10, (
        f"{evidence}; longest time without an acknowledged write per shard in the "
        f"{OBSERVATION_SECONDS} s after one SIGTERM: {gaps} s"
    )


run_scenario(check_health)
