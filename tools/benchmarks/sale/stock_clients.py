"""Overloads one shard's disks with stock clients in their default settings.

It needs `npm ci` in tests/cluster/outage_clients, and redis-py on the interpreter's path.
"""

import json
import re
import secrets
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import zip_longest

from benchmarks.results import Figure, Gate, Results, print_lines
from benchmarks.sale.limits import NodeLimits, limit_node
from benchmarks.sale.options import SaleOptions
from benchmarks.sale.surge import MIN_GOODPUT_FRACTION
from harness import REPOSITORY_ROOT, Connection, LocalCluster
from harness.stock_client import CLIENT_NAMES

_DIRECTORY = REPOSITORY_ROOT / "tests/cluster/outage_clients"
_KEY_COUNT = 200_000
_VALUE_BYTES = 2000
_PIPELINE_LENGTH = 500
_LIMITS = NodeLimits(read_iops=300)
_PROCESS_COUNT = 6
_NORMAL_FACTOR = 0.4
_NORMAL_SECONDS = 5
_RECOVERY_SECONDS = 2
_CAPACITY_SECONDS = 8
_CAPACITY_CONNECTION_COUNT = 100


def _write_values(connection: Connection) -> None:
    for first in range(0, _KEY_COUNT, _PIPELINE_LENGTH):
        keys = (f"key:{index}" for index in range(first, first + _PIPELINE_LENGTH))
        commands = [("SET", key, f"{key}={secrets.token_hex(_VALUE_BYTES // 2)}") for key in keys]
        if set(connection.execute_pipeline(commands)) != {"OK"}:
            raise RuntimeError(f"a SET from key:{first} on has failed")


def _measure_capacity(address: str) -> float:
    """Returns the requests per second of a closed loop, of which nine in ten are reads."""
    end_time = time.monotonic() + _CAPACITY_SECONDS

    def count_reads(_: int) -> int:
        count = 0
        with Connection(address) as connection:
            while time.monotonic() < end_time:
                key = f"key:{secrets.randbelow(_KEY_COUNT)}"
                [reply] = connection.execute_pipeline([("GET", key)])
                count += isinstance(reply, bytes) and time.monotonic() < end_time
        return count

    with ThreadPoolExecutor(_CAPACITY_CONNECTION_COUNT) as pool:
        read_count = sum(pool.map(count_reads, range(_CAPACITY_CONNECTION_COUNT)))
    return read_count / 0.9 / _CAPACITY_SECONDS


def _run_clients(name: str, seeds: str, phases: Sequence[tuple[float, int]]) -> list[Counter[str]]:
    """`phases` has rates and durations. Returns the outcomes of each second."""
    is_python = name == "redis-py"
    program = (sys.executable, "surge.py") if is_python else ("node", "surge.mjs")
    arguments = (f"{rate / _PROCESS_COUNT}:{seconds}" for rate, seconds in phases)
    command = [*program, name, seeds, str(_KEY_COUNT), name, *arguments]

    def run_process(_: int) -> list[Counter[str]]:
        result = subprocess.run(command, cwd=_DIRECTORY, stdout=subprocess.PIPE, check=True)
        return list(map(Counter, json.loads(result.stdout)))

    with ThreadPoolExecutor(_PROCESS_COUNT) as pool:
        outputs = list(pool.map(run_process, range(_PROCESS_COUNT)))
    return [sum(parts, Counter[str]()) for parts in zip_longest(*outputs, fillvalue=Counter[str]())]


def _count_refusals(connection: Connection) -> int:
    [count] = re.findall(r"overload_refusals:(\d+)", str(connection.execute_command("INFO")))
    return int(count)


def _measure_client(cluster: LocalCluster, name: str, options: SaleOptions) -> Results:
    connection = cluster.connect_to_primary(name)
    capacity = _measure_capacity(cluster.get_primary(0)["address"])
    normal_phase = (_NORMAL_FACTOR * capacity, _NORMAL_SECONDS)
    phases = (normal_phase, (max(options.factors) * capacity, options.seconds), normal_phase)
    initial_refusal_count = _count_refusals(connection)
    seconds = _run_clients(name, ",".join(cluster.get_seeds()), phases)
    refusal_count = _count_refusals(connection) - initial_refusal_count
    total = sum(seconds, Counter[str]())
    surge_end = _NORMAL_SECONDS + options.seconds
    answer_count = sum(second["answers"] for second in seconds[_NORMAL_SECONDS:surge_end])
    fraction = answer_count / options.seconds / capacity
    later = sum(seconds[surge_end + _RECOVERY_SECONDS :], Counter[str]())
    failure_count = later["refusals"] + later["other_errors"] + later["late_answers"]
    extra_count = int(str(connection.execute_command("INCRBY", name, 0))) - total["increments"]
    gates = [
        Gate(
            f"{name}: goodput is {MIN_GOODPUT_FRACTION:.0%} of the capacity",
            fraction >= MIN_GOODPUT_FRACTION,
            f"{fraction:.0%} of {capacity:.0f} requests/s; {dict(total)}",
        ),
        Gate(
            f"{name}: no request fails {_RECOVERY_SECONDS} s after the surge",
            failure_count == 0,
            f"{failure_count} failures",
        ),
        Gate(
            f"{name}: every answer is right, and no refused increment has executed",
            total["wrong_answers"] == 0 and 0 <= extra_count <= total["unknown_increments"],
            f"{extra_count} more than acknowledged, {total['unknown_increments']} unknown",
        ),
    ]
    print_lines(gates)
    figures = [
        Figure(f"{name}_goodput", 100 * fraction, "%"),
        Figure(f"{name}_attempts_per_failure", refusal_count / max(total["refusals"], 1), "x"),
    ]
    return Results(gates, figures)


def run_scenario(options: SaleOptions) -> Results:
    results = Results()
    flags = ["--memory=128MiB"]
    cluster = LocalCluster(options.build, 3, 1, flags, parent_directory=options.data_dir)
    with ExitStack() as cleanup, cluster:
        _write_values(cluster.connect_to_primary("key"))
        cluster.run_admin_command("verify")  # Its checkpoint moves the values out of the log.
        for node in cluster.node_names:
            limit_node(cleanup, cluster, node, _LIMITS)
        for name in CLIENT_NAMES:
            client_results = _measure_client(cluster, name, options)
            results.gates += client_results.gates
            results.figures += client_results.figures
        cluster.check_for_crashes()
    return results
