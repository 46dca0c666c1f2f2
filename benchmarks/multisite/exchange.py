"""Barriers at which the hosts exchange JSON values through the coordinator.

Each host derives what it does from its own command line. The values are public keys, states and reports.
"""

import http.client
import json
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from harness.common import Report
from multisite.layout import Host, Layout, Port

CONNECT_TIMEOUT_SECONDS = 300
BARRIER_TIMEOUT_SECONDS = 900


class RunAborted(RuntimeError):
    """Another host has failed in this run."""


class ExchangeServer(ThreadingHTTPServer):
    daemon_threads = False  # server_close then waits until the last answers are written.
    request_queue_size = 128

    def __init__(self, layout: Layout) -> None:
        super().__init__((layout.coordinator.address, Port.EXCHANGE), ExchangeHandler)
        self.names_by_address = {host.address: host.name for host in layout.list_hosts()}
        self.condition = threading.Condition()
        self.is_closing = False
        self._values: dict[tuple[int, str], Report] = defaultdict(dict)
        self._errors: dict[int, str] = {}
        self._positions: dict[str, tuple[int, str]] = {}

    def answer_request(self, host_name: str, request: Report) -> Report:
        with self.condition:
            if "run_index" not in request:
                return {"position": self._positions.get(host_name)}
            run_index = request["run_index"]
            self.condition.notify_all()
            if "error" in request:
                self._errors.setdefault(run_index, f"{host_name}: {request['error']}")
                return {}
            self._positions[host_name] = run_index, request["barrier"]
            values = self._values[run_index, request["barrier"]]
            values[host_name] = request["value"]
            self.condition.wait_for(
                lambda: len(values) == request["host_count"] or run_index in self._errors or self.is_closing,
                BARRIER_TIMEOUT_SECONDS)
            if len(values) == request["host_count"]:
                return {"values": values if request["needs_values"] else {}}
            return {"error": self._errors.setdefault(
                run_index, f"only {sorted(values)} reached the barrier '{request['barrier']}'")}


class ExchangeHandler(BaseHTTPRequestHandler):
    server: ExchangeServer

    def do_POST(self) -> None:
        host_name = self.server.names_by_address.get(self.client_address[0])
        if host_name is None:
            return self.send_error(403, f"{self.client_address[0]} is not a host of this benchmark")
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        answer = self.server.answer_request(host_name, request)
        with suppress(ConnectionError):  # The host may have lost power while it waited.
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())


@contextmanager
def serve_exchange(layout: Layout) -> Iterator[None]:
    with ExchangeServer(layout) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            with server.condition:
                server.is_closing = True
                server.condition.notify_all()
            server.shutdown()


class Exchange:
    """One host's access to the barriers of one run."""

    def __init__(self, layout: Layout, host: Host, run_index: int) -> None:
        self._layout, self._host, self._run_index = layout, host, run_index

    def share_value(self, barrier: str, value: Any = None, *, replicas_only: bool = False) -> Report:
        """Waits until all hosts have reached `barrier`, and returns their values by host name."""
        hosts = self._layout.replica_hosts if replicas_only else self._layout.list_hosts()
        return self._wait_at_barrier(barrier, value, len(hosts), needs_values=True)

    def report_value(self, barrier: str, value: Any) -> Report:
        """Like share_value, but only the coordinator gets the values."""
        return self._wait_at_barrier(barrier, value, len(self._layout.list_hosts()),
                                     needs_values=self._host == self._layout.coordinator)

    def abort_run(self, error: str) -> None:
        self._send_request({"run_index": self._run_index, "error": error})

    def get_previous_position(self) -> tuple[int, str] | None:
        """Waits for the coordinator. Returns the run index and barrier that this host last reached."""
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while True:
            try:
                position = self._send_request({})["position"]
                return (position[0], position[1]) if position else None
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def _wait_at_barrier(self, barrier: str, value: Any, host_count: int, *, needs_values: bool) -> Report:
        answer = self._send_request({"run_index": self._run_index, "barrier": barrier, "value": value,
                                     "host_count": host_count, "needs_values": needs_values})
        if "error" in answer:
            raise RunAborted(answer["error"])
        return dict(sorted(answer["values"].items()))

    def _send_request(self, request: Report) -> Report:
        with closing(http.client.HTTPConnection(
                self._layout.coordinator.address, int(Port.EXCHANGE), timeout=BARRIER_TIMEOUT_SECONDS + 60,
                source_address=(self._host.address, 0))) as connection:
            connection.request("POST", "/", json.dumps(request))
            answer: Report = json.load(connection.getresponse())
            return answer
