"""The Debian package, unpacked outside the checkout and run without privileges."""

import os
import pwd
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import reserve_ports


@pytest.fixture
def package_root(build):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        root = Path(directory)
        configuration = build.directory.resolve() / "CPackConfig.cmake"
        subprocess.run(["cpack", "--config", configuration, "-B", root / "package"], check=True)
        (package,) = root.glob("package/pinkv_*.deb")
        subprocess.run(["dpkg-deb", "--raw-extract", package, root / "files"], check=True)
        if os.geteuid() == 0:
            shutil.chown(root, "nobody")
        yield root


def run_unprivileged(root, command):
    program, *arguments = command.split()
    nobody = pwd.getpwnam("nobody")
    identity = {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": []}
    return subprocess.run(
        [root / "files/usr/bin" / program, *arguments],
        cwd=root,
        check=True,
        stdout=subprocess.PIPE,
        text=True,
        **(identity if os.geteuid() == 0 else {}),
    ).stdout


def test_package_runs_moves_as_ordinary_user(package_root):
    files = package_root / "files"
    assert (files / "lib/systemd/system/pinkv.service").is_file()
    assert (files / "DEBIAN/conffiles").read_text() == "/etc/pinkv/pinkv.toml\n"

    # Every commented setting exists. The certificate and secret files are only examples.
    template = (files / "etc/pinkv/pinkv.toml").read_text()
    enabled = re.sub(r"(?m)^# ([a-z-]+(?<!-file) = )", r"\1", template)
    (package_root / "node.toml").write_text(enabled)
    assert "n1.example.net" in run_unprivileged(
        package_root, "pinkv node --config node.toml --check"
    )

    with reserve_ports(100) as ports:
        seed = f"--seed 127.0.0.1:{ports[0]}"
        load = f"pinkv-bench {seed} --data-size 10MB --members 20000 --model-file model --duration"
        run_unprivileged(
            package_root, f"pinkv local up --dir data --port {ports[0]} -- --threads 2"
        )
        try:
            for command in (
                f"{load} 1s",
                "pinkv local add-node --dir data",
                f"pinkv replace-node n2 n5 --wait {seed}",
                f"pinkv migrate --slots 0-8000 --to-shard 3 --wait {seed}",
                f"pinkv failover --shard 3 {seed}",
                f"{load} 0",
                f"pinkv verify {seed}",
            ):
                run_unprivileged(package_root, command)
        finally:
            run_unprivileged(package_root, "pinkv local down --dir data")
