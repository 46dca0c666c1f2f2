"""Runs seeded faults on a loaded seven-replica loopback cluster, and checks what its clients recorded."""

import argparse
import itertools
import json
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from fault.audit import read_consistency_proofs, read_final_state, save_receipts
from fault.bench_load import DEFAULT_RECORDED_COUNT, MEMBER_NAMES, RECORDED_MEMBERS, BenchLoad
from fault.checks import check_history
from fault.faults import DEFAULT_FAULT_NAMES, FAULT_NAMES, FaultInjector
from fault.history import History
from fault.overlapping_faults import OVERLAP_FAULT_NAMES, OverlapInjector
from fault.proxy import Network
from fault.recording_client import Recorder, load_verifier
from fault.stream_load import STREAM_MEMBERS, StreamLoad
from fault.workload import MEMBERS, Workload
from support.cluster import Cluster
from support.history import format_directories_option
from support.programs import find_free_ports, run_lemark, wait_until


@dataclass
class RunOptions:
    seed: int
    rate: int = 200
    duration: float | None = None  # Of the load, in seconds. No fault starts later.
    max_hold_seconds: float = 1
    max_recorded_count: int = DEFAULT_RECORDED_COUNT
    peer_timeout_ms: int | None = None
    overlaps_faults: bool = False  # Selects the faults of OverlapInjector, and adds StreamLoad.
    allows_misses: bool = False  # At a high rate, the bench's queues overflow without a majority.


def list_archives(cluster):
    return [cluster.directory / "archives" / name for name in ("first", "second")]


def start_cluster(cluster, rate, peer_timeout_ms, member_count):
    """Scales segments and snapshots to `rate`, so that a run seals, evicts and installs them."""
    archives = list_archives(cluster)
    settings = {
        # So that relays and shared blocks occur at low rates too.
        "max_direct_bytes_per_second": 200_000,
        "min_sharing_bytes_per_second": 20_000,
        "segment_bytes": min(rate * 1024, 64 << 20),
        "frame_cache_bytes": min(rate * 4096, 96 << 20),
        "history.segment_entry_count": min(1 << (2 * rate).bit_length(), 1 << 17),
        "history.local_retention_bytes": rate * 4096,
        "history.scrub_interval_ms": 1000,
        "snapshot_interval_entry_count": min(rate * 8, 400_000),
        "snapshot_catch_up_entry_count": min(rate * 4, 1_000_000),
    }
    if peer_timeout_ms:
        settings["peer_timeout_ms"] = peer_timeout_ms
    archives_option = format_directories_option(archives)
    layout = ["--replicas", 7, "--members", member_count, "--base-port", find_free_ports(3 * 7 + 2)[0]]
    cluster.start_all(*layout, archives_option, settings=settings)
    for archive in archives:
        archive.mkdir(parents=True)


def check_records(cluster, seed, bench_reports, allows_misses):
    history = History(load_verifier(cluster))
    for path in sorted(cluster.directory.glob("*.record")):
        history.add_file(path)
    proofs_path = cluster.directory / "proofs.record"
    read_consistency_proofs(cluster, proofs_path, history, seed)
    history.add_file(proofs_path)
    for report in bench_reports:
        is_missed = any(" missed " in failure for failure in report["failures"])
        if is_missed and not allows_misses:
            history.report_violation("answered", json.dumps(report["failures"]))
        is_correct = report["balances_correct"] and not report["wrong_answer_count"]
        if not is_correct or (report["validator_verdict"] == "invalid" and not cluster.expect_violation):
            history.report_violation("bench", json.dumps(report))
    totals = {
        name: sum(report[name] for report in bench_reports)
        for name in ("offered_count", "receipted_count", "missed_count", "read_count")
    }
    totals["failures"] = [failure for report in bench_reports for failure in report["failures"]]
    return check_history(history, is_exclusive=True) | {"seed": seed, "bench": totals}


def check_stored_files(cluster, injector, seed):
    """Stops the cluster, and audits each unedited data directory against receipts, and each archive."""
    assert cluster.get_pid("validator"), cluster.read_log("validator")[-8000:]
    if not injector.adversary_names:
        injector.check_live_verdict()
    names = sorted({replica.name for replica in injector.workload.replicas} - injector.edited_names)
    archives = list_archives(cluster)
    receipts_directory = cluster.directory / "receipts"
    save_receipts(cluster.directory / "clients.record", receipts_directory, seed)
    cluster.stop_all()
    options = ("--archive", archives[0], "--receipts", receipts_directory)
    audits = [(cluster.directory / "data" / name, *options) for name in names] + list(zip(archives))
    command = ("audit", "--genesis", cluster.genesis_path)
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda sources: run_lemark(*command, *sources, timeout=None), audits))


def check_traces(cluster, injector):
    """Only a power loss may leave a lost window, and only a bounded one."""
    report = cluster.validate_traces()
    assert len(report["lost_windows"]) <= injector.power_loss_count, report
    assert all(window["bounded"] for window in report["lost_windows"]), report
    for violation in report["violations"]:
        assert violation["charged_replica"] in injector.adversary_names, report
    unconfirmed_names = {replica["id"] for replica in report["replicas"] if replica["verdict"] == "partial"}
    assert unconfirmed_names <= injector.restored_signer_names | set(injector.adversary_names), report
    assert injector.attempted_attacks or not injector.adversary_names, "the adversary attempted no attack"


