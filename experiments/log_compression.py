"""Compresses real log segments with lz4 and zstd, to bound the gain of compression.

Run it with PYTHONPATH=tools. See journal/compression.md.
"""

import json
import random
import subprocess

from harness import Build, Connection, LocalCluster

KEY_COUNT = 20_000
# One record, which is the unit of a cold read, and one commit of a busy shard.
BLOCK_SIZES = (300, 16384)


def generate_session() -> bytes:
    cart = [
        {"sku": f"SKU-{random.randrange(10**6)}", "quantity": random.randint(1, 4)}
        for _ in range(4)
    ]
    session = {
        "user_id": random.randrange(10**9),
        "token": random.randbytes(16).hex(),
        "locale": "en-US",
        "cart": cart,
    }
    return json.dumps(session).encode()


def measure_compression(label: str, values: list[bytes]) -> None:
    with LocalCluster(Build(), shard_count=1, node_flags=["--threads=1"]) as cluster:
        with Connection(cluster.get_primary(0)["address"]) as connection:
            connection.execute_pipeline(
                ("SET", f"session:{random.getrandbits(64):x}", value) for value in values
            )
        # The oldest segments have been filled.
        segment = sorted((cluster.directory / "n1").rglob("*.log"))[1]
        for program in ("lz4", "zstd"):
            for block_size in BLOCK_SIZES:
                command = [program, "-q", "-b1", "-i0", f"-B{block_size}", str(segment)]
                output = subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)
                # The ratio, the compression speed and the decompression speed.
                print(label, program, block_size, *output.splitlines()[-1].split()[2:7])


if __name__ == "__main__":
    measure_compression("random", [random.randbytes(256) for _ in range(KEY_COUNT)])
    measure_compression("json", [generate_session() for _ in range(KEY_COUNT)])
