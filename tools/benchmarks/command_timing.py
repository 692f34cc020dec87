"""Measures the primary's CPU time for commands of each family, on small and on large values."""

import random
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from statistics import median

from benchmarks.systems import Environment, System, start_system
from harness import Connection, encode_request
from harness.resp import Argument

# (members of a collection, bytes of a string)
SIZES = ((16, 64), (100_000, 65_536))
# $member, $id and $rank are random existing ones, and $value is a string. The time of
# requests that are separated by semicolons is their sum; they keep the size of a list constant.
COMMANDS = (
    "SET {k}string $value",
    "GET {k}string",
    "MGET {k}string {k}counter",
    "GETRANGE {k}string 8 15",
    "SETRANGE {k}string 8 patch",
    "STRLEN {k}string",
    # Reads the string after SETRANGE has converted a large one to pages.
    "GETEX {k}string",
    "APPEND {k}string x",
    "INCR {k}counter",
    "EXISTS {k}hash",
    "EXPIRE {k}hash 100000",
    "HSET {k}hash $member $rank",
    "HGET {k}hash $member",
    "HINCRBY {k}hash $member 1",
    "HSCAN {k}hash 0 COUNT 100",
    "HGETALL {k}hash",
    "HSETEX {k}expiring EX 100000 FIELDS 1 $member $rank",
    "HEXPIRE {k}expiring 100000 FIELDS 1 $member",
    "HGETEX {k}expiring EX 100000 FIELDS 1 $member",
    "HTTL {k}expiring FIELDS 1 $member",
    "HMGET {k}expiring $member",
    "HINCRBYFLOAT {k}expiring $member 1",
    "HPERSIST {k}expiring FIELDS 1 member:8; HEXPIRE {k}expiring 100000 FIELDS 1 member:8",
    "PUBLISH channel $value",
    "LLEN {k}list",
    "LINDEX {k}list $rank",
    "LRANGE {k}list 5 14",
    "LRANGE {k}list -10 -1",
    "LRANGE {k}list 0 -1",
    "LPOS {k}list $member",
    "LINSERT {k}list BEFORE member:8 new; LREM {k}list 1 new",
    "LSET {k}list $rank $member",
    "LMOVE {k}list {k}list LEFT RIGHT",
    "RPUSH {k}list $member; LPOP {k}list",
    "LPUSH {k}list $member; LPOP {k}list",
    "LPUSH {k}list $member; BRPOP {k}list 0",
    "LPUSH {k}list $member; LTRIM {k}list 0 -2",
    "SADD {k}set $member",
    "SISMEMBER {k}set $member",
    "SRANDMEMBER {k}set",
    "SINTERCARD 2 {k}set {k}other",
    "SUNIONSTORE {k}union {k}set {k}other",
    "ZADD {k}zset $rank $member",
    "ZSCORE {k}zset $member",
    "ZRANK {k}zset $member",
    "ZCOUNT {k}zset $rank inf",
    "ZRANGE {k}zset 5 14",
    "ZRANGEBYSCORE {k}zset $rank inf LIMIT 0 10",
    "COPY {k}zset {k}copy REPLACE",
    "XLEN {k}stream",
    "XRANGE {k}stream $rank + COUNT 10",
    "XREVRANGE {k}stream + - COUNT 1",
    "XREAD STREAMS {k}stream 0",
    "XINFO STREAM {k}stream",
    "XINFO GROUPS {k}stream",
    "XINFO CONSUMERS {k}stream g",
    "XPENDING {k}stream g",
    "XPENDING {k}stream g $rank + 10 c",
    "XREADGROUP GROUP g c COUNT 10 STREAMS {k}stream $rank",
    "XCLAIM {k}stream g c 0 $id",
    "XAUTOCLAIM {k}stream g c 0 $rank COUNT 10",
    "XACK {k}stream g 8-1; XCLAIM {k}stream g c 0 8-1 FORCE",
    "XGROUP SETID {k}stream g $rank; XREADGROUP GROUP g c COUNT 10 STREAMS {k}stream >",
    "XGROUP CREATE {k}stream h 0; XGROUP DESTROY {k}stream h",
    "XSETID {k}stream 1000000",
    "XADD {k}log MAXLEN 100 * field $value",
    "XADD {k}log * field $value; XTRIM {k}log MAXLEN 0",
    "DEL {k}log; XADD {k}log 1 field $value; XDEL {k}log 1",
    "DUMP {k}stream",
)
MAX_BATCH_SIZE = 4096
MIN_SAMPLE_SECONDS = 0.008
_END_MARKER = b"end-of-batch"


