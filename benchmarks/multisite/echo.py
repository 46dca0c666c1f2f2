"""The test network's own latency: plain TCP on the paths of a run, at the byte rates of that run.

Each path carries a message every 5 ms, whose header the receiver echoes. The latency is a round trip.
"""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from harness.common import Report
from multisite.layout import Port
from multisite.run import Run

HEADER = struct.Struct("<dI")  # The scheduled send time, and the size of the body.
MESSAGE_INTERVAL_SECONDS = 0.005
SOCKET_TIMEOUT_SECONDS = 120


def configure_connection(connection: socket.socket) -> socket.socket:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.settimeout(SOCKET_TIMEOUT_SECONDS)
    return connection


def echo_headers(listener: socket.socket) -> None:
    with configure_connection(listener.accept()[0]) as connection, connection.makefile("rb") as stream:
        while header := stream.read(HEADER.size):
            stream.read(HEADER.unpack(header)[1])
            connection.sendall(header)


def send_messages(connection: socket.socket, bytes_per_second: float, seconds: float) -> None:
    body = bytes(int(bytes_per_second * MESSAGE_INTERVAL_SECONDS))
    start_time = time.monotonic()
    for index in range(int(seconds / MESSAGE_INTERVAL_SECONDS)):
        send_time = start_time + index * MESSAGE_INTERVAL_SECONDS
        time.sleep(max(send_time - time.monotonic(), 0))
        connection.sendall(HEADER.pack(send_time, len(body)) + body)
    connection.shutdown(socket.SHUT_WR)


def measure_path(run: Run, address: str, bytes_per_second: float) -> Report:
    connection = socket.create_connection((address, int(Port.ECHO)), source_address=(run.host.address, 0))
    with configure_connection(connection), connection.makefile("rb") as stream, ThreadPoolExecutor() as pool:
        sender = pool.submit(send_messages, connection, bytes_per_second, run.options.echo_duration)
        latencies = []
        while header := stream.read(HEADER.size):
            latencies.append(round(1000 * (time.monotonic() - HEADER.unpack(header)[0]), 1))
        sender.result()
    # The first tenth includes TCP's slow start.
    latencies = sorted(latencies[len(latencies) // 10:])
    return {"mb_per_second": round(bytes_per_second / 1e6, 2), "p50_ms": latencies[len(latencies) // 2],
            "p99_ms": latencies[len(latencies) * 99 // 100]}


def measure_echo(run: Run, rates_by_address: dict[str, float]) -> Report:
    """Returns the latency to each other host with which this one can exchange the ledger's traffic."""
    layout = run.layout
    candidates = layout.list_hosts() if run.host in layout.replica_hosts else layout.replica_hosts
    peers = [host for host in candidates if host != run.host]
    with socket.create_server((run.host.address, Port.ECHO)) as listener:
        listener.settimeout(SOCKET_TIMEOUT_SECONDS)
        run.exchange.share_value("echo")
        with ThreadPoolExecutor(2 * len(peers)) as pool:
            servers = [pool.submit(echo_headers, listener) for _ in peers]
            paths = list(pool.map(
                lambda peer: measure_path(run, peer.address, rates_by_address.get(peer.address, 0)), peers))
            for server in servers:
                server.result()
    return {peer.name: path for peer, path in zip(peers, paths)}
