"""The executables of one build directory."""

import shlex
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]

JsonObject = dict[str, Any]


class CommandError(Exception):
    """A process exited with an unexpected code."""


@dataclass(frozen=True)
class Build:
    directory: Path = REPOSITORY_ROOT / "build/release"
    # Another build's directory, so that one generator drives two versions of the server.
    generator_directory: Path | None = None

    @property
    def pinkv(self) -> Path:
        return self.directory.resolve() / "pinkv"

    @property
    def pinkv_bench(self) -> Path:
        return (self.generator_directory or self.directory).resolve() / "pinkv-bench"

    def run_pinkv(
        self, *arguments: object, check: bool = True, timeout: float = 300
    ) -> subprocess.CompletedProcess[str]:
        """Runs `pinkv`. With `check`, a non-zero exit code raises CommandError."""
        command = [str(self.pinkv), *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        if check and result.returncode != 0:
            raise CommandError(
                f"{shlex.join(command)} exited with {result.returncode}:\n"
                f"{result.stdout}{result.stderr}"
            )
        return result
