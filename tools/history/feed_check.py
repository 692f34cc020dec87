"""Checks the output of `pinkv changes` against a history: no change is missing or out of order."""

import itertools
import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from history.operation import ACKNOWLEDGED, REFUSED, Operation, Violation, load_operations

_VERSIONED_KINDS = ("leaderboard", "transaction", "structure")


def check_feed(directory: Path, lines: Iterable[str]) -> Iterator[Violation]:
    """The feed may start within the history, as after a gap, but must reach its end."""
    values: dict[str, dict[str, str]] = defaultdict(dict)  # By key, and by the change's id.
    for change in map(json.loads, lines):
        if change["operation"] == "set" and isinstance(change["result"], str):
            values[change["key"]][change["id"]] = change["result"].partition(" ")[0]
    for path in sorted(directory.iterdir()):
        kind = path.name.partition("-")[0]
        if kind != "register" and kind not in _VERSIONED_KINDS:
            continue
        final_read = next(
            item for item in load_operations(path, "final") if item.outcome == ACKNOWLEDGED
        )
        if kind == "register":
            names = list(values[final_read.key].values())
            yield from _check_register(load_operations(path), final_read, names)
            continue
        versions = list(map(int, values[f"{final_read.key}:version"].values()))
        final_version = int(final_read.result[0])
        if not versions or versions != list(range(versions[0], final_version + 1)):
            description = f"{path.name} has the versions {versions}, and ends at {final_version}"
            yield Violation("feed-content", description)


def _check_register(
    operations: Iterable[Operation], final_read: Operation, names: list[str]
) -> Iterator[Violation]:
    writes = {item.argument: item for item in operations if item.kind == "write"}
    if names[-1:] != [final_read.result]:
        yield Violation("feed-content", f"the feed ends with {names[-1:]}, but not {final_read}")
    for previous_name, name in itertools.pairwise(names):
        write = writes[name]
        if write.outcome == REFUSED or (
            write.outcome == ACKNOWLEDGED and write.result != previous_name
        ):
            yield Violation("feed-content", f"in the feed, {write} follows {previous_name}")
