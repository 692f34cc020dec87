"""A TCP proxy in front of every port of each node, with a one-way delay and blockable links."""

import asyncio
import re
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

PORT_OFFSETS = (0, *range(10, 20))


def get_proxy_host(name):
    return f"127.0.12.{100 + int(name[1:])}"


def is_connection_of_process(pid, local_port):
    """Returns whether process `pid` has a TCP socket whose local port is `local_port`."""
    links = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            links.add(str(path.readlink()))
    output = subprocess.run(
        ["ss", "-Htne", f"sport = :{local_port}"], capture_output=True, text=True, check=True
    ).stdout
    return any(f"socket:[{inode}]" in links for inode in re.findall(r"ino:(\d+)", output))


class DelayProxy:
    def __init__(self):
        self.delay_seconds = 0.0
        # (pid of the caller, name of the callee). is_link_down applies to its later connections.
        self.selected_link = None
        self.is_link_down = False
        self._node_names = set()
        self._loop = asyncio.new_event_loop()
        self._loop.set_exception_handler(lambda *_: None)
        self._tasks = set()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def add_node(self, cluster, name):
        """Forwards the advertised address of node `name`. Usable as Cluster's get_environment."""
        if name not in self._node_names:
            self._node_names.add(name)
            for offset in PORT_OFFSETS:
                server = self._start_server(name, cluster.get_host(name), cluster.port + offset)
                asyncio.run_coroutine_threadsafe(server, self._loop).result()
        return {}

    async def _start_server(self, name, host, port):
        async def handle_connection(client_reader, client_writer):
            self._tasks.add(asyncio.current_task())
            is_selected = (
                self.selected_link is not None
                and self.selected_link[1] == name
                and await asyncio.to_thread(
                    is_connection_of_process,
                    self.selected_link[0],
                    client_writer.get_extra_info("peername")[1],
                )
            )
            try:
                reader, writer = await asyncio.open_connection(host, port)
                await asyncio.gather(
                    self._forward_bytes(client_reader, writer, is_selected),
                    self._forward_bytes(reader, client_writer, is_selected),
                )
            except OSError:
                client_writer.close()
            self._tasks.discard(asyncio.current_task())

        await asyncio.start_server(handle_connection, get_proxy_host(name), port)

    async def _forward_bytes(self, reader, writer, is_selected):
        queue = asyncio.Queue()

        async def write_chunks():
            while True:
                due_time, chunk = await queue.get()
                await asyncio.sleep(max(0, due_time - time.monotonic()))
                while is_selected and self.is_link_down:
                    await asyncio.sleep(0.1)
                if not chunk or writer.is_closing():
                    return writer.close()
                writer.write(chunk)

        writing = asyncio.create_task(write_chunks())
        chunk = None
        while chunk != b"":
            try:
                chunk = await reader.read(1 << 18)
            except OSError:
                chunk = b""
            queue.put_nowait((time.monotonic() + self.delay_seconds, chunk))
        await writing
