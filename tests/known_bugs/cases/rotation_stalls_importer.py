"""Promises: an import survives a failover in pinkv, and the rotation runbook, which asks to wait
only for a backup or a restore, keeps a cluster working.

Trigger: while an importer follows, the three steps of the runbook replace the administrator
password, also in the importer's files. Then the shard fails over.
Expected: the importer follows on, or it ends with an error, or its output names the refused login.
Actual: it prints `following` and applies nothing, for ten minutes. The control omits the rotation.
"""

import re
import secrets
import tempfile
import time
from pathlib import Path

from harness import wait_until
from harness.process import run_process
from harness.valkey import run_valkey_server
from secured_cluster import BUILD, SecuredCluster
from verdict import IS_CONTROL, exit_with_verdict

RELOAD_SECONDS = 4
FOLLOW_TIMEOUT_SECONDS = 30
CAUSE_PATTERN = re.compile(r"password|secret|WRONGPASS|authentic", re.IGNORECASE)


def rotate_secret(path):
    old_line, new_line = path.read_text(), secrets.token_hex(32) + "\n"
    for text in (old_line + new_line, new_line + old_line, new_line):
        path.with_suffix(".new").write_text(text)
        path.with_suffix(".new").replace(path)
        time.sleep(RELOAD_SECONDS)


def read_key(cluster):
    with cluster.connect_to_primary("key") as connection:
        return connection.execute_pipeline([("GET", "key")])[0]


def check_promise():
    directory = Path(tempfile.mkdtemp())
    log_path = directory / "importer.log"
    with SecuredCluster() as cluster, run_valkey_server(directory / "source") as source:
        source.execute_command("SET", "key", "before")
        command = [BUILD.pinkv, "import", "run", "--from", f"redis://{source.address}"]
        command += [*cluster.get_admin_flags(), *cluster.get_peer_flags(), "--spool-dir", directory]
        with run_process(command, log_path) as importer:
            wait_until(lambda: read_key(cluster) == b"before", "the key is imported", 60)
            if not IS_CONTROL:
                rotate_secret(cluster.secret_directory / "admin-password")
            cluster.run_admin_command("failover", "--shard", 0)
            source.execute_command("SET", "key", "after")
            deadline = time.monotonic() + FOLLOW_TIMEOUT_SECONDS
            while time.monotonic() < deadline:
                if read_key(cluster) == b"after":
                    return False, "the importer has applied the write"
                if importer.poll() is not None or CAUSE_PATTERN.search(log_path.read_text()):
                    return False, f"the importer has reported: {log_path.read_text()[-300:]}"
                time.sleep(1)
            last_line = log_path.read_text().splitlines()[-1]
            return True, f"no write for {FOLLOW_TIMEOUT_SECONDS} s; the importer says: {last_line}"


exit_with_verdict(check_promise)
