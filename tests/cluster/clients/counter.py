"""Like counter.js, with redis-py's RedisCluster and its default settings."""

import select
import sys

import redis

seed, key = sys.argv[1:]
host, port = seed.split(":")
client = redis.RedisCluster(host, int(port))
count = 0
while not select.select([sys.stdin], [], [], 0)[0]:
    count += 1
    assert client.incr(key) == count
    if count == 1:
        print("started", flush=True)
print(count)
