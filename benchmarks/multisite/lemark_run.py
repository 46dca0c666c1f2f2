"""The phases of one run of Lemark. Every host goes through all of them."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.common import Report
from multisite.deployment import Replica, distribute_genesis, fetch_verdict, find_leader, start_validator
from multisite.faults import inject_fault, measure_tail, stop_lagging_replica
from multisite.generators import START_DELAY_SECONDS, Generators, build_fill_options, build_load_options
from multisite.host_usage import measure_host_usage
from multisite.run import Run
from multisite.time_table import sample_host

# A replica host whose process starts again after one of these barriers has lost power during the load.
LOAD_BARRIERS = ("start", "finished")


def deploy_ledger(run: Run, replica: Replica | None) -> None:
    case = run.point.case
    distribute_genesis(run)
    if run.host == run.layout.coordinator:
        start_validator(run)
    if replica:
        replica.write_config()
    run.exchange.share_value("configured")
    if replica:
        replica.start_process()
        replica.wait_until_healthy()
    leader = find_leader(run.exchange.share_value("healthy", replica and replica.fetch_status()))
    if run.host.name == case.leader != leader:
        run.run_as_operator("replica", "transfer-leadership", "--to", case.leader)
    run.exchange.share_value("placed")
    if replica and run.host.site == case.lost_site:
        replica.kill_process()


def create_lag(run: Run, replica: Replica | None) -> None:
    run.exchange.share_value("accounts")
    if replica:
        stop_lagging_replica(run, replica)
    generators = Generators(run, "fill", build_fill_options(run))
    generators.wait_for_state("ready")
    run.exchange.share_value("fill")
    generators.release_processes()
    generators.wait_for_state("finished")
    for report in generators.collect_reports():
        if report["failures"]:
            raise RuntimeError(f"the fill failed; lower fill-rate: {report['failures']}")


def apply_load(run: Run, replica: Replica | None, generators: Generators) -> Report:
    run.exchange.share_value("ready")
    statuses = run.exchange.share_value("start", replica and replica.fetch_status())
    generators.release_processes()
    run.start_time = time.monotonic() + START_DELAY_SECONDS
    if run.host == run.layout.coordinator or not run.options.one_host:
        print(f"the load starts at Unix time {time.time() + START_DELAY_SECONDS:.3f}, "
              f"led by {find_leader(statuses)}", file=sys.stderr, flush=True)
    with ThreadPoolExecutor() as pool:
        usage = pool.submit(measure_host_usage, run)
        samples = pool.submit(sample_host, run)
        figures = inject_fault(run, replica) if replica else {}
    run.sleep_until(run.point.case.duration)
    generators.wait_for_state("finished")
    return {"initial_statuses": statuses, "figures": figures} | usage.result() | samples.result()


def run_lemark(run: Run, is_resumed: bool) -> Report:
    """Returns this host's part of the result."""
    replica = Replica(run) if run.host in run.layout.replica_hosts else None
    if not is_resumed:
        deploy_ledger(run, replica)
    generators = Generators(run, "load", build_load_options(run))
    if replica and is_resumed:
        result: Report = {"figures": {}}
        replica.start_process()
    else:
        generators.wait_for_state("ready")
        if run.point.case.lag:
            create_lag(run, replica)
        result = apply_load(run, replica, generators)
    run.exchange.share_value("finished")
    result["final_statuses"] = run.exchange.share_value("sampled", replica and replica.fetch_status())
    if replica:
        replica.start_process()
        replica.wait_until_healthy()
        if run.point.case.fault == "long-tail":
            figures = result["figures"]
            figures |= measure_tail(run, figures["fault_leader"], figures["fault_term"])
    run.exchange.share_value("restored")
    result["generators"] = generators.collect_reports()
    run.exchange.share_value("balances")
    if run.host == run.layout.coordinator:
        result["verdict"] = fetch_verdict(run)
    run.exchange.share_value("validated", replica and replica.fetch_status())
    return result
