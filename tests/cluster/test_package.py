"""The Debian package, unpacked outside the checkout and run without privileges."""

import os
import pwd
import re
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Build, LocalCluster, reserve_ports, wait_until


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


def test_package_uses_shared_openssl_and_lua_and_always_restarts(package_root):
    files = package_root / "files"
    dependencies = re.search(r"(?m)^Depends: (.*)", (files / "DEBIAN/control").read_text())[1]
    assert {"libssl3", "liblua5.1-0", "lua-bitop", "lua-cjson"} <= set(dependencies.split(", "))
    unit_section = (files / "lib/systemd/system/pinkv.service").read_text().split("[Service]")[0]
    assert "\nStartLimitIntervalSec=0\n" in unit_section

    def list_bindings(program):
        """Returns (referring file, defining file, symbol) for each dynamic symbol."""
        environment = {"LD_BIND_NOW": "1", "LD_DEBUG": "bindings"}
        command = [files / "usr/bin" / program, "--help"]
        log = subprocess.run(command, env=environment, capture_output=True, text=True).stderr
        return set(re.findall(r"file \S*/(\S+) \S+ to \S*/(\S+) \S+ normal symbol `(\w+)'", log))

    assert ("pinkv-bench", "libssl.so.3", "SSL_new") in list_bindings("pinkv-bench")
    bindings = list_bindings("pinkv")
    assert ("pinkv", "libssl.so.3", "SSL_new") in bindings
    assert ("pinkv", "liblua5.1.so.0", "lua_pcall") in bindings
    for library in ("liblua5.1.so.0", "liblua5.1-cjson.so.0"):
        for symbol in ("lua_pushlstring", "lua_rawgeti", "lua_rawseti", "lua_next"):
            assert (library, "pinkv", symbol) in bindings


def test_packaged_node_preempts_a_long_library_call(package_root):
    with (
        LocalCluster(Build(package_root / "files/usr/bin"), shard_count=1) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        connection, other = (cluster.connect_to_primary("a") for _ in range(2))
        script = "return cjson.encode({bit.bor(1, 2), ('a'):rep(2)})"
        assert connection.execute_command("EVAL", script, 1, "a") == b'[3,"aa"]'
        # One C function that moves two billion elements.
        command = ("EVAL", "table.insert({}, -2e9, 1)", 1, "a")
        replies = executor.submit(connection.execute_pipeline, [command])
        wait_until(lambda: other.execute_pipeline([("SCRIPT", "KILL")]) == ["OK"], "it is killed")
        assert "killed" in str(replies.result()[0])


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
