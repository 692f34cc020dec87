"""The same as watcher.mjs for redis-py 7."""

import sys

import redis


def main() -> None:
    seed_list, key = sys.argv[2:]
    host, port = seed_list.split(",")[0].split(":")
    client = redis.RedisCluster(host, int(port))
    pipeline = client.pipeline(transaction=True)

    def execute_block() -> None:
        pipeline.multi()
        pipeline.set(key, "outdated")
        pipeline.execute()

    steps = {
        "watch": lambda: pipeline.watch(key),
        "get": lambda: pipeline.get(key),
        "write-other": lambda: client.set(f"{{{key}}}other", "value"),
        "exec": execute_block,
    }
    for line in sys.stdin:
        try:
            steps[line.strip()]()
            result = "ok"
        except redis.WatchError:
            result = "aborted"
        except redis.RedisError as error:
            result = f"error {type(error).__name__} {error}"
        print(result, flush=True)


if __name__ == "__main__":
    main()
