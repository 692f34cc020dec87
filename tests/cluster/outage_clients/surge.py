"""The same as surge.mjs for redis-py, with a thread for each request in flight."""

import json
import random
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.cluster import ClusterNode

THREAD_COUNT = 600
TIMEOUT_SECONDS = 1


def send_request(client: redis.RedisCluster, key_count: int, counter: str) -> list[str]:
    """Returns the outcomes to count."""
    key = f"key:{random.randrange(key_count)}"
    is_increment = random.random() < 0.1
    try:
        if is_increment:
            client.incr(counter)
            return ["answers", "increments"]
        return ["answers" if str(client.get(key)).startswith(f"{key}=") else "wrong_answers"]
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        if "TRYAGAIN" in str(error) or "TTL exhausted" in str(error):
            return ["refusals"]
        return ["other_errors", *["unknown_increments"] * is_increment]


def main() -> None:
    seed_list, key_count, counter, *phases = sys.argv[2:]
    addresses = (seed.split(":") for seed in seed_list.split(","))
    client = redis.RedisCluster(
        startup_nodes=[ClusterNode(host, int(port)) for host, port in addresses],
        decode_responses=True,
        max_connections=THREAD_COUNT,
    )
    seconds: dict[int, Counter[str]] = defaultdict(Counter)
    lock = threading.Lock()
    idle_threads = threading.Semaphore(THREAD_COUNT)
    start_time = scheduled_time = time.monotonic()

    def run_request(request_time: float) -> None:
        outcomes = send_request(client, int(key_count), counter)
        idle_threads.release()
        if outcomes[0] == "answers" and time.monotonic() - request_time > TIMEOUT_SECONDS:
            outcomes[0] = "late_answers"
        with lock:
            seconds[int(time.monotonic() - start_time)].update(outcomes)

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        for phase in phases:
            rate, duration = map(float, phase.split(":"))
            end_time = scheduled_time + duration
            while (scheduled_time := scheduled_time + 1 / rate) < end_time:
                time.sleep(max(0, scheduled_time - time.monotonic()))
                if idle_threads.acquire(blocking=False):
                    pool.submit(run_request, scheduled_time)
    print(json.dumps([seconds[index] for index in range(max(seconds) + 1)]))


if __name__ == "__main__":
    main()
