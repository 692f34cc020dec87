"""Checks a backup as a read of every object, which lasts as long as `pinkv backup`."""

import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from harness import Build
from history.operation import (
    ACKNOWLEDGED,
    BACKUP_ADDRESS,
    FAILED,
    REFUSED,
    HistoryWriter,
    Operation,
)

_COMMAND_TIMEOUT_SECONDS = 3600


@dataclass(frozen=True)
class BackupTarget:
    """Each restore replaces the recorded slots in the cluster of `restore_seeds`."""

    build: Build
    directory: Path
    restore_seeds: Sequence[str]

    def back_up_and_restore(self, seeds: Sequence[str], slots: Sequence[int]) -> Operation:
        """A fault may fail the backup, but not the restore of a complete backup."""
        start_ns = time.monotonic_ns()
        error = self._run_command(seeds, "backup", "--output-dir", self.directory)
        backup = Operation("backup", "", None, error, REFUSED, start_ns, time.monotonic_ns())
        if error:
            return backup
        flags = ("--input-dir", self.directory, "--replace", "--slots", ",".join(map(str, slots)))
        error = self._run_command(self.restore_seeds, "restore", *flags)
        return backup._replace(result=error, outcome=FAILED if error else ACKNOWLEDGED)

    def _run_command(self, seeds: Sequence[str], *arguments: object) -> str | None:
        """Returns the error, if the command fails."""
        result = self.build.run_pinkv(
            *arguments, "--seed", ",".join(seeds), check=False, timeout=_COMMAND_TIMEOUT_SECONDS
        )
        return f"exit code {result.returncode}: {result.stderr}" if result.returncode else None


class BackupReadWriter(HistoryWriter):
    """Gives each operation the start and the end of `backup`."""

    def __init__(self, directory: Path, client_name: str, backup: Operation) -> None:
        super().__init__(directory, client_name)
        self._backup = backup

    def append_operation(self, object_name: str, operation: Operation) -> None:
        read = operation._replace(
            start_ns=self._backup.start_ns, end_ns=self._backup.end_ns, address=BACKUP_ADDRESS
        )
        super().append_operation(object_name, read)
