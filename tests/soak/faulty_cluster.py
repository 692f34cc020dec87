"""A cluster in which each node has its own address, ext4 file system and firewall mark.

It requires root, and network and mount namespaces of its own.
"""

import asyncio
import os
import shutil
import signal
import subprocess
import threading
from contextlib import contextmanager

from multi_host_cluster import MultiHostCluster, wait_until

# A node's group id marks the connections that it opens.
FIRST_GROUP_ID = 61000
DISK_SIZE = "1500M"


def run_command(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, text=True, **options)


def create_table(name, priority, rules):
    chain = "\n".join([f"type filter hook output priority {priority};", *rules])
    run_command("nft", "-f", "-", input=f"table ip {name} {{ chain output {{ {chain}\n}}\n}}\n")


def get_index(name):
    return int(name[1:])


class DelayProxy(threading.Thread):
    """Forwards each request to etcd after `delay_seconds`, even if its sender is gone."""

    def __init__(self, port, target_port):
        super().__init__(daemon=True)
        self.port, self._target_port, self.delay_seconds = port, target_port, 0
        self.start()

    def run(self):
        loop = asyncio.new_event_loop()
        loop.run_until_complete(asyncio.start_server(self._serve_client, "127.0.0.1", self.port))
        loop.run_forever()

    async def _serve_client(self, reader, writer):
        try:
            etcd_reader, etcd_writer = await asyncio.open_connection("127.0.0.1", self._target_port)
            await asyncio.gather(
                self._forward_bytes(reader, etcd_writer, is_delayed=True),
                self._forward_bytes(etcd_reader, writer, is_delayed=False),
                return_exceptions=True,
            )
        except OSError:
            writer.close()

    async def _forward_bytes(self, reader, writer, is_delayed):
        try:
            while data := await reader.read(1 << 20):
                await asyncio.sleep(self.delay_seconds * is_delayed)
                writer.write(data)
                await writer.drain()
        finally:
            writer.close()


class FaultyCluster(MultiHostCluster):
    def __init__(self, node_count, shard_count, node_flags):
        super().__init__(node_count, shard_count, node_flags)
        self.names = [f"n{index}" for index in range(1, node_count + 1)]
        self.etcd_proxy = None
        marks = (
            f"ct state new meta skgid {FIRST_GROUP_ID + index} ct mark set {index}"
            for index in map(get_index, self.names)
        )
        create_table("marks", -10, marks)

    def start_process(self, name, command, environment=None):
        if name in self.names:
            self.etcd_proxy = self.etcd_proxy or DelayProxy(self.ports[3], self.ports[1])
            if not (self.directory / name).is_mount():
                self._mount_disk(name)
            proxy_url = f"http://127.0.0.1:{self.etcd_proxy.port}"
            command = [proxy_url if part == self.etcd_url else part for part in command]
            group_flags = ("--regid", FIRST_GROUP_ID + get_index(name), "--clear-groups")
            command = ["setpriv", *group_flags, *command]
        return super().start_process(name, command, environment)

    def get_image(self, name):
        return self.directory / f"{name}.img"

    def _mount_disk(self, name):
        image, mount_point = self.get_image(name), self.directory / name
        if not mount_point.exists():
            mount_point.mkdir()
            self.mounts.callback(subprocess.run, ["umount", "--lazy", "--quiet", mount_point])
        if not image.exists():
            run_command("mkfs.ext4", "-q", "-m", 0, image, DISK_SIZE, stdout=subprocess.DEVNULL)
        run_command("mount", "-o", "loop,discard", image, mount_point)

    def cut_power(self, names):
        """Discards what the file systems have not synced, and leaves their images unmounted."""
        for name in names:
            self.pause_node(name)
        for name in names:
            os.waitid(os.P_PID, self.processes[name].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            mount_point = self.directory / name
            if not mount_point.is_mount():
                raise RuntimeError(f"{mount_point} is not the mount point of {name}'s image")
            run_command("xfs_io", "-x", "-c", "shutdown", mount_point)
        for name in names:
            self.kill_node(name)
            self.unmount_disk(name)

    def unmount_disk(self, name):
        command = ["umount", "--quiet", self.directory / name]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, "umount")
        command = ["losetup", "--associated", self.get_image(name)]
        wait_until(lambda: not subprocess.check_output(command), "the loop device is free")

    @contextmanager
    def stop_nodes(self, names, signal_number=signal.SIGKILL):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            if (exit_code := self.processes[name].wait(120)) not in (0, -signal_number):
                raise RuntimeError(f"{name} exited with {exit_code}: {self.read_log(name)[-2000:]}")
        yield
        for name in names:
            self.start_node(name)

    @contextmanager
    def fill_disk(self, name, free_bytes):
        path = self.directory / name / "filler"
        byte_count = shutil.disk_usage(path.parent).free - free_bytes
        subprocess.run(["fallocate", "--length", str(byte_count), path], capture_output=True)
        yield
        path.unlink(missing_ok=True)

    @contextmanager
    def drop_packets(self, links):
        """Each link is a node, and another node or "etcd" to which it opens connections."""
        rules = []
        for source, target in links:
            selectors = [f"tcp {port} {self.etcd_proxy.port}" for port in ("dport", "sport")]
            if target != "etcd":
                host = self.seeds[target].partition(":")[0]
                selectors = [f"ip {address} {host}" for address in ("daddr", "saddr")]
            rules += [f"ct mark {get_index(source)} {selector} drop" for selector in selectors]
        create_table("faults", 0, rules)
        yield
        run_command("nft", "delete", "table", "ip", "faults")

    def find_crashes(self):
        return [
            f"{name} has failed: {self.read_log(name)[-2000:]}"
            for name in self.names
            if not self.is_running(name) or "check failed" in self.read_log(name)
        ]
