"""Replays the writes of a zone's failovers to a real etcd, with one watch per surviving node."""

import asyncio
import base64
import itertools
import json
import os
import re
import selectors
import socket
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from urllib.parse import urlsplit

from benchmarks.results import Figure
from benchmarks.scale.control_plane import call_etcd, fetch_etcd_metrics, read_etcd_metric
from harness import JsonObject, wait_until

_PREFIX = b"/pinkv-fan-out/"
_END_KEY = base64.b64encode(_PREFIX + b"end")
_KEY_RANGE = {
    "key": base64.b64encode(_PREFIX).decode(),
    "range_end": base64.b64encode(_PREFIX + b"\xff").decode(),
}
_SHARD_RECORD_BYTES = 560
# An election reserves its epoch and then activates it.
_WRITES_PER_ELECTION = 2
_WATCH_PROCESS_COUNT = 4
_TIMEOUT_SECONDS = 120


def _encode_post(method: str, request: JsonObject) -> bytes:
    body = json.dumps(request)
    headers = f"Host: etcd\r\nContent-Length: {len(body)}"
    return f"POST /v3/{method} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()


def _open_watch(url: str) -> socket.socket:
    address = urlsplit(url)
    connection = socket.create_connection((address.hostname, address.port or 80))
    connection.sendall(_encode_post("watch", {"create_request": _KEY_RANGE}))
    return connection


def _read_watches(urls: Sequence[str]) -> int:
    """Returns the number of received bytes, once every watch has delivered _END_KEY."""
    byte_count = 0
    with selectors.DefaultSelector() as selector:
        tails = {_open_watch(url): b"" for url in urls}
        for connection in tails:
            selector.register(connection, selectors.EVENT_READ, connection)
        while tails:
            if not (events := selector.select(_TIMEOUT_SECONDS)):
                raise TimeoutError(f"{len(tails)} watches are silent")
            for key, _ in events:
                if not (received := key.data.recv(2**18)):
                    raise ConnectionError("etcd closed a watch")
                byte_count += len(received)
                text = tails.pop(key.data) + received
                if _END_KEY in text:
                    selector.unregister(key.data)
                    key.data.close()
                else:
                    tails[key.data] = text[-len(_END_KEY) :]
    return byte_count


async def _replay_election(shard_id: int, url: str) -> None:
    address = urlsplit(url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    key = base64.b64encode(b"%s%d" % (_PREFIX, shard_id)).decode()
    value = base64.b64encode(os.urandom(_SHARD_RECORD_BYTES)).decode()
    write = _encode_post("kv/txn", {"success": [{"request_put": {"key": key, "value": value}}]})
    with closing(writer):
        for request in [_encode_post("kv/range", {"key": key}), *[write] * _WRITES_PER_ELECTION]:
            writer.write(request)
            header = (await reader.readuntil(b"\r\n\r\n")).decode()
            if not (match := re.match(r"HTTP/1.1 200 .*Content-Length: (\d+)", header, re.DOTALL)):
                raise ConnectionError(f"{url} answered {header!r}")
            await reader.readexactly(int(match[1]))


async def _replay_elections(urls: Sequence[str]) -> None:
    async with asyncio.timeout(_TIMEOUT_SECONDS):
        await asyncio.gather(*itertools.starmap(_replay_election, enumerate(urls)))


def measure_watch_fan_out(
    urls: Sequence[str], watch_count: int, election_count: int
) -> list[Figure]:
    """It can overload etcd, so do not use the etcd of a cluster that serves clients."""

    def sum_metric(prefix: str) -> float:
        return read_etcd_metric("".join(map(fetch_etcd_metrics, urls)), prefix)

    def assign_urls(count: int) -> list[str]:
        return [urls[index % len(urls)] for index in range(count)]

    with ProcessPoolExecutor(_WATCH_PROCESS_COUNT) as processes:
        shares = (
            assign_urls(watch_count)[index::_WATCH_PROCESS_COUNT]
            for index in range(_WATCH_PROCESS_COUNT)
        )
        byte_counts = processes.map(_read_watches, shares)
        wait_until(
            lambda: sum_metric("etcd_debugging_mvcc_watcher_total") >= watch_count,
            "the watches are open",
        )
        start_cpu_seconds = sum_metric("process_cpu_seconds_total")
        start_time = time.monotonic()
        try:
            asyncio.run(_replay_elections(assign_urls(election_count)))
            commit_seconds = time.monotonic() - start_time
        finally:
            call_etcd(urls[0], "put", {"key": _END_KEY.decode()})
        byte_count = sum(byte_counts)
        figures = [
            Figure("elections_committed_after", commit_seconds, "s"),
            Figure("watches_current_after", time.monotonic() - start_time, "s"),
            Figure("watch_output", byte_count / 1e6, "MB"),
            Figure(
                "etcd_cpu_time", sum_metric("process_cpu_seconds_total") - start_cpu_seconds, "s"
            ),
        ]
    call_etcd(urls[0], "deleterange", _KEY_RANGE)
    return figures
