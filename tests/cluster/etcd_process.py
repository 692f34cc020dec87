"""The etcd of a LocalCluster, started without the nodes."""

import os
import subprocess
from contextlib import contextmanager

from harness import wait_until


@contextmanager
def run_etcd_alone(cluster):
    """Yields the client URL and a function that runs etcdctl."""
    url, peer_url = (f"http://127.0.0.1:{port}" for port in cluster.ports[1:3])

    def run_etcdctl(*arguments):
        command = ["etcdctl", "--endpoints", url, *arguments]
        environment = os.environ | {"ETCDCTL_API": "3"}
        return subprocess.run(command, env=environment, check=False).returncode == 0

    flags = ["--data-dir", cluster.directory / "etcd", f"--initial-cluster=default={peer_url}"]
    flags += [f"--{name}-client-urls={url}" for name in ("listen", "advertise")]
    flags += [f"--{name}-peer-urls={peer_url}" for name in ("listen", "initial-advertise")]
    with subprocess.Popen(["etcd", *flags], stderr=subprocess.DEVNULL) as etcd:
        try:
            # `pinkv local` then finds it, and can add and start nodes.
            (cluster.directory / "etcd.pid").write_text(str(etcd.pid))
            wait_until(lambda: run_etcdctl("endpoint", "health"), "etcd answers")
            yield url, run_etcdctl
        finally:
            etcd.terminate()
