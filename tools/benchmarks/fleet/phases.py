"""The phases of a trial: what the first load host does while the load runs."""

import argparse
import re
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

from benchmarks.fleet.layout import COPIES_PER_NODE, ZONE_COUNT, Fleet
from benchmarks.fleet.measurements import list_copy_nodes
from harness import CommandError, JsonObject, wait_until
from harness.resp import SLOT_COUNT

# The duration of a phase that only waits, and the timeout of a move.
_WAIT_SECONDS = {"steady": 20, "fault": 120, "sale": 60, "hot": 60}
_MOVE_NAMES = ("replace", "migrate", "rebalance", "loss", "grow", "shrink", "backup", "archive")
_DEFAULT_SECONDS = {**_WAIT_SECONDS, **dict.fromkeys(_MOVE_NAMES, 600)}
_MIGRATED_FRACTION = 0.25
_LOSS_TIMEOUT_SECONDS = 300


@dataclass(frozen=True)
class Phase:
    """Its `actions` run at the same time."""

    actions: tuple[str, ...]
    seconds: int

    @property
    def name(self) -> str:
        return "+".join(self.actions)

    @property
    def is_move(self) -> bool:
        return self.actions[0] in _MOVE_NAMES


@dataclass(frozen=True)
class Task:
    """A sync, a migration, or a generator's preload. Times are Unix seconds."""

    type: str
    name: str
    target: str
    start_time: float
    end_time: float
    byte_count: int
    source: str = ""
    id: str = ""
    has_ended: bool = True


@dataclass(frozen=True)
class MoveResult:
    problem: str
    byte_count: int
    seconds: float
    # In bytes per second, without the other moves of the phase. None if it has no replacement.
    replacement_rate: float | None
    tasks: list[Task]


def parse_phase(text: str) -> Phase:
    match = re.fullmatch(r"([a-z+]+)(?:=([1-9]\d*))?", text)
    actions = tuple(match[1].split("+")) if match else ()
    if match and (set(actions) <= set(_WAIT_SECONDS) or set(actions) <= set(_MOVE_NAMES)):
        return Phase(actions, int(match[2] or _DEFAULT_SECONDS[actions[0]]))
    names = ", ".join(_DEFAULT_SECONDS)
    raise argparse.ArgumentTypeError(f"{text!r} is not NAME[=SECONDS], with a NAME of {names}")


def _list_slots(shard: JsonObject) -> list[int]:
    return [slot for first, last in shard["slots"] for slot in range(first, last + 1)]


def _plan_replacement(status: JsonObject) -> tuple[object, ...]:
    """The node with the most primaries in a spare's zone moves there, and becomes the spare."""
    copies = [copy for shard in status["shards"] for copy in shard["copies"]]
    used_names = {copy["node"] for copy in copies}
    primaries = [copy["node"] for copy in copies if copy["role"] == "primary"]
    spares = (node for node in status["nodes"] if node["up"] and node["name"] not in used_names)
    spare = next(spares, None)
    if not spare:
        raise RuntimeError("the phase 'replace' requires a node without copies")
    names = {node["name"] for node in status["nodes"] if node["zone"] == spare["zone"]}
    return "replace-node", max(sorted(names & used_names), key=primaries.count), spare["name"]


def _plan_migration(shards: Sequence[JsonObject], slot_count: int) -> tuple[object, ...]:
    """The larger of two shards is the source, so that the next migration reverses this one."""
    target, source = sorted(shards, key=lambda shard: len(_list_slots(shard)))
    first_slot = _list_slots(source)[-slot_count:][0]
    ranges = (
        f"{max(first, first_slot)}-{end}" for first, end in source["slots"] if end >= first_slot
    )
    return "migrate", "--slots", ",".join(ranges), "--to-shard", target["id"]


def _find_lost_node(fleet: Fleet) -> str | None:
    with suppress(CommandError):
        status = fleet.cluster.get_status()
        used_names = {node for shard in status["shards"] for node in shard["placement"]}
        down_names = {node["name"] for node in status["nodes"] if not node["up"]}
        return min(used_names & down_names, default=None)
    return None


