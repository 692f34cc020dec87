"""The common flags, and the cluster and load settings that follow from them."""

import argparse
import re
from collections.abc import Sequence
from pathlib import Path

from harness import Build, LocalCluster

MIB = 1 << 20
DATA_TO_MEMORY_RATIO = 4
# Below about 1.2 GB per node, the indexes and the process need more memory than that ratio gives.
_DATA_TO_INDEX_RATIO = 6
_FIXED_MEMORY_BYTES = 96 * MIB
MIN_CHECKPOINTS_PER_SYNC = 10
# The interval starts when a checkpoint is published, so it has to leave time for the flush.
_CHECKPOINT_INTERVALS_PER_SYNC = 2.5 * MIN_CHECKPOINTS_PER_SYNC
_SEGMENTS_PER_SHARD = 128
_SIZE_UNITS = {"KB": 10**3, "MB": 10**6, "GB": 10**9, "KiB": 1 << 10, "MiB": MIB, "GiB": 1 << 30}

# The benchmarks' etcd has no TLS. A variable, unlike --insecure, is ignored by older releases.
INSECURE_PREFIX = ("env", "PINKV_INSECURE=true")


class Options(argparse.Namespace):
    shard_size: int
    members: int
    transfer_rate: int
    rate: int
    workload: str
    build_dir: Path
    generator_dir: Path | None
    data_dir: Path | None
    json: Path | None

    @property
    def build(self) -> Build:
        return Build(self.build_dir, self.generator_dir)


def parse_size(text: str) -> int:
    if match := re.fullmatch(rf"([1-9]\d*)({'|'.join(_SIZE_UNITS)})", text):
        return int(match[1]) * _SIZE_UNITS[match[2]]
    raise argparse.ArgumentTypeError(f"{text!r} is not a size such as 256MB or 2GiB")


def parse_count(text: str) -> int:
    if re.fullmatch(r"[1-9]\d*", text):
        return int(text)
    raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")


def merge_flags(*flags: str) -> list[str]:
    """Keeps the last --NAME=VALUE of each NAME."""
    return list({flag.partition("=")[0]: flag for flag in flags}.values())


def parse_settings(flags: Sequence[str]) -> dict[str, str]:
    """Parses flags of the form --NAME=VALUE. The last one of a name counts."""
    assignments = (flag.removeprefix("--").partition("=") for flag in flags)
    return {name: value for name, _, value in assignments}


def create_parser(description: str) -> argparse.ArgumentParser:
    """Returns a parser of all Options except `rate`."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_flag = parser.add_argument
    add_flag("--shard-size", type=parse_size, default="2GB", help="bytes of values per shard")
    add_flag("--members", type=parse_count, default=10_000_000, help="leaderboard members")
    add_flag("--transfer-rate", type=parse_size, default="150MB", help="bytes/s of a move")
    add_flag("--workload", default="mixed", help="the --workload of pinkv-bench")
    add_flag("--generator-dir", type=Path, help="location of pinkv-bench, if not --build-dir")
    add_path_flags(parser)
    return parser


def add_path_flags(parser: argparse.ArgumentParser) -> None:
    add_flag = parser.add_argument
    add_flag("--build-dir", type=Path, default=Build().directory, help="location of pinkv")
    add_flag("--data-dir", type=Path, help="parent of the temporary data, instead of TMPDIR")
    add_flag("--json", type=Path, help="write the gates, the figures and the load reports here")


def compute_memory_limit(options: Options, shard_count: int) -> int:
    """Returns the --memory of a node that has a copy of every shard."""
    data_bytes = shard_count * options.shard_size
    min_bytes = _FIXED_MEMORY_BYTES + data_bytes // _DATA_TO_INDEX_RATIO
    return max(data_bytes // DATA_TO_MEMORY_RATIO, min_bytes)


def create_cluster(
    options: Options, shard_count: int, transfer_rate: int, extra_flags: Sequence[str] = ()
) -> LocalCluster:
    """Returns three nodes whose settings keep the same ratios at every `shard_size`."""
    sync_seconds = shard_count * options.shard_size / transfer_rate
    checkpoint_interval_ms = round(1000 * sync_seconds / _CHECKPOINT_INTERVALS_PER_SYNC)
    node_flags = (
        f"--threads={shard_count}",
        f"--memory={compute_memory_limit(options, shard_count)}",
        f"--min-transfer-rate={transfer_rate}",
        f"--max-transfer-rate={transfer_rate}",
        f"--checkpoint-interval={checkpoint_interval_ms}ms",
        f"--segment-size={max(1, round(options.shard_size / _SEGMENTS_PER_SHARD / MIB))}MiB",
    )
    return LocalCluster(
        options.build,
        shard_count=shard_count,
        node_flags=merge_flags(*node_flags, *extra_flags),
        spare_node_count=4,
        parent_directory=options.data_dir,
    )


def list_load_flags(options: Options, shard_count: int, workload: str | None = None) -> list[str]:
    """Returns flags for a pinkv-bench that runs until it is stopped."""
    return [
        f"--data-size={shard_count * options.shard_size}",
        f"--members={options.members}",
        f"--workload={workload or options.workload}",
        "--duration=24h",
    ]
