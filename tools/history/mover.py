"""Keeps slot migrations, planned failovers or node replacements running, and records them."""

import json
import time
from collections.abc import Callable, Sequence
from typing import Any

from harness import Connection, JsonObject, ReplyError
from history.operation import ACKNOWLEDGED, MOVES_OBJECT, REFUSED, UNKNOWN, Operation
from history.workloads import Session

MOVE_KINDS = ("migrate", "failover", "replace-node")
# Most migrations are small, so that a fault often coincides with a handoff.
_MIGRATED_SLOT_COUNTS = (1, 1, 1, 1, 1, 16, 16, 256)
_OUTCOMES_BY_STATE = {"succeeded": ACKNOWLEDGED, "refused": REFUSED}
_REQUEST_TIMEOUT_SECONDS = 2
_POLL_INTERVAL_SECONDS = 0.05


class Mover:
    """`slots` are those of the recorded keys. `is_stopped` ends the wait for an operation."""

    def __init__(
        self,
        session: Session,
        seeds: Sequence[str],
        slots: Sequence[int],
        is_stopped: Callable[[], bool],
    ) -> None:
        self._writer = session.writer
        self._generator = session.generator
        self._seeds = seeds
        self._slots = slots
        self._is_stopped = is_stopped

    def run_move(self, kind: str) -> bool:
        """Starts one operation and waits for it. Returns whether it is known to have succeeded."""
        seed = self._generator.choice(self._seeds)
        status = self._call_admin_command(seed, "STATUS")
        if not status or not (arguments := self._choose_arguments(kind, status)):
            return False
        start_ns = time.monotonic_ns()
        operation = self._call_admin_command(seed, kind, *arguments)
        while operation and operation["state"] in ("queued", "running") and not self._is_stopped():
            time.sleep(_POLL_INTERVAL_SECONDS)
            seed = self._generator.choice(self._seeds)
            operation = self._call_admin_command(seed, "OPERATION", operation["id"]) or operation
        outcome = _OUTCOMES_BY_STATE.get(operation["state"], UNKNOWN) if operation else UNKNOWN
        self._writer.append_operation(
            MOVES_OBJECT,
            Operation(kind, "", arguments, operation, outcome, start_ns, time.monotonic_ns()),
        )
        return outcome == ACKNOWLEDGED

    def _choose_arguments(self, kind: str, status: JsonObject) -> list[Any]:
        if kind == "replace-node":
            old_names = [node["name"] for node in status["nodes"] if not node["retired"]]
            new_names = [node["name"] for node in status["nodes"] if node["retired"]]
            self._generator.shuffle(old_names)
            return [old_names[0], (new_names or old_names)[-1]] if old_names else []
        slot = self._generator.choice(self._slots)
        shard_ids = [
            shard["id"]
            for shard in status["shards"]
            if kind == "failover" or not any(low <= slot <= high for low, high in shard["slots"])
        ]
        if not shard_ids:
            return []
        shard_id = self._generator.choice(shard_ids)
        if kind == "failover":
            return [shard_id]
        slot_count = self._generator.choice(_MIGRATED_SLOT_COUNTS)
        first_slot = slot - slot % slot_count
        return [f"{first_slot}-{first_slot + slot_count - 1}", shard_id]

    @staticmethod
    def _call_admin_command(seed: str, *arguments: Any) -> Any:
        """Returns the decoded reply, or None after an error that leaves the outcome unknown."""
        try:
            with Connection(seed, _REQUEST_TIMEOUT_SECONDS) as connection:
                return json.loads(connection.execute_command("PINKV", *arguments) or "null")
        except ReplyError as error:
            return {"state": "refused"} if error.code == "INPROGRESS" else None
        except OSError:
            return None
