"""Checks a backup as a read of every object, which lasts as long as `pinkv backup`.

A restore from the archive is a read that lasts from a second before its time to a second after it.
"""

import json
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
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
_ARCHIVE_TOLERANCE_NS = 10**9
_MAX_ARCHIVE_AGE_SECONDS = 60


@dataclass(frozen=True)
class BackupTarget:
    """Each restore replaces the recorded slots in the cluster of `restore_seeds`."""

    build: Build
    directory: Path
    restore_seeds: Sequence[str]
    archive_url: str | None = None  # Of the running archive.

    def back_up_and_restore(self, seeds: Sequence[str], slots: Sequence[int]) -> Operation:
        """A fault may fail the backup, but not the restore of a complete backup."""
        start_ns = time.monotonic_ns()
        error = self._run_command(seeds, "backup", "--output-dir", self.directory)
        backup = Operation("backup", "", None, error, REFUSED, start_ns, time.monotonic_ns())
        return (
            backup if error else self._restore_slots(backup, slots, "--input-dir", self.directory)
        )

    def restore_archive(
        self, generator: random.Random, slots: Sequence[int], start_time: float
    ) -> Operation:
        """Restores a recent time that has every write before the Unix time `start_time`.

        A fault may leave no such time, but may fail no restorable one.
        """
        output = self.build.run_pinkv("archive", "status", "--json", "--url", self.archive_url)
        status, now_ns = json.loads(output.stdout), time.monotonic_ns()
        first, last = (
            datetime.fromisoformat(status[name]).timestamp() if status[name] else 0
            for name in ("restorable_from", "restorable_until")
        )
        first = max(
            first, last - _MAX_ARCHIVE_AGE_SECONDS, start_time + _ARCHIVE_TOLERANCE_NS / 1e9
        )
        if first > last:
            return Operation("archive", "", None, "no restorable time", REFUSED, now_ns, now_ns)
        unix_time = generator.uniform(first, last)
        text = datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="milliseconds")
        time_ns = now_ns - int((time.time() - unix_time) * 1e9)
        interval_ns = (time_ns - _ARCHIVE_TOLERANCE_NS, time_ns + _ARCHIVE_TOLERANCE_NS)
        read = Operation("archive", "", text, None, REFUSED, *interval_ns)
        return self._restore_slots(read, slots, "--url", self.archive_url, "--time", text)

    def _restore_slots(self, read: Operation, slots: Sequence[int], *flags: object) -> Operation:
        slot_list = ",".join(map(str, slots))
        error = self._run_command(
            self.restore_seeds, "restore", *flags, "--replace", "--slots", slot_list
        )
        return read._replace(result=error, outcome=FAILED if error else ACKNOWLEDGED)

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
