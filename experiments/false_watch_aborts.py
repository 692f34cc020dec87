"""Counts the plain MULTI blocks that abandoned watches abort after one planned move.

Needs redis-py 7, and tools/ on PYTHONPATH. Arguments: failover or migration; then separate,
uniform or zipf. See journal/bug-291-block-is-repeated-without-its-watch.md.
"""

import itertools
import random
import sys
import threading
import time
from collections import Counter

import redis

from harness import Build, LocalCluster

KEY_COUNT = 100_000
THREADS_PER_KIND = 8
ZIPF_WEIGHTS = list(itertools.accumulate(rank**-0.99 for rank in range(1, KEY_COUNT + 1)))


def draw_key(distribution: str, is_watched: bool) -> str:
    weights = None if distribution == "uniform" else ZIPF_WEIGHTS
    (index,) = random.choices(range(KEY_COUNT), cum_weights=weights)
    return f"{'watched' if is_watched and distribution == 'separate' else 'cart'}:{index}"


def run_block(client: redis.RedisCluster, key: str, is_watched: bool) -> str:
    try:
        with client.pipeline(transaction=True) as pipeline:
            if is_watched:
                pipeline.watch(key)
                pipeline.get(key)
                time.sleep(0.005)
                pipeline.multi()
            pipeline.set(key, "value").execute()
    except redis.RedisError as error:
        return type(error).__name__
    return "ok"


def main() -> None:
    move, distribution = sys.argv[1:]
    counts: Counter[str] = Counter()
    is_stopping = threading.Event()
    with LocalCluster(Build(), 3, 2, ["--threads", "1"], 0) as cluster:
        client = redis.RedisCluster("127.0.0.1", cluster.ports[0])

        def run_shopper(is_watched: bool) -> None:
            while not is_stopping.wait(0.005):
                result = run_block(client, draw_key(distribution, is_watched), is_watched)
                counts[f"{'watched' if is_watched else 'plain'} {result}"] += 1

        threads = [
            threading.Thread(target=run_shopper, args=(is_watched,))
            for is_watched in (False, True) * THREADS_PER_KIND
        ]
        for thread in threads:
            thread.start()
        time.sleep(5)
        print(move, distribution, "before:", dict(counts))
        counts.clear()
        if move == "failover":
            for shard in (0, 1):
                cluster.run_admin_command("failover", "--shard", shard, "--wait")
        else:
            cluster.migrate_slots("0-8191", 1)
            # redis-py would otherwise sleep once for each redirected slot.
            client.nodes_manager.initialize()
        time.sleep(65)
        is_stopping.set()
        for thread in threads:
            thread.join()
        print(move, distribution, "after:", dict(counts))


if __name__ == "__main__":
    main()
