"""Like counter.js, with one long-lived `redis-cli -c`."""

import select
import subprocess
import sys

seed, key = sys.argv[1:]
host, port = seed.split(":")
command = ["redis-cli", "-c", "-h", host, "-p", port]
count = 0
with subprocess.Popen(
    command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
) as client:
    replies = (line.strip() for line in client.stdout if not line.startswith("-> Redirected"))
    while not select.select([sys.stdin], [], [], 0)[0]:
        count += 1
        print("INCR", key, file=client.stdin, flush=True)
        reply = next(replies)
        assert reply == str(count), f"the reply is {reply!r}, expected {count}"
        if count == 1:
            print("started", flush=True)
print(count)