def _fill_collections(connection: Connection, member_count: int) -> None:
    connection.execute_command("DEL", "{k}list", "{k}stream")
    connection.execute_command("XGROUP", "CREATE", "{k}stream", "g", 0, "MKSTREAM")
    for first in range(0, member_count, 1000):
        ranks = range(first, min(first + 1000, member_count))
        members = [f"member:{rank}" for rank in ranks]
        pairs = list(zip(members, map(str, ranks), strict=True))
        fields = [item for pair in pairs for item in pair]
        connection.execute_command("HSET", "{k}hash", *fields)
        connection.execute_command(
            "HSETEX", "{k}expiring", "EX", 100_000, "FIELDS", len(pairs), *fields
        )
        connection.execute_command(
            "ZADD", "{k}zset", *(item for pair in pairs for item in pair[::-1])
        )
        connection.execute_command("RPUSH", "{k}list", *members)
        connection.execute_command("SADD", "{k}set", *members)
        connection.execute_command("SADD", "{k}other", *members[::2])
        connection.execute_pipeline(
            ("XADD", "{k}stream", f"{rank}-1", "field", member) for member, rank in pairs
        )
        connection.execute_command("XREADGROUP", "GROUP", "g", "c", "STREAMS", "{k}stream", ">")


def read_cpu_nanoseconds(pid: int) -> int:
    """Returns the time of the busiest thread, which executes the commands."""
    times = []
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        try:
            times.append(int(path.read_text().split()[0]))
        except (FileNotFoundError, ProcessLookupError):
            continue
    return max(times)


def run_batch(connection: Connection, requests: bytes) -> None:
    """Discards the replies without parsing them, so that the client keeps up with the server."""
    data = requests + encode_request("ECHO", _END_MARKER)
    sender = threading.Thread(target=connection.socket.sendall, args=(data,))
    sender.start()
    tail = b""
    while not tail.endswith(_END_MARKER + b"\r\n"):
        if not (received := connection.socket.recv(1 << 20)):
            raise ConnectionError("the server closed the connection")
        tail = (tail + received[-32:])[-32:]
    sender.join()


def _draw_arguments(template: str, choices: Mapping[str, Sequence[Argument]]) -> list[Argument]:
    return [random.choice(choices.get(word, [word])) for word in template.split()]


def _measure_command(
    system: System, template: str, choices: Mapping[str, Sequence[Argument]]
) -> float:
    """Returns microseconds per command. `choices` has the values of the placeholders."""
    parts = template.split(";")
    with Connection(system.primary_address) as connection:
        for part in parts:
            # Raises if the system rejects the command.
            connection.execute_command(*_draw_arguments(part, choices))
        batch_size = 1
        while True:
            requests = b"".join(
                encode_request(*_draw_arguments(part, choices)) for part in parts * batch_size
            )
            start_nanoseconds = read_cpu_nanoseconds(system.pids[0])
            run_batch(connection, requests)
            # The kernel updates a thread's time when it blocks.
            time.sleep(0.001)
            seconds = (read_cpu_nanoseconds(system.pids[0]) - start_nanoseconds) / 1e9
            if seconds >= MIN_SAMPLE_SECONDS or batch_size == MAX_BATCH_SIZE:
                return 1e6 * seconds / batch_size
            batch_size *= 8


def time_queries_after_removal(system: System, key: str) -> str:
    """Removes the top million members of `key`, except for 100 that are scattered among them."""
    with Connection(system.primary_address) as connection:
        for survivor_count in range(1, 101):
            connection.execute_command(
                "ZREMRANGEBYRANK", key, -survivor_count - 10_000, -survivor_count - 1
            )
        choices = {"$member": connection.execute_command("ZRANDMEMBER", key, 500)}
    templates = (f"ZREVRANK {key} $member", f"ZREVRANGE {key} 0 99 WITHSCORES")
    times = [
        median(_measure_command(system, item, choices) for _ in range(5)) for item in templates
    ]
    return "zrevrank {:.2f} us, top100 {:.2f} us".format(*times)


def time_commands(
    environment: Environment, specifications: Sequence[str], repeat_count: int
) -> Iterator[str]:
    with ExitStack() as resources:
        systems = [
            resources.enter_context(start_system(environment, item, ["--memory=512MiB"]))
            for item in specifications
        ]
        columns: dict[str, list[str]] = {template: [] for template in COMMANDS}
        for member_count, value_size in SIZES:
            choices: dict[str, Sequence[Argument]] = {
                "$member": [f"member:{rank}" for rank in range(member_count)],
                "$id": [f"{rank}-1" for rank in range(member_count)],
                "$rank": range(member_count),
                "$value": [random.randbytes(value_size)],
            }
            for system in systems:
                with Connection(system.primary_address) as connection:
                    _fill_collections(connection, member_count)
            for template in COMMANDS:
                runs = [
                    [_measure_command(system, template, choices) for system in systems]
                    for _ in range(repeat_count)
                ]
                medians = (f"{median(times):.2f}" for times in zip(*runs, strict=True))
                columns[template].append(" ".join(medians))
        yield f"us per command for {', '.join(specifications)}: small; large"
        for template, cells in columns.items():
            name = "+".join(part.split()[0] for part in template.split(";"))
            yield f"{name} {'; '.join(cells)}"
