"""TCP proxies between the clients and the replicas of a test cluster."""

import socket
import socketserver
import threading
import time
from contextlib import suppress
from select import select

from support.programs import find_free_ports


class ClientProxy(socketserver.ThreadingTCPServer):
    """Discards the bytes of all existing connections whenever `generation` changes."""

    allow_reuse_address = daemon_threads = True
    generation = 0
    delay_seconds = 0

    def __init__(self, address, target_port):
        host, port = address.split(":")
        super().__init__((host, int(port)), None)
        self.target_port = target_port
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, source, _):
        generation = self.generation
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            while data := (reader := select([source, target], [], [])[0][0]).recv(1 << 16):
                time.sleep(self.delay_seconds)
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
