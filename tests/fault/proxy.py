"""TCP proxies between the replicas of a loopback cluster, in a process of their own.

A blocked direction holds its bytes back and delivers them later, as TCP does across a partition.
"""

import asyncio
import functools
import json
import resource
import subprocess
import sys
from contextlib import suppress

CHUNK_BYTES = 1 << 18


class ProxyServer:
    def __init__(self):
        self._open_events = {}  # By (sender, receiver). An event is clear while its link is blocked.
        self._links_by_task = {}

    async def open_listener(self, source, target, target_port):
        """Returns the port on which the replica `source` reaches `target`."""
        for link in ((source, target), (target, source)):
            self._open_events.setdefault(link, asyncio.Event()).set()
        serve_connection = functools.partial(self._serve_connection, (source, target), target_port)
        server = await asyncio.start_server(serve_connection, "127.0.0.1", 0, limit=CHUNK_BYTES)
        return server.sockets[0].getsockname()[1]

    async def set_blocked_links(self, links):
        for link, event in self._open_events.items():
            (event.clear if list(link) in links else event.set)()

    async def reset_connections(self, name):
        """Closes the connections of the replica `name`, and discards the bytes that are held back."""
        for task, link in self._links_by_task.items():
            if name in link:
                task.cancel()

    async def _serve_connection(self, link, target_port, source_reader, source_writer):
        self._links_by_task[asyncio.current_task()] = link
        with suppress(OSError, asyncio.CancelledError):
            await self._open_events[link].wait()
            reader, writer = await asyncio.open_connection("127.0.0.1", target_port, limit=CHUNK_BYTES)
            await asyncio.gather(
                self._forward_bytes(source_reader, writer, link),
                self._forward_bytes(reader, source_writer, link[::-1]),
            )
        source_writer.close()
        del self._links_by_task[asyncio.current_task()]

    async def _forward_bytes(self, reader, writer, link):
        try:
            with suppress(OSError):
                while chunk := await reader.read(CHUNK_BYTES):
                    await self._open_events[link].wait()
                    writer.write(chunk)
                    await writer.drain()
            await self._open_events[link].wait()
        finally:
            writer.close()


class Network:
    """Starts the proxy process. Each method returns once its change is in effect."""

    def __init__(self):
        # Linux shares the CPU among sessions, and each replica has its own. The process exits with its stdin.
        self._process = subprocess.Popen(
            [sys.executable, __file__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )

    def open_route(self, source, target, target_address):
        port = self._call_method("open_listener", source, target, int(target_address.split(":")[1]))
        return f"127.0.0.1:{port}"

    def block_links(self, links):
        """`links` are (sender, receiver) pairs, and replace those of the previous call."""
        self._call_method("set_blocked_links", list(links))

    def reset_connections(self, name):
        self._call_method("reset_connections", name)

    def stop_process(self):
        self._process.kill()
        self._process.communicate()

    def _call_method(self, *request):
        print(json.dumps(request), file=self._process.stdin, flush=True)
        return json.loads(self._process.stdout.readline())


async def serve_requests():
    server = ProxyServer()
    while line := await asyncio.to_thread(sys.stdin.readline):
        method_name, *arguments = json.loads(line)
        print(json.dumps(await getattr(server, method_name)(*arguments)), flush=True)


if __name__ == "__main__":
    # Each connection attempt across a partition holds a descriptor until the partition ends.
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    asyncio.run(serve_requests())
