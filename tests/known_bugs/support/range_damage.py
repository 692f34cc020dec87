"""Writes range files, and damages the new ones of a copy."""

import random
import time
from contextlib import suppress

from harness.resp import ReplyError
from multi_host_cluster import flip_bits

DAMAGED_FILE_COUNT = 12
DAMAGE_INTERVAL_SECONDS = 0.15


def write_fields(cluster, size_mib):
    with cluster.connect_to_primary(0) as connection:
        for _ in range(size_mib * 5):
            pairs = [(random.random(), random.randbytes(1000)) for _ in range(200)]
            fields = [part for pair in pairs for part in pair]
            while isinstance(connection.execute_pipeline([("HSET", "h", *fields)])[0], ReplyError):
                time.sleep(0.1)


def damage_new_files(directory, known_paths):
    """Flips one bit in each of DAMAGED_FILE_COUNT complete range files outside `known_paths`."""
    damaged_count, deadline = 0, time.monotonic() + 15
    while damaged_count < DAMAGED_FILE_COUNT and time.monotonic() < deadline:
        time.sleep(DAMAGE_INTERVAL_SECONDS)
        with suppress(FileNotFoundError, IndexError, ValueError):
            # The newest file may still be incomplete.
            path = sorted(directory.glob("*.range"), key=lambda item: item.stat().st_mtime)[-2]
            if path not in known_paths:
                flip_bits(path, path.stat().st_size // 2)
                known_paths.add(path)
                damaged_count += 1
    return damaged_count
