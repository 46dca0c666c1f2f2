"""TCP proxies between the clients and the replicas of a test cluster."""

import math
import random
import socket
import socketserver
import threading
import time
from contextlib import suppress
from select import select

from support.programs import find_free_ports

# A link that was scheduled late makes up for this much time, so that its rate holds on a loaded machine.
MAX_LATENESS_SECONDS = 0.25


class SharedLink:
    """Carries one chunk at a time. The time in which it has nothing to carry is lost."""

    def __init__(self):
        self._lock = threading.Lock()
        self._idle_time = 0

    def carry_chunk(self, seconds, was_waiting):
        """`was_waiting`: the chunk had arrived when its connection's previous chunk was delivered."""
        with self._lock:
            min_start_time = time.monotonic() - (MAX_LATENESS_SECONDS if was_waiting else 0)
            end_time = self._idle_time = max(self._idle_time, min_start_time) + seconds
        time.sleep(max(end_time - time.monotonic(), 0))


class ClientProxy(socketserver.ThreadingTCPServer):
    """Discards the bytes of all existing connections whenever `generation` changes."""

    allow_reuse_address = daemon_threads = True
    generation = 0
    delay_seconds = 0
    bytes_per_second = math.inf
    # Without it, a connection carries nothing from the replica for as long as the client has bytes to send.
    is_duplex = False
    response_bytes = 0  # Sent to the clients so far.

    def __init__(self, address, target_port):
        host, port = address.split(":")
        super().__init__((host, int(port)), None)
        self.target_port = target_port
        # The connections of all proxies with the same link share bytes_per_second.
        self.link = SharedLink()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def _receive_chunk(self, reader):
        """A chunk occupies a limited link for at most 10 ms."""
        return reader.recv(int(min(1 << 16, self.bytes_per_second / 100)))

    def _select_reader(self, source, target):
        readers = select([source, target], [], [])[0]
        return random.choice(readers) if self.is_duplex else readers[0]

    def finish_request(self, source, _):
        generation, was_waiting = self.generation, False
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            while data := self._receive_chunk(reader := self._select_reader(source, target)):
                time.sleep(self.delay_seconds)
                if self.bytes_per_second < math.inf:
                    self.link.carry_chunk(len(data) / self.bytes_per_second, was_waiting)
                    was_waiting = not self.delay_seconds and bool(select([source, target], [], [], 0)[0])
                self.response_bytes += len(data) if reader is target else 0
                if generation == self.generation:
                    (target if reader is source else source).sendall(data)


def start_client_proxies(stack, cluster):
    """Restarts each replica behind a proxy that ends with `stack`. Returns the proxies by replica name."""
    replicas = cluster.connect_client("bank01").configuration.replicas
    proxies = {}
    for replica, port in zip(replicas, find_free_ports(len(replicas))):
        cluster.stop_replica(replica.name)
        proxies[replica.name] = stack.enter_context(ClientProxy(replica.client_address, port))
        stack.callback(proxies[replica.name].shutdown)
        cluster.start_replica(replica.name, {"client_listen_address": f"127.0.0.1:{port}"})
    return proxies


def limit_member_link(stack, cluster, bytes_per_second):
    """All clients share one link with this rate until `stack` ends. Returns the proxies by replica name."""
    proxies = start_client_proxies(stack, cluster)
    cluster.wait_until_healthy()
    for proxy in proxies.values():
        proxy.bytes_per_second, proxy.link = bytes_per_second, proxies["r0"].link
        proxy.is_duplex = True
    return proxies


def start_peer_proxy(stack, cluster, name):
    """Restarts the replica behind a proxy for the connections of its peers, which ends with `stack`."""
    replicas = cluster.connect_client("bank01").configuration.replicas
    address = next(replica.peer_address for replica in replicas if replica.name == name)
    (port,) = find_free_ports(1)
    cluster.stop_replica(name)
    proxy = stack.enter_context(ClientProxy(address, port))
    stack.callback(proxy.shutdown)
    cluster.start_replica(name, {"peer_listen_address": f"127.0.0.1:{port}"})
    return proxy
