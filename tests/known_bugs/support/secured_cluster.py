"""A local cluster that is secured as docs/security.md describes."""

import os
import subprocess
import tempfile
from pathlib import Path

from harness import Build, Connection, LocalCluster, compute_slot
from harness.credentials import Credentials

BUILD = Build(Path(os.environ.get("PINKV_BUILD_DIR", "build/release")))


class SecuredCluster(LocalCluster):
    """TLS on all ports, three users, a cluster secret, and an authenticated https etcd."""

    def __init__(self, node_count=3, shard_count=1, node_flags=(), **options):
        self.secret_directory = Path(tempfile.mkdtemp(prefix="secrets-"))
        self.credentials = credentials = Credentials(self.secret_directory)
        settings = credentials.get_secret_settings() | credentials.get_tls_settings()
        settings |= credentials.get_tls_settings("etcd")
        settings |= {"etcd-user": "pinkv"}
        settings |= {"etcd-password-file": self.secret_directory / "etcd-password"}
        flags = [f"--{name}={value}" for name, value in settings.items()]
        super().__init__(BUILD, node_count, shard_count, [*flags, *node_flags], **options)

    def __enter__(self):
        super().__enter__()
        for arguments in (
            "user add root --interactive=false",
            "user grant-role root root",
            "user add pinkv --interactive=false",
            "role add pinkv",
            "role grant-permission pinkv --prefix readwrite /pinkv/",
            "user grant-role pinkv pinkv",
            "auth enable",
        ):
            self.run_etcdctl(arguments, self.credentials.secrets["etcd-password"])
        return self

    def run_etcdctl(self, arguments, input_text=""):
        command = (
            f"etcdctl --endpoints=https://127.0.0.1:{self.ports[1]} --cacert=ca.crt "
            f"--cert=node.crt --key=node.key --command-timeout=60s {arguments}"
        )
        return subprocess.run(
            command.split(),
            input=input_text.encode(),
            cwd=self.secret_directory,
            check=True,
            capture_output=True,
        ).stdout

    def get_admin_flags(self):
        return [
            *("--seed", ",".join(self.get_seeds())),
            *("--admin-password-file", self.secret_directory / "admin-password"),
            *("--tls-ca-file", self.credentials.ca_file),
        ]

    def get_peer_flags(self):
        return [
            *("--cluster-secret-file", self.secret_directory / "cluster-secret"),
            *("--tls-cert-file", self.secret_directory / "node.crt"),
            *("--tls-key-file", self.secret_directory / "node.key"),
        ]

    def run_admin_command(self, *arguments, check=True, timeout=120):
        flags = self.get_admin_flags()
        return self.build.run_pinkv(*arguments, *flags, check=check, timeout=timeout)

    def connect(self, address, timeout=60):
        environment = {"PINKV_TLS_CA_FILE": str(self.credentials.ca_file)}
        connection = Connection(address, timeout, environment)
        connection.execute_command("AUTH", self.credentials.secrets["password"])
        return connection

    def connect_to_primary(self, key, timeout=60):
        address = self.get_primary(self.find_shard(compute_slot(key)))["address"]
        return self.connect(address, timeout)
