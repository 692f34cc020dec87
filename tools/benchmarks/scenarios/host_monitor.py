"""The driver's end of the connections from the server hosts."""

import json
import queue
import socket
import threading
import time
from collections import defaultdict
from contextlib import ExitStack, suppress

from benchmarks.scenarios.deployment import Deployment
from harness import JsonObject

_HOST_TIMEOUT_SECONDS = 120
_QUOTED_LOG_LENGTH = 4000


class HostMonitor:
    def __init__(self, deployment: Deployment, resources: ExitStack) -> None:
        self.logs = {f"n{index + 1}": "" for index in range(deployment.layout.server_count)}
        # By node. Each sample has the driver's Unix time of its arrival.
        self.samples: dict[str, list[dict[str, float]]] = defaultdict(list)
        self._exit_codes: dict[str, int] = {}
        self._acknowledgements: queue.Queue[JsonObject] = queue.Queue()
        with socket.create_server(deployment.driver_address) as listener:
            listener.settimeout(_HOST_TIMEOUT_SECONDS)
            self._connections = [resources.enter_context(listener.accept()[0]) for _ in self.logs]
        for connection in self._connections:
            resources.callback(connection.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=self._receive_reports, args=[connection], daemon=True).start()

    def announce_phase(self, phase: str) -> list[str]:
        """Waits until every host has entered `phase`. Returns the nodes that fail in it."""
        return [reply["node"] for reply in self._collect_replies(phase) if reply["is_faulty"]]

    def measure_link_rate(self) -> float:
        """Returns the bytes per second of plain TCP from the last sync's source to its receiver."""
        return max(float(reply["link_rate"]) for reply in self._collect_replies("link_probe"))

    def _collect_replies(self, phase: str) -> list[JsonObject]:
        for connection in self._connections:
            connection.sendall(f"{phase}\n".encode())
        return [self._acknowledgements.get(timeout=_HOST_TIMEOUT_SECONDS) for _ in self.logs]

    def check_for_crashes(self) -> None:
        for node, exit_code in list(self._exit_codes.items()):
            log = self.logs[node][-_QUOTED_LOG_LENGTH:]
            raise RuntimeError(f"{node} exited with {exit_code}; its log ends with:\n{log}")

    def list_samples(self, node: str, window: JsonObject) -> list[dict[str, float]]:
        """Returns the samples in a window of a load report, and the last one before it."""
        start_time = window["start_unix_ms"] / 1000
        end_time = start_time + window["seconds"]
        earlier = [sample for sample in self.samples[node] if sample["time"] < start_time]
        later = self.samples[node][len(earlier) :]
        return earlier[-1:] + [sample for sample in later if sample["time"] <= end_time]

    def compute_increase(self, node: str, window: JsonObject, counter: str) -> float:
        samples = self.list_samples(node, window)
        return samples[-1][counter] - samples[0][counter]

    def compute_rate(self, node: str, window: JsonObject, counter: str) -> float:
        return self.compute_increase(node, window, counter) / float(window["seconds"])

    def find_peak_memory(self, window: JsonObject) -> float:
        samples = (sample for node in self.logs for sample in self.list_samples(node, window))
        return max(sample["resident_bytes"] for sample in samples)

    def _receive_reports(self, connection: socket.socket) -> None:
        with suppress(ConnectionError), connection.makefile() as lines:
            for report in (json.loads(line) for line in lines if line.endswith("\n")):
                node = report["node"]
                self.logs[node] += report["log"]
                if "usage" in report:
                    self.samples[node].append({"time": time.time(), **report["usage"]})
                elif "exit_code" in report:
                    self._exit_codes[node] = report["exit_code"]
                else:
                    self._acknowledgements.put(report)
