"""Secrets and certificates for a secured local cluster."""

import secrets
import subprocess
from datetime import datetime
from pathlib import Path

_SECRET_NAMES = ("password", "readonly-password", "admin-password", "cluster-secret")
_AUTHORITY_CONFIGURATION = """
[ca]
default_ca = ca
database = ca.index
new_certs_dir = .
rand_serial = yes
default_md = sha256
policy = policy
copy_extensions = copy
[policy]
organizationName = supplied
"""


class Credentials:
    """Creates the files in `directory`. Each secret's file is named after its setting."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.secrets = {name: secrets.token_hex(32) for name in (*_SECRET_NAMES, "etcd-password")}
        for name, value in self.secrets.items():
            (directory / name).write_text(value + "\n")
        self.ca_file = directory / "ca.crt"
        self._run_openssl("ca")
        self.create_certificate("node", "IP:127.0.0.1")

    def create_certificate(self, name: str, alternative_name: str, common_name: str = "") -> None:
        """Writes NAME.key, and NAME.crt, which the CA signs."""
        self._run_openssl(
            name,
            *("-CA", "ca.crt", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"),
            *("-addext", f"subjectAltName={alternative_name}"),
            *(("-subj", f"/CN={common_name}") if common_name else ()),
        )

    def set_validity(self, name: str, start_time: datetime, expiry_time: datetime) -> None:
        """Issues NAME.crt again. The times are in UTC."""
        (self.directory / "ca.cnf").write_text(_AUTHORITY_CONFIGURATION)
        (self.directory / "ca.index").write_text("")
        self._run_command(
            f"openssl x509 -x509toreq -copy_extensions copy -in {name}.crt -key {name}.key "
            "-out request.csr"
        )
        self._run_command(
            "openssl ca -batch -notext -config ca.cnf -cert ca.crt -keyfile ca.key -in request.csr "
            f"-startdate {start_time:%y%m%d%H%M%SZ} -enddate {expiry_time:%y%m%d%H%M%SZ} "
            f"-out {name}.crt"
        )

    def get_secret_settings(self) -> dict[str, object]:
        return {f"{name}-file": self.directory / name for name in _SECRET_NAMES}

    def get_tls_settings(self, prefix: str = "tls") -> dict[str, object]:
        """`prefix` is "tls" for the ports of a node, or "etcd"."""
        return {
            f"{prefix}-ca-file": self.ca_file,
            f"{prefix}-cert-file": self.directory / "node.crt",
            f"{prefix}-key-file": self.directory / "node.key",
        }

    def _run_openssl(self, name: str, *arguments: str) -> None:
        # etcd's gateway refuses a client certificate that has a common name.
        self._run_command(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 2 "
            f"-subj /O={Path(name).name} -keyout {name}.key -out {name}.crt",
            *arguments,
        )

    def _run_command(self, command: str, *arguments: str) -> None:
        subprocess.run(
            [*command.split(), *arguments], cwd=self.directory, check=True, capture_output=True
        )
