"""One run of etcd on the replica hosts, under a closed loop from the member hosts."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.common import Report, run_json_command
from harness.etcd import TUNING_ENVIRONMENT, build_member_options, wait_for_leader
from multisite.host_usage import measure_host_usage
from multisite.layout import Port
from multisite.run import Run


def run_etcd(run: Run) -> Report:
    """Returns this host's part of the result."""
    case, replica_hosts, member_hosts = run.point.case, run.layout.replica_hosts, run.layout.member_hosts
    client_addresses = [host.format_address(Port.CLIENT) for host in replica_hosts]
    peer_addresses = [host.format_address(Port.PEER) for host in replica_hosts]
    if run.host in replica_hosts:
        index = replica_hosts.index(run.host)
        options = build_member_options(index, run.directory, client_addresses[index], peer_addresses)
        process = run.start_process(run.host.name, run.options.etcd, *options,
                                    env=os.environ | TUNING_ENVIRONMENT)
        run.resources.callback(process.kill)
    leader_address = wait_for_leader(client_addresses)
    run.exchange.share_value("elected")
    run.start_time = time.monotonic()
    result: Report = {"leader": replica_hosts[client_addresses.index(leader_address)].name}
    with ThreadPoolExecutor() as pool:
        usage = pool.submit(measure_host_usage, run)
        if run.host in member_hosts:
            result["load"] = run_json_command(
                run.options.tools / "etcd-load", "--address", leader_address, "--duration", case.duration,
                "--puts-per-request", case.etcd_request_size,
                "--concurrency", max(run.point.load // len(member_hosts), 1),
                *(["--random"] if ("payload", "random") in case.bench_options else []))
    run.exchange.share_value("loaded")
    return result | usage.result()


def merge_etcd_results(results: Report) -> Report:
    """The latencies are those of the slowest member host."""
    loads = [result["load"] for result in results.values() if "load" in result]
    return {"goodput": round(sum(load["puts_per_second"] for load in loads)),
            "p50_ms": max(load["p50_ms"] for load in loads), "p99_ms": max(load["p99_ms"] for load in loads),
            "missed_count": sum(load["failed_request_count"] for load in loads),
            "leader": results["r0"]["leader"], "errors": []}
