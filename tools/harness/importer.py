"""`pinkv import run` as a child process, and the state of a cluster's import."""

import json
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from harness.build import CommandError, JsonObject
from harness.cluster import LocalCluster
from harness.polling import wait_until
from harness.process import start_process


class Importer:
    """It spools in the directory of `log_path`."""

    def __init__(self, cluster: LocalCluster, flags: Sequence[object], log_path: Path) -> None:
        self._cluster = cluster
        self._log_path = log_path
        self._command = [
            *(cluster.build.pinkv, "import", "run", "--seed", ",".join(cluster.get_seeds())),
            *("--spool-dir", log_path.parent, *flags),
        ]
        self.process: subprocess.Popen[bytes] = start_process(self._command, log_path)

    def kill_importer(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart_importer(self) -> None:
        self.kill_importer()
        self.process = start_process(self._command, self._log_path)

    def read_log(self) -> str:
        return self._log_path.read_text()

    def wait_for_exit(self, timeout: float = 120) -> int:
        return self.process.wait(timeout)

    def wait_for_state(self, state: str = "following", timeout: float = 120) -> JsonObject:
        """Raises CommandError if the importer exits first."""

        def find_status() -> JsonObject | None:
            if self.process.poll() is not None:
                raise CommandError(f"the importer has exited:\n{self.read_log()}")
            status = get_import_status(self._cluster)
            return status if status["state"] == state else None

        return wait_until(find_status, f"the import is {state}; see {self._log_path}", timeout)


@contextmanager
def run_importer(cluster: LocalCluster, log_path: Path, *flags: object) -> Iterator[Importer]:
    importer = Importer(cluster, flags, log_path)
    try:
        yield importer
    finally:
        importer.kill_importer()


def get_import_status(cluster: LocalCluster) -> JsonObject:
    status: JsonObject = json.loads(cluster.run_admin_command("import", "status", "--json").stdout)
    return status
