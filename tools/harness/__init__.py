"""Drives local pinkv clusters through the public commands, for tests and benchmarks."""

from harness.build import REPOSITORY_ROOT, Build, CommandError, JsonObject
from harness.cluster import LocalCluster
from harness.load import LoadGenerator
from harness.polling import wait_until
from harness.ports import reserve_ports
from harness.resp import ClusterClient, Connection, ReplyError, compute_slot, encode_request

__all__ = [
    "REPOSITORY_ROOT",
    "Build",
    "ClusterClient",
    "CommandError",
    "Connection",
    "JsonObject",
    "LoadGenerator",
    "LocalCluster",
    "ReplyError",
    "compute_slot",
    "encode_request",
    "reserve_ports",
    "wait_until",
]
