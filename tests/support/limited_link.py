"""Links of limited bandwidth between the replicas of a test cluster."""

import asyncio
import math
import threading
import time
from contextlib import suppress

from support.programs import find_free_ports

CHUNK_BYTES = 4096
# A link that was scheduled late makes up for this much time, so that its rate holds on a loaded machine.
MAX_BURST_SECONDS = 0.25


class LimitedLink:
    """TCP proxies around replicas, whose limited inputs and outputs share `bytes_per_second`."""

    def __init__(self, bytes_per_second=math.inf):
        self.bytes_per_second = bytes_per_second
        self.delay_seconds = 0  # Before each chunk of a limited direction.
        self._idle_time = 0
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._servers = []
        self._limited_directions = {}  # By replica.

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._run_coroutine(self._close_proxies())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def limit_input(self, cluster, name):
        """Restarts the replica `name`, so that all its peers reach it through this link."""
        self._limit_direction(cluster, name, "input")

    def limit_output(self, cluster, name):
        """Restarts the replica `name`, so that it reaches all its peers through this link."""
        self._limit_direction(cluster, name, "output")

    def _limit_direction(self, cluster, name, direction):
        """A replica sends and receives on the connections that it opens, and on those that it accepts."""
        ports = _get_peer_ports(cluster)
        cluster.stop_replica(name)
        settings = {}
        if name not in self._limited_directions:
            self._limited_directions[name] = set()
            for (peer, public_port), port in zip(ports.items(), find_free_ports(len(ports))):
                if peer == name:
                    self._add_proxy(public_port, port, name, "input", "output")
                    settings["peer_listen_address"] = f"127.0.0.1:{port}"
                else:
                    self._add_proxy(port, public_port, name, "output", "input")
                    settings[f"peer_addresses.{peer}"] = f"127.0.0.1:{port}"
        self._limited_directions[name].add(direction)
        cluster.start_replica(name, settings)

    def _run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def _add_proxy(self, port, target_port, name, forward_direction, reverse_direction):
        directions = self._limited_directions[name]

        async def forward_connection(source_reader, source_writer):
            with suppress(OSError, asyncio.CancelledError):
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
                await asyncio.gather(
                    self._copy_bytes(source_reader, target_writer, forward_direction in directions),
                    self._copy_bytes(target_reader, source_writer, reverse_direction in directions),
                )
            source_writer.transport.abort()

        self._servers.append(self._run_coroutine(asyncio.start_server(forward_connection, "127.0.0.1", port)))

    async def _copy_bytes(self, reader, writer, is_limited):
        try:
            while data := await reader.read(CHUNK_BYTES):
                if is_limited:
                    now = time.monotonic()
                    start_time = max(self._idle_time, now - MAX_BURST_SECONDS)
                    self._idle_time = start_time + len(data) / self.bytes_per_second
                    await asyncio.sleep(self._idle_time - now)
                if is_limited and self.delay_seconds:
                    await asyncio.sleep(self.delay_seconds)
                writer.write(data)
                await writer.drain()
        finally:
            writer.transport.abort()

    async def _close_proxies(self):
        for server in self._servers:
            server.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def _get_peer_ports(cluster):
    replicas = cluster.connect_client("bank01").configuration.replicas
    return {replica.name: int(replica.peer_address.split(":")[1]) for replica in replicas}
