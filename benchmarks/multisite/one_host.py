"""Runs all hosts on this one. Each site is a network namespace, with a TUN device to delay-router."""

import argparse
import ctypes
import fcntl
import multiprocessing
import os
import struct
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack
from itertools import combinations
from pathlib import Path

from multisite.layout import Host, Layout
from multisite.series import run_series

SITES = "abc"
# RFC 2544 reserves 198.18.0.0/15 for benchmarks. The third byte is the index of the site.
NETWORK_PREFIX = "198.18"
MTU_BYTES = 60_000
CLONE_NEWUSER = 0x1000_0000
CLONE_NEWNET = 0x4000_0000
TUNSETIFF = 0x4004_54CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000


def create_layout(replica_count: int) -> Layout:
    """Sites hold consecutive replicas, as 3, 2 and 2 of 7, and one member host each."""
    site_indexes = [index * len(SITES) // replica_count for index in range(replica_count)]
    replica_hosts = tuple(Host(f"r{index}", SITES[site_index], f"{NETWORK_PREFIX}.{site_index}.{10 + index}")
                          for index, site_index in enumerate(site_indexes))
    member_hosts = tuple(Host(f"m{index}", site, f"{NETWORK_PREFIX}.{index}.1")
                         for index, site in enumerate(SITES))
    return Layout(replica_hosts, member_hosts, member_hosts[0])


def enter_new_namespace(flag: int) -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(flag) != 0:
        raise OSError(ctypes.get_errno(), f"unshare: {os.strerror(ctypes.get_errno())}")


def enter_user_namespace() -> None:
    settings = {"uid_map": f"0 {os.getuid()} 1", "setgroups": "deny", "gid_map": f"0 {os.getgid()} 1"}
    enter_new_namespace(CLONE_NEWUSER)
    for name, text in settings.items():
        Path("/proc/self", name).write_text(text)


def enter_site_namespace(addresses: Sequence[str]) -> int:
    """Returns the descriptor of the TUN device that leads to the other sites."""
    enter_new_namespace(CLONE_NEWNET)
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"sites", IFF_TUN | IFF_NO_PI))
    commands = ["link set lo up", f"link set sites up mtu {MTU_BYTES} txqueuelen 10000",
                *(f"address add {address}/16 dev sites" for address in sorted(addresses))]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    return descriptor


def run_on_one_host(options: argparse.Namespace, layout: Layout) -> int:
    """Returns the exit status."""
    round_trips_ms = dict(zip(combinations(SITES, 2), options.round_trips))
    round_trips_ms |= {(second, first): value for (first, second), value in round_trips_ms.items()}
    fork_context = multiprocessing.get_context("fork")
    if os.geteuid() != 0:
        enter_user_namespace()
    with ExitStack() as resources:
        descriptors, routes, processes = [], [], []
        for site in SITES:
            hosts = [host for host in layout.list_hosts() if host.site == site]
            descriptors.append(enter_site_namespace([host.address for host in hosts]))
            delays_us = [round(500 * round_trips_ms.get((site, other), 0)) for other in SITES]
            routes.append(" ".join(map(str, [descriptors[-1], *delays_us])))
            for host in hosts:
                process = fork_context.Process(target=run_series, args=(options, layout, host))
                process.start()
                processes.append(process)
                resources.callback(process.join)
                resources.callback(process.terminate)
        router = resources.enter_context(
            subprocess.Popen([options.tools / "delay-router", *routes], pass_fds=descriptors))
        resources.callback(router.kill)
        for process in processes:
            process.join()
    return int(any(process.exitcode for process in processes))
