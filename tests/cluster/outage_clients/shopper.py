"""The same as shopper.mjs for redis-py, with one thread and one request at a time for each key."""

import sys
import threading
import time

import redis
from redis.cluster import ClusterNode

INTERVAL_SECONDS = 0.02
# docs/clients.md lists these.
TUNED_SETTINGS = {"socket_timeout": 0.3, "socket_connect_timeout": 0.3}


def write_repeatedly(client: redis.RedisCluster, key: str) -> None:
    while True:
        try:
            client.set(key, "value")
            line = f"ok {key}\n"
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            line = f"error {key} {type(error).__name__}\n"
        print(line, end="", flush=True)
        time.sleep(INTERVAL_SECONDS)


def main() -> None:
    settings_name, seed_list, *keys = sys.argv[2:]
    addresses = (seed.split(":") for seed in seed_list.split(","))
    client = redis.RedisCluster(
        startup_nodes=[ClusterNode(host, int(port)) for host, port in addresses],
        **(TUNED_SETTINGS if settings_name == "tuned" else {}),
    )
    for key in keys:
        threading.Thread(target=write_repeatedly, args=(client, key), daemon=True).start()
    sys.stdin.read()


if __name__ == "__main__":
    main()
