"""The loads that run on every system, alternately."""

from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from dataclasses import dataclass
from statistics import median

from benchmarks.command_timing import time_queries_after_removal
from benchmarks.systems import Environment, Sample, System, start_system

UNPIPELINED = "--connections=512 --pipeline=1"
PIPELINED = "--connections=64 --pipeline=16"


@dataclass(frozen=True)
class Dataset:
    """Flags of pinkv-bench. A load's flags follow those of the dataset."""

    flags: str
    loads: Mapping[str, str]
    # The limit of each pinkv node.
    memory: str = "512MiB"


LEADERBOARD_KEY = "leaderboard"
STRING_FLAGS = "--workload=set --value-size=256 --keys=200000"
DATASETS = {
    "strings": Dataset(
        STRING_FLAGS,
        {
            "set": UNPIPELINED,
            "set-pipelined": PIPELINED,
            "set-depth-64": "--connections=64 --pipeline=64",
            "get": f"--workload=get {UNPIPELINED}",
            "get-pipelined": f"--workload=get {PIPELINED}",
            "hot-shard": "--rate=83000",
        },
    ),
    "group-commit": Dataset(
        STRING_FLAGS,
        {
            "1-client": "--connections=1 --pipeline=1",
            "16-clients": "--connections=16 --pipeline=1",
            "open-loop": "--workload=set,get --rate=50000",
        },
    ),
    "carts": Dataset("--workload=cart --keys=50000", {"cart": UNPIPELINED, "cart-pipelined": ""}),
    "sessions": Dataset(
        "--workload=session --keys=50000", {"session": UNPIPELINED, "session-pipelined": ""}
    ),
    "mixed": Dataset(
        "--keys=50000 --members=100000", {"mixed": "", "mixed-open-loop": "--rate=30000"}
    ),
    "uncached": Dataset(
        "--workload=get --value-size=1024 --keys=200000 --zipf=0",
        {"cold-pipeline": "--connections=1"},
        memory="96MiB",
    ),
    "counter": Dataset("--workload=incr", {"hot-key": "--rate=50000"}),
    "leaderboard": Dataset(
        f"--workload=zincrby --members=10000000 --leaderboard-key={LEADERBOARD_KEY}",
        {"zincrby": "", "zrevrank": "--workload=zrevrank", "top100": "--workload=top100"},
        memory="2GiB",
    ),
}


def format_samples(samples: Sequence[Sample]) -> str:
    """Returns the rate of each run, and the medians of the other figures."""
    rates = " ".join(f"{sample.requests_per_second / 1000:.4g}" for sample in samples)
    primary_us = median(1e6 * item.cpu_seconds[0] / item.request_count for item in samples)
    total_us = median(1e6 * sum(item.cpu_seconds) / item.request_count for item in samples)
    latencies = "/".join(
        f"{median(sample.get_latency_ms(percentile) for sample in samples):.3g}"
        for percentile in ("p50", "p99", "p999")
    )
    disk_rate = median(item.written_bytes / item.report["total"]["seconds"] for item in samples)
    cpu_times = f"{primary_us:.3g}/{total_us:.3g}"
    return f"{rates} k/s, {cpu_times} us, {latencies} ms, {disk_rate / 1e6:.0f} MB/s"


def compare_systems(
    environment: Environment,
    specifications: Sequence[str],
    dataset: Dataset,
    load_names: Sequence[str],
    repeat_count: int,
) -> Iterator[str]:
    dataset_flags = dataset.flags.split()
    # A peer exits with the thread that started it, so the pool outlives the systems.
    with ThreadPoolExecutor(len(specifications)) as pool, ExitStack() as resources:

        def prepare_system(specification: str) -> System:
            node_flags = [f"--memory={dataset.memory}"]
            system = resources.enter_context(start_system(environment, specification, node_flags))
            system.preload(dataset_flags)
            # Fills the caches: a virtual machine's first access to a page is slow.
            system.measure_load(*dataset_flags, f"--duration={2 * environment.duration_seconds}s")
            return system

        futures = [pool.submit(prepare_system, item) for item in specifications]
        wait(futures)
        systems = [future.result() for future in futures]
        for name in load_names:
            flags = [*dataset_flags, *dataset.loads[name].split()]
            runs = [[item.measure_load(*flags) for item in systems] for _ in range(repeat_count)]
            for system, *samples in zip(systems, *runs, strict=True):
                yield f"{name} {system.label}: {format_samples(samples)}"
        if "top100" in load_names:
            for system in systems:
                times = time_queries_after_removal(system, LEADERBOARD_KEY)
                yield f"after-removal {system.label}: {times}"