def wait_for_replay_flags(cluster):
    """Below format version 3, two replicas may both omit is_replay."""
    for name in cluster.get_replica_names():
        wait_until(lambda: cluster.get_metric(name, "lemark_format_version") >= 3, f"{name} has version 3")


def run_faults(cluster, fault_names, options):
    """Starts `cluster`, and returns the checker's report. The caller's tear_down validates the traces."""
    seed = options.seed
    stream_members = STREAM_MEMBERS if options.overlaps_faults else ()
    start_cluster(cluster, options.rate, options.peer_timeout_ms, len(MEMBER_NAMES) + len(stream_members))
    with ExitStack() as stack:
        network, recorder = Network(), Recorder(cluster.directory / "clients.record")
        stack.callback(network.stop_process)
        stack.callback(recorder.close_file)
        injector_type = OverlapInjector if options.overlaps_faults else FaultInjector
        injector = injector_type(cluster, network, recorder, seed, options.max_hold_seconds)
        injector.route_through_proxies()
        workload = injector.workload = Workload(cluster, recorder, seed)
        stack.callback(workload.stop_clients)
        workload.wait_for_commit()
        if stream_members:
            wait_for_replay_flags(cluster)
            stream_load = StreamLoad(cluster, workload.replicas, recorder, seed)
            stack.callback(stream_load.close_streams)

        bench_load = BenchLoad(cluster, options.rate, options.duration, options.max_recorded_count)
        stack.callback(bench_load.kill_processes)
        deadline = time.monotonic() + (options.duration or float("inf"))
        for fault_name in itertools.takewhile(lambda _: time.monotonic() < deadline, fault_names):
            injector.run_fault(fault_name)
            recorder.write_line({"type": "fault", "name": fault_name})

        # The audit refuses an empty archive.
        for archive in list_archives(cluster):
            wait_until(lambda: any(archive.glob(f"0*/{1:020}-*.manifest")), f"{archive} has a segment")
        injector.log_action("wait for the load to end")
        bench_reports = bench_load.collect_reports()
        workload.wait_for_commit()
        if stream_members:
            stream_load.wait_for_answers()
        workload.resolve_transfers()
        cluster.wait_until_healthy()
        injector.log_action("read the final state")
        read_final_state(cluster, recorder, workload, [*MEMBERS, *RECORDED_MEMBERS, *stream_members], seed)
        recorder.close_file()
        injector.log_action("check the records")
        report = check_records(cluster, seed, bench_reports, options.allows_misses)
    if options.overlaps_faults:
        report["restored_page_counts"] = injector.restored_page_counts
    if report["valid"]:
        injector.log_action("audit the ledger")
        check_stored_files(cluster, injector, seed)
        check_traces(cluster, injector)
    return report


def generate_fault_names(names, seed):
    """Every fault occurs once before any is repeated."""
    generator = random.Random(seed)
    while True:
        yield from generator.sample(names, len(names))


def main():
    parser = argparse.ArgumentParser(prog="scripts/run_faults.sh", description=__doc__)
    parser.add_argument("--rate", type=int, default=5000, help="transfers per second (default: 5000)")
    parser.add_argument("--duration", type=float, default=120, help="seconds of load (default: 120)")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults (default: 1)")
    parser.add_argument(
        "--hold", type=float, default=3, help="most seconds that a fault is held (default: 3)"
    )
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=FAULT_NAMES,
        default=DEFAULT_FAULT_NAMES,
        metavar="FAULT",
        help=f"default: all of {', '.join(DEFAULT_FAULT_NAMES)}",
    )
    parser.add_argument("--adversary", action="store_true", help="add the fault bad_replica")
    parser.add_argument(
        "--overlap", action="store_true", help=f"run these faults instead: {', '.join(OVERLAP_FAULT_NAMES)}"
    )
    parser.add_argument("--allow-misses", action="store_true", help="accept unanswered requests of the bench")
    parser.add_argument(
        "--recorded-count",
        type=int,
        default=DEFAULT_RECORDED_COUNT,
        help=f"most transfers of the load that the checker reads (default: {DEFAULT_RECORDED_COUNT})",
    )
    parser.add_argument(
        "--peer-timeout-ms", type=int, help="raise it if a busy host starves the proxy (default: lemarkd's)"
    )
    options = parser.parse_args()
    fault_names = [*options.faults, "bad_replica"] if options.adversary else options.faults
    if options.overlap:
        fault_names = OVERLAP_FAULT_NAMES
    run_options = RunOptions(
        options.seed,
        options.rate,
        options.duration,
        options.hold,
        options.recorded_count,
        options.peer_timeout_ms,
        options.overlap,
        options.allow_misses,
    )
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="faults-")))
    print(f"The cluster is in {cluster.directory}, which is kept if the run fails", flush=True)
    try:
        report = run_faults(cluster, generate_fault_names(fault_names, options.seed), run_options)
        print(json.dumps(report, indent=2), flush=True)
    finally:
        cluster.tear_down()
    print("The traces of the correct replicas are valid")
    if report["valid"]:
        shutil.rmtree(cluster.directory)
    return 0 if report["valid"] else 1


if __name__ == "__main__":
    sys.exit(main())
