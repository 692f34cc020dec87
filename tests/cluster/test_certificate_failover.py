"""A primary whose certificate expires, while its old connections stay open."""

import subprocess
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from harness import wait_until
from harness.credentials import Credentials

CERTIFICATE_SECONDS = 6


def test_replica_succeeds_a_primary_whose_certificate_has_expired(start_cluster, tmp_path):
    credentials = Credentials(tmp_path)
    credentials.create_certificate("n1", "IP:127.0.0.1")
    cluster = start_cluster(shard_count=1, tls_ports="peer", **credentials.get_tls_settings())
    command = Path(f"/proc/{cluster.get_pid('n1')}/cmdline").read_text()
    command = command.replace(f"{tmp_path}/node.", f"{tmp_path}/n1.").rstrip("\0").split("\0")
    cluster.kill_node("n1")

    def has_expired():
        return any(
            item["name"] == "certificate_expired" for item in cluster.get_status()["conditions"]
        )

    def expire_certificate():
        """A node refuses a certificate that has expired before it reads the file."""
        now = datetime.now(UTC)
        expiry_time = now + timedelta(seconds=CERTIFICATE_SECONDS)
        credentials.set_validity("n1", now - timedelta(days=1), expiry_time)
        time.sleep(CERTIFICATE_SECONDS + 2)
        return has_expired()

    def list_primaries():
        return [copy["node"] for copy in cluster.get_copies(0, "primary")]

    with subprocess.Popen(command) as node:
        try:
            cluster.wait_until_healthy()
            if list_primaries() != ["n1"]:
                cluster.run_admin_command("failover", "--shard", 0, "--to-node", "n1")
            assert cluster.create_client().execute_command("INCR", "key") == 1
            wait_until(expire_certificate, "the certificate of n1 has expired", 120)
            wait_until(lambda: list_primaries() in (["n2"], ["n3"]), "a replica has taken over", 60)
            assert cluster.create_client().execute_command("INCR", "key") == 2
        finally:
            node.kill()
