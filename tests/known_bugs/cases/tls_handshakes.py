"""Promise C21: heartbeats stay on time under any load.

Trigger: --connections clients start a TLS handshake (RSA-2048 certificate) with a primary at once,
as after a failover.
Expected: no election, and no write waits 2 s. The control opens the TCP connections only.
"""

import contextlib
import os
import resource
import socket
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

from multi_host_cluster import MultiHostCluster, WriteProbe, run_script


def create_client_hello():
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context(cafile=os.environ["PINKV_TLS_CA_FILE"]).wrap_bio(
            ssl.MemoryBIO(), output, server_hostname="127.0.17.1"
        ).do_handshake()
    return output.read()


def check_promise(arguments):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory:
        hosts = ",".join(f"IP:127.0.17.{index}" for index in (1, 2, 3))
        for name, options in (
            ("ca", ""),
            (
                "node",
                "-CA ca.crt -CAkey ca.key -addext "
                f"basicConstraints=CA:FALSE -addext subjectAltName={hosts}",
            ),
        ):
            subprocess.run(
                f"openssl req -x509 -newkey rsa:2048 -noenc -days 400 -subj /O={name} -keyout "
                f"{name}.key -out {name}.crt {options}".split(),
                cwd=directory,
                check=True,
                capture_output=True,
            )
        os.environ["PINKV_TLS_CA_FILE"] = str(Path(directory, "ca.crt"))
        flags = {
            f"--tls-{kind}-file": Path(directory, name)
            for kind, name in (("ca", "ca.crt"), ("cert", "node.crt"), ("key", "node.key"))
        }
        with MultiHostCluster(3, 1, flags) as cluster:
            first_epoch, probe = cluster.get_shard(0)["epoch"], WriteProbe(cluster, "counter")
            client_hello = b"" if arguments.control else create_client_hello()
            for _ in range(4):
                host, port = cluster.get_primary(0)["address"].split(":")
                sockets = [
                    socket.create_connection((host, int(port)), 10)
                    for _ in range(arguments.connections)
                ]
                time.sleep(0.5)
                for connection in sockets:
                    connection.sendall(client_hello)
                time.sleep(6)
                for connection in sockets:
                    connection.close()
            summary, epoch = probe.stop_probe(), cluster.get_shard(0)["epoch"]
            return epoch != first_epoch or probe.max_gap_seconds > 2, (
                f"{arguments.connections} connections: epoch {first_epoch} -> {epoch}; {summary}"
            )


run_script(
    check_promise, lambda parser: parser.add_argument("--connections", type=int, default=3000)
)
