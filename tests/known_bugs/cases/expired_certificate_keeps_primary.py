"""A primary whose certificate has expired keeps its role for ever, although no client can connect.

Promises: O19 and docs/operations.md (a lost or isolated node "hands over its primaries" and its
copies are rebuilt), K2 (an unreachable primary fails over), O13 (`drain-node` moves every copy).
Trigger: TLS on all ports. The certificate of one node expires, as when its renewal job fails.
`repair-delay` is 10 s.
Expected: at the latest once the node is lost, another copy becomes primary and new clients write.
Actual: its old log streams stay open, so no replica suspects it, and its takeover request needs a
new connection, which fails. The shard is unreachable for new connections until the node is stopped.
--control uses a certificate that does not expire.
"""

import os
import time
from datetime import UTC, datetime, timedelta

from contracts_cluster import run_scenario
from harness.credentials import Credentials
from harness.resp import ClusterClient, ReplyError
from verdict import IS_CONTROL

CERTIFICATE_SECONDS = 20
OBSERVATION_SECONDS = 75


def check_certificate_expiry(cluster):
    directory = cluster.directory
    credentials = Credentials(directory)
    os.environ["PINKV_TLS_CA_FILE"] = str(credentials.ca_file)
    cluster.etcd_member_count = 1
    cluster.start_etcd()
    cluster.initialize_cluster(shard_count=1, node_count=3)
    now = datetime.now(UTC)
    expiry_time = now + timedelta(seconds=CERTIFICATE_SECONDS)
    for index in (1, 2, 3, 4):
        credentials.create_certificate(f"n{index}", f"IP:127.0.{index}.1")
        if index == 1 and not IS_CONTROL:
            credentials.set_validity("n1", now - timedelta(days=90), expiry_time)
        if index == 4:
            cluster.wait_until_healthy()
        cluster.node_flags = [
            "--repair-delay",
            "10s",
            "--tls-ca-file",
            credentials.ca_file,
            "--tls-cert-file",
            directory / f"n{index}.crt",
            "--tls-key-file",
            directory / f"n{index}.key",
        ]
        cluster.start_node(index)
    if cluster.get_primary_index() != 1:
        cluster.run_admin_command("failover", "--shard", 0, "--to-node", "n1").check_returncode()
    seeds = cluster.get_seeds()[1:]
    ClusterClient(seeds, 5).execute_command("SET", "cart", "before")
    time.sleep(expiry_time.timestamp() + 2 - time.time())
    while True:
        try:
            with ClusterClient(seeds, 2) as client:
                client.execute_command("SET", "cart", "after")
            return (
                False,
                f"a new client wrote {time.time() - expiry_time.timestamp():.0f} s after the "
                f"expiry time",
            )
        except (OSError, ReplyError) as error:
            last_error = error
        if time.time() > expiry_time.timestamp() + OBSERVATION_SECONDS:
            break
        time.sleep(3)
    failover = cluster.run_admin_command("failover", "--shard", 0, seeds=seeds)
    print(cluster.run_admin_command("status", seeds=seeds).stdout)
    status = cluster.get_status(seeds)
    roles = {copy["node"]: copy["role"] for copy in status["shards"][0]["copies"]}
    return True, (
        f"no new client could write for {OBSERVATION_SECONDS} s ({last_error}); "
        f"n1 lost={status['nodes'][0]['lost']}; roles={roles}; `failover` exited "
        f"{failover.returncode}; "
        f"n1 sent {cluster.read_log('n1').count('to take over')} takeover requests"
    )


run_scenario(check_certificate_expiry)
