"""The test network's own latency: plain TCP on the paths of a run, at the byte rates of that run.

Each path carries a message every 5 ms, whose header the receiver echoes. The latency is a round trip.
"""

import asyncio
import struct
import time
from contextlib import closing, suppress

from harness.common import Report
from multisite.layout import Port
from multisite.run import Run

HEADER = struct.Struct("<dI")  # The send time, and the size of the body.
MESSAGE_INTERVAL_SECONDS = 0.005
TIMEOUT_SECONDS = 120
RECEIVE_BUFFER_BYTES = 16 << 20
# A path that carried less than this share of the busiest path's bytes is not measured.
MIN_PATH_SHARE = 0.02


async def echo_headers(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(asyncio.IncompleteReadError):
        while header := await reader.readexactly(HEADER.size):
            await reader.readexactly(HEADER.unpack(header)[1])
            writer.write(header)


async def send_messages(writer: asyncio.StreamWriter, message_count: int, body: bytes) -> None:
    """A write never blocks, so the time in a backlog counts as latency."""
    start_time = time.monotonic()
    for index in range(message_count):
        await asyncio.sleep(start_time + index * MESSAGE_INTERVAL_SECONDS - time.monotonic())
        writer.write(HEADER.pack(time.monotonic(), len(body)) + body)


async def measure_path(run: Run, address: str, bytes_per_second: float) -> Report:
    reader, writer = await asyncio.open_connection(address, Port.ECHO, local_addr=(run.host.address, 0))
    message_count = int(run.options.echo_duration / MESSAGE_INTERVAL_SECONDS)
    body = bytes(int(bytes_per_second * MESSAGE_INTERVAL_SECONDS))
    latencies = []
    with closing(writer):
        sender = asyncio.create_task(send_messages(writer, message_count, body))
        for _ in range(message_count):
            send_time, _ = HEADER.unpack(await reader.readexactly(HEADER.size))
            latencies.append(round(1000 * (time.monotonic() - send_time), 1))
        await sender
    # The first tenth includes TCP's slow start.
    latencies = sorted(latencies[len(latencies) // 10:])
    return {"mb_per_second": round(bytes_per_second / 1e6, 2), "p50_ms": latencies[len(latencies) // 2],
            "p99_ms": latencies[len(latencies) * 99 // 100]}


async def measure_echo(run: Run, rates_by_address: dict[str, float]) -> Report:
    """Returns the latency of each path from this host, by the name of its destination."""
    rates = {host: rates_by_address.get(host.address, 0) for host in run.layout.list_hosts()}
    del rates[run.host]
    async with await asyncio.start_server(echo_headers, run.host.address, Port.ECHO,
                                          limit=RECEIVE_BUFFER_BYTES):
        max_rate = max(run.exchange.share_value("echo", max(rates.values())).values())
        peers = [host for host, rate in rates.items() if rate >= MIN_PATH_SHARE * max_rate]
        measurements = asyncio.gather(*(measure_path(run, peer.address, rates[peer]) for peer in peers))
        paths = await asyncio.wait_for(measurements, run.options.echo_duration + TIMEOUT_SECONDS)
        await asyncio.to_thread(run.exchange.share_value, "echoed")
    return {peer.name: path for peer, path in zip(peers, paths)}