def _describe_operation(operation: JsonObject, status: JsonObject) -> Task:
    shard_id = operation["shard"]
    shards = (shard for shard in status["shards"] if shard["id"] == shard_id)
    nodes = (node for shard in shards for node in list_copy_nodes(shard))
    return Task(
        operation["type"],
        f"of shard {shard_id}" if operation["type"] == "sync" else f"to shard {shard_id}",
        operation["target_node"] or next(nodes, ""),
        operation["created_at"] / 1000,
        (operation["finished_at"] or status["time"]) / 1000,
        operation["bytes_done"],
        operation["source_node"],
        operation["id"],
        operation["state"] == "succeeded",
    )


def _plan_commands(fleet: Fleet, action: str, status: JsonObject) -> list[tuple[object, ...]]:
    if action == "loss":
        description = "a node with copies is down"
        node = wait_until(lambda: _find_lost_node(fleet), description, _LOSS_TIMEOUT_SECONDS, 0.5)
        return [("drain-node", node)]
    if action == "replace":
        return [_plan_replacement(status)]
    if action == "rebalance":
        return [("rebalance",)]
    if action == "grow":
        return [("resize", "--shards", len(fleet.server_hosts) * COPIES_PER_NODE // ZONE_COUNT)]
    if action == "shrink":
        spares = (f"n{index}" for index in range(fleet.node_count, len(fleet.server_hosts)))
        return [("resize", "--shards", fleet.shard_count, "--drain", ",".join(spares))]
    if action in ("backup", "archive"):
        command = ("backup",) if action == "backup" else ("archive", "start")
        return [(*command, "--url", f"{fleet.store_url}/{action}")]
    slot_count = round(_MIGRATED_FRACTION * SLOT_COUNT / fleet.shard_count)
    pairs = (status["shards"][group.start : group.start + 2] for group in fleet.list_shard_groups())
    return [_plan_migration(pair, slot_count) for pair in pairs]


def count_replacement_bytes(operations: Sequence[JsonObject], target_node: str) -> int:
    return sum(
        operation["bytes_done"]
        for operation in operations
        if operation["type"] == "sync" and operation["target_node"] == target_node
    )


def run_moves(fleet: Fleet, phase: Phase) -> MoveResult:
    """A move that exceeds its timeout goes on in the cluster."""
    status = fleet.cluster.get_status()
    earlier_ids = {operation["id"] for operation in status["operations"]}
    commands = [item for action in phase.actions for item in _plan_commands(fleet, action, status)]
    end_times: dict[tuple[object, ...], float] = {}

    def run_command(arguments: tuple[object, ...]) -> str:
        flags = ("--seed", fleet.cluster.seeds, *(() if arguments[0] == "backup" else ("--wait",)))
        try:
            result = fleet.build.run_pinkv(*arguments, *flags, check=False, timeout=phase.seconds)
        except subprocess.TimeoutExpired:
            return f"{arguments[0]} did not end in {phase.seconds} s"
        finally:
            end_times[arguments] = time.monotonic()
        return f"{arguments[0]} failed: {result.stderr.strip()}" if result.returncode else ""

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(commands)) as executor:
        problem = max(executor.map(run_command, commands))
    seconds = time.monotonic() - start_time
    status = fleet.cluster.get_status()
    operations = [
        operation
        for operation in status["operations"]
        if operation["id"] not in earlier_ids and operation["type"] in ("sync", "migration")
    ]
    replacement_rate = None
    for arguments, end_time in end_times.items():
        if arguments[0] == "replace-node":
            replaced_bytes = count_replacement_bytes(operations, target_node=str(arguments[2]))
            replacement_rate = replaced_bytes / (end_time - start_time)
    byte_count = sum(operation["bytes_done"] for operation in operations)
    tasks = [_describe_operation(operation, status) for operation in operations]
    return MoveResult(problem, byte_count, seconds, replacement_rate, tasks)
