"""Measures the latency of unions, intersections and differences on inputs of several shapes."""

import random
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from statistics import median

from benchmarks.systems import Environment, start_system
from harness import Connection
from harness.resp import Argument


@dataclass(frozen=True)
class Shape:
    """Each input is a random sample of `name_count` names."""

    label: str
    member_counts: Sequence[int]
    name_count: int
    commands: Sequence[str]


SHAPES = (
    Shape("60 x 5,000, equal", [5000] * 60, 5000, ("ZUNIONSTORE", "ZINTERSTORE", "ZINTERCARD")),
    Shape("60 x 5,000 of 20,000", [5000] * 60, 20_000, ("ZUNIONSTORE", "ZUNION", "ZDIFFSTORE")),
    Shape("20 x 3,000, disjoint", [3000] * 20, 10**9, ("ZUNIONSTORE", "ZDIFF")),
    Shape("1,000 x 100 of 3,000", [100] * 1000, 3000, ("SUNIONSTORE", "SUNION")),
    Shape("20,000 and 300 x 100", [20_000] + [100] * 300, 20_000, ("SDIFFSTORE", "SDIFF")),
    Shape("2 x 50,000 of 99,000", [50_000] * 2, 99_000, ("SINTERCARD", "SINTERSTORE")),
    Shape("3 x 16 of 24", [16] * 3, 24, ("SUNION", "SINTER")),
)


def _fill_inputs(connection: Connection, keys: Sequence[str], shape: Shape) -> None:
    generator = random.Random(0)
    is_sorted = shape.commands[0].startswith("Z")
    for key, member_count in zip(keys, shape.member_counts, strict=True):
        arguments: list[Argument] = []
        for number in generator.sample(range(shape.name_count), member_count):
            if is_sorted:
                arguments.append(f"{generator.random():.6f}")
            arguments.append(f"member:{number}")
        connection.execute_command("ZADD" if is_sorted else "SADD", key, *arguments)


def _build_request(command: str, keys: Sequence[str]) -> list[Argument]:
    destination = ["{k}result"] if command.endswith("STORE") else []
    key_count = [len(keys)] if command.startswith("Z") or command.endswith("CARD") else []
    return [command, *destination, *key_count, *keys]


def _time_request(connection: Connection, request: Sequence[Argument]) -> tuple[float, int]:
    """Returns the milliseconds, including the client's parsing, and the size of the result."""
    start_seconds = time.perf_counter()
    reply = connection.execute_command(*request)
    milliseconds = 1000 * (time.perf_counter() - start_seconds)
    return milliseconds, reply if isinstance(reply, int) else len(reply)


def time_set_algebra(
    environment: Environment, specifications: Sequence[str], repeat_count: int
) -> Iterator[str]:
    with ExitStack() as resources:
        connections = []
        for specification in specifications:
            system = resources.enter_context(
                start_system(environment, specification, ["--memory=512MiB"])
            )
            connections.append(resources.enter_context(Connection(system.primary_address)))
        yield f"median (maximum) ms per command for {', '.join(specifications)}"
        for shape_index, shape in enumerate(SHAPES):
            keys = [f"{{k}}{shape_index}:{index}" for index in range(len(shape.member_counts))]
            for connection in connections:
                _fill_inputs(connection, keys, shape)
            for command in shape.commands:
                request = _build_request(command, keys)
                runs = [
                    [_time_request(connection, request) for connection in connections]
                    for _ in range(repeat_count)
                ]
                result_sizes = {size for run in runs for _, size in run}
                if len(result_sizes) > 1:
                    raise RuntimeError(f"{command} of {shape.label} has the sizes {result_sizes}")
                columns = ([elapsed for elapsed, _ in item] for item in zip(*runs, strict=True))
                cells = "; ".join(f"{median(item):.2f} ({max(item):.2f})" for item in columns)
                yield f"{command} {shape.label} -> {result_sizes.pop()}: {cells}"
