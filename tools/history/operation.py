"""The history format: DIRECTORY/OBJECT/CLIENT.jsonl, with one Operation per line.

Objects share no key and no slot, so the checker needs only one of them in memory at a time.
"""

import json
import math
from pathlib import Path
from typing import Any, NamedTuple, TextIO

ACKNOWLEDGED = "acknowledged"
REFUSED = "refused"  # The reply means "not executed".
UNKNOWN = "unknown"  # It may take effect at any time after its start, or never.
FAILED = "failed"  # An error reply that no fault justifies.

MOVES_OBJECT = "moves"
BACKUP_ADDRESS = "backup"  # Of a read from a restored backup.


class Operation(NamedTuple):
    kind: str
    key: str
    argument: Any
    result: Any
    outcome: str
    # CLOCK_MONOTONIC, before sending and after receiving. All clients run on one machine.
    start_ns: int
    end_ns: int
    shard_id: int = -1
    address: str = ""
    is_replica: bool = False

    @property
    def latest_effect_ns(self) -> float:
        return self.end_ns if self.outcome == ACKNOWLEDGED else math.inf


class Violation(NamedTuple):
    rule: str
    description: str


class HistoryWriter:
    def __init__(self, directory: Path, client_name: str) -> None:
        self._directory = directory
        self._client_name = client_name
        self._files: dict[str, TextIO] = {}

    def append_operation(self, object_name: str, operation: Operation) -> None:
        if object_name not in self._files:
            path = self._directory / object_name / f"{self._client_name}.jsonl"
            path.parent.mkdir(parents=True, exist_ok=True)
            self._files[object_name] = path.open("x")
        self._files[object_name].write(json.dumps(operation, separators=(",", ":")) + "\n")

    def close(self) -> None:
        for file in self._files.values():
            file.close()


def load_operations(object_directory: Path, client_pattern: str = "*") -> list[Operation]:
    """Returns each client's operations in the order in which it sent them."""
    operations: list[Operation] = []
    for path in sorted(object_directory.glob(f"{client_pattern}.jsonl")):
        with path.open() as file:
            operations.extend(Operation(*json.loads(line)) for line in file)
    return operations
