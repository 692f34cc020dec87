"""What all load hosts measured in one trial, and the quantities that follow from it."""

import gzip
import json
import math
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from operator import itemgetter
from pathlib import Path
from typing import Any

from benchmarks.results import compute_quantile
from harness import JsonObject

KINDS = ("writes", "reads")
# A shard with fewer requests of a kind in a generator's interval has no meaningful percentile.
_MIN_INTERVAL_REQUEST_COUNT = 100
# The gates have to hold this long before the cluster counts as recovered.
RECOVERY_SECONDS = 5
_MIN_OUTAGE_SECONDS = 1.5

Span = tuple[float, float]
# The time, the primary's node by shard id, the nodes that have a copy, and `list_copy_nodes` by id.
Placement = tuple[float, list[str], list[str], list[list[str]]]


def list_copy_nodes(shard: JsonObject) -> list[str]:
    """The primary is first."""
    return [
        node
        for _, node in sorted((copy["role"] != "primary", copy["node"]) for copy in shard["copies"])
    ]


def get_span(window: JsonObject) -> Span:
    start_time = window["start_unix_ms"] / 1000
    return start_time, start_time + window["seconds"]


def merge_shard_latencies(windows: Iterable[JsonObject]) -> dict[int, JsonObject]:
    """Merges the generators' histograms of one phase, by shard index."""
    histograms: dict[tuple[int, str], Counter[float]] = defaultdict(Counter)
    rates: dict[tuple[int, str], float] = defaultdict(float)
    for window in windows:
        for index, shard in window["shards"]:
            for kind in KINDS:
                histograms[index, kind].update(dict(shard[kind]["histogram"]))
                rates[index, kind] += shard[kind]["per_second"]
    shards: dict[int, JsonObject] = defaultdict(dict)
    for (index, kind), histogram in sorted(histograms.items()):
        fractions = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999}
        latencies = {name: compute_quantile(histogram, item) for name, item in fractions.items()}
        shards[index][kind] = {"per_second": rates[index, kind], **latencies}
    return shards


@dataclass(frozen=True)
class LatencyLimits:
    p99_ms: float
    p999_ms: float

    def compute_ratio(self, shard: JsonObject) -> float:
        """Returns the largest ratio of a percentile to its limit."""
        return max(
            float(max(shard[kind]["p99_ms"] / self.p99_ms, shard[kind]["p999_ms"] / self.p999_ms))
            for kind in KINDS
        )


@dataclass(frozen=True)
class Measurements:
    """`servers`, `load_hosts` and `placements` are the samples of the hosts' Monitors."""

    reports: Sequence[JsonObject]
    servers: Mapping[str, JsonObject]
    placements: Sequence[Placement]
    # The generators number the shards by their lowest slots, and added shards as they appear.
    shard_ids: Sequence[int]
    load_hosts: Mapping[str, JsonObject] = field(default_factory=dict)
    # Each has a "name", a "span", and its "tasks" with the fields of `Task`.
    phases: Sequence[JsonObject] = ()

    @classmethod
    def load_file(cls, path: Path) -> "Measurements":
        return cls(**json.loads(gzip.decompress(path.read_bytes())))

    def save_file(self, path: Path) -> None:
        path.write_bytes(gzip.compress(json.dumps(vars(self)).encode(), compresslevel=1))

    def compute_echo_p99(self, span: Span, nodes: Iterable[str] = ()) -> float:
        lists = (self._list_samples(node, "echoes", span) for node in nodes or self.servers)
        return compute_quantile(Counter(ms for echoes in lists for _, ms in echoes), 0.99)

    def compute_usage_rates(self, node: str, span: Span) -> dict[str, float]:
        """Returns each counter's increase per second. A restart resets some, which counts as 0."""
        samples = self._list_samples(node, "usage", span)
        rates: dict[str, float] = defaultdict(float)
        for (_, earlier), (_, later) in pairwise(samples):
            for name, value in later.items():
                rates[name] += max(0, value - earlier.get(name, 0)) / (
                    samples[-1][0] - samples[0][0]
                )
        sizes = (usage.get("resident_bytes", 0) for _, usage in samples)
        rates["resident_bytes"] = max(sizes, default=0)
        return rates

    def get_primaries(self, unix_time: float) -> list[str]:
        """Returns the node of each shard index, or "" if the shard does not exist then."""
        primaries = dict(enumerate(self._get_placement(unix_time)[1]))
        return [primaries.get(shard_id, "") for shard_id in self.shard_ids]

    def get_copies(self, unix_time: float) -> list[list[str]]:
        """Returns the nodes of each shard index, with the primary first."""
        copies = dict(enumerate(self._get_placement(unix_time)[3]))
        return [copies.get(shard_id, []) for shard_id in self.shard_ids]

    def list_violations(self, limits: LatencyLimits, span: Span) -> list[Span]:
        """Returns the intervals in which a shard exceeds a limit or acknowledges no write."""
        violations = []
        for report in self.reports:
            write_rates = {
                index: shard["writes"]["per_second"] for index, shard in report["total"]["shards"]
            }
            for interval in report["intervals"]:
                start_time, end_time = get_span(interval)
                if not span[0] < (start_time + end_time) / 2 <= span[1]:
                    continue
                shards = dict(interval["shards"])
                if any(
                    index not in shards
                    or not shards[index]["writes"]["count"]
                    or limits.compute_ratio(shards[index]) > 1
                    for index, rate in write_rates.items()
                    if rate * interval["seconds"] >= _MIN_INTERVAL_REQUEST_COUNT
                ):
                    violations.append((start_time, end_time))
        return sorted(violations)

    def find_outage(self, span: Span) -> tuple[str, Span] | None:
        """Returns the server that is silent longest, with its last echo and its next one.

        A server that was lost before the trial does not count.
        """
        outages = []
        for node in self.servers:
            if not self.servers[node]["echoes"]:
                continue
            times = [at for at, _ in self._list_samples(node, "echoes", span)]
            outages += [
                ((earlier, later), node)
                for earlier, later in pairwise([span[0], *times, span[1]])
                if later - earlier >= _MIN_OUTAGE_SECONDS
            ]
        if not outages:
            return None
        outage, node = max(outages, key=lambda item: item[0][1] - item[0][0])
        return node, outage

    def find_even_primaries_time(self, start_time: float) -> float:
        """Returns the time from which the nodes' numbers of primaries differ by at most 1."""
        even_time = math.inf
        for at, primaries, nodes, _ in self.placements:
            counts = [primaries.count(node) for node in nodes]
            even_time = min(even_time, at) if max(counts) - min(counts) <= 1 else math.inf
        return max(start_time, even_time)

    def _get_placement(self, unix_time: float) -> Placement:
        samples = [sample for sample in self.placements if sample[0] <= unix_time]
        return (samples or self.placements)[-1]

    def _list_samples(self, node: str, kind: str, span: Span) -> list[tuple[float, Any]]:
        machine = self.servers[node] if node in self.servers else self.load_hosts.get(node, {})
        samples: list[tuple[float, Any]] = machine.get(kind, [])
        start, end = (bisect(samples, bound, key=itemgetter(0)) for bound in span)
        return samples[start:end]


def find_recovery_time(violations: Sequence[Span], span: Span) -> float:
    """Returns the start of the first RECOVERY_SECONDS of `span` without a violation."""
    recovery_time = span[0]
    for start_time, end_time in (*violations, (span[1], math.inf)):
        if start_time - recovery_time >= RECOVERY_SECONDS:
            break
        recovery_time = max(recovery_time, end_time)
    return recovery_time
