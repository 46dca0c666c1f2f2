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
    """TCP proxies whose connections share `bytes_per_second` toward their targets. Replies are unlimited."""

    def __init__(self, bytes_per_second=math.inf):
        self.bytes_per_second = bytes_per_second
        self.delay_seconds = 0  # Before each chunk, in both directions.
        self._idle_time = 0
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._servers = []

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
        (port,) = find_free_ports(1)
        public_port = _get_peer_ports(cluster)[name]
        cluster.stop_replica(name)
        self._add_proxy(public_port, port)
        cluster.start_replica(name, {"peer_listen_address": f"127.0.0.1:{port}"})

    def limit_output(self, cluster, name):
        """Restarts the replica `name`, so that it reaches all its peers through this link."""
        settings = {}
        for peer, target_port in _get_peer_ports(cluster).items():
            if peer != name:
                (port,) = find_free_ports(1)
                self._add_proxy(port, target_port)
                settings[f"peer_addresses.{peer}"] = f"127.0.0.1:{port}"
        cluster.stop_replica(name)
        cluster.start_replica(name, settings)

    def _run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def _add_proxy(self, port, target_port):
        async def forward_connection(source_reader, source_writer):
            with suppress(OSError, asyncio.CancelledError):
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
                await asyncio.gather(
                    self._copy_bytes(source_reader, target_writer, is_limited=True),
                    self._copy_bytes(target_reader, source_writer, is_limited=False),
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
                if self.delay_seconds:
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
