"""The faults that a host injects into its own replica. Every replica host calls inject_fault."""

import json
import math
import random
import signal
import time
from collections.abc import Callable
from datetime import datetime

from harness.common import Report, fetch_metrics, wait_until
from multisite.deployment import HEALTH_TIMEOUT_SECONDS, Replica, find_leader
from multisite.layout import Port
from multisite.run import Run

# The hosts agree on the leader this long before the fault.
SELECTION_SECONDS = 0.5
# A starved replica runs for a fifth of the time, as under a CPU quota.
STARVED_RUN_SECONDS = 0.02
STARVED_PAUSE_SECONDS = 0.08
# A preempted one runs for half of the time, in random slices, as beside other tenants.
MEAN_PREEMPTION_SECONDS = 0.01
CHAIN_INTERVAL_SECONDS = 20
# Below the default election timeout, so that the leader keeps appending.
TAIL_GROWTH_SECONDS = 0.25


def share_statuses(run: Run, replica: Replica, barrier: str) -> Report:
    """Repeats until a replica leads."""
    for attempt in range(100):
        status = replica.fetch_status()
        statuses = run.exchange.share_value(f"{barrier} {attempt}", status, replicas_only=True)
        if find_leader(statuses):
            return statuses
        time.sleep(0.1)
    raise RuntimeError(f"no replica leads at the barrier '{barrier}'")


def list_followers(run: Run, leader: str) -> list[str]:
    return [host.name for host in run.layout.replica_hosts if host.name != leader]


def is_target(run: Run, target: str, leader: str) -> bool:
    return {"leader": run.host.name == leader, "follower": run.host.name == list_followers(run, leader)[0],
            "site": run.host.site == run.layout.get_host(leader).site, "all": True}[target]


def restore_after_fault(run: Run, replica: Replica) -> None:
    if run.point.case.fault_duration:
        run.sleep_until(run.point.case.get_fault_end())
        replica.start_process()


def kill_replica(run: Run, replica: Replica) -> None:
    replica.kill_process()
    restore_after_fault(run, replica)


def pause_replica(run: Run, replica: Replica) -> None:
    replica.send_signal(signal.SIGSTOP)
    restore_after_fault(run, replica)


def transfer_leadership(run: Run, replica: Replica) -> None:
    run.run_as_operator("replica", "transfer-leadership")


def delay_syncs(run: Run, replica: Replica) -> None:
    replica.slow_sync_path.touch()
    run.sleep_until(run.point.case.get_fault_end())
    replica.slow_sync_path.unlink()


def repeat_pauses(run: Run, replica: Replica, draw_seconds: Callable[[], tuple[float, float]]) -> None:
    """`draw_seconds` returns the lengths of the next pause, and of the time after it."""
    while time.monotonic() < run.start_time + run.point.case.get_fault_end():
        for number, seconds in zip((signal.SIGSTOP, signal.SIGCONT), draw_seconds()):
            replica.send_signal(number)
            time.sleep(seconds)


def starve_replica(run: Run, replica: Replica) -> None:
    repeat_pauses(run, replica, lambda: (STARVED_PAUSE_SECONDS, STARVED_RUN_SECONDS))


def preempt_replica(run: Run, replica: Replica) -> None:
    repeat_pauses(run, replica, lambda: (random.expovariate(1 / MEAN_PREEMPTION_SECONDS),
                                         random.expovariate(1 / MEAN_PREEMPTION_SECONDS)))


ACTIONS = {"killed": kill_replica, "paused": pause_replica, "handover": transfer_leadership,
           "slow-sync": delay_syncs, "starved": starve_replica, "preempted": preempt_replica}


def kill_leader_with_tail(run: Run, replica: Replica, leader: str) -> None:
    """A majority pauses, so that the leader's entries stay uncommitted, and resumes when the leader dies."""
    majority_size = len(run.layout.replica_hosts) // 2 + 1
    if run.host.name in list_followers(run, leader)[-majority_size:]:
        replica.send_signal(signal.SIGSTOP)
    time.sleep(TAIL_GROWTH_SECONDS)
    if run.host.name == leader:
        return replica.kill_process()
    time.sleep(0.02)  # The hosts' start times differ by up to a one-way delay.
    replica.send_signal(signal.SIGCONT)


def stop_lagging_replica(run: Run, replica: Replica) -> None:
    if is_target(run, "follower", find_leader(share_statuses(run, replica, "lag"))):
        replica.kill_process()


def measure_catch_up(run: Run, replica: Replica, leader: str, commit_index: float) -> Report:
    """Starts the replica. It has caught up once it is past `commit_index`, and level with `leader`."""
    leader_address = run.layout.get_host(leader).format_address(Port.METRICS)
    start_time = time.monotonic()
    replica.start_process()
    figures: Report = {}

    def record_progress() -> bool:
        metrics = replica.fetch_metrics()
        seconds = time.monotonic() - start_time
        peer_index = fetch_metrics(leader_address).get("lemark_commit_index", math.inf)
        # The metrics are sampled, so half a second of the load counts as no lag.
        if metrics.get("commit_index", 0) >= max(peer_index - run.point.load / 2, commit_index):
            figures.setdefault("caught_up_seconds", round(seconds, 2))
            for name, metric in (("voting_seconds", "is_ready"), ("healthy_seconds", "is_healthy")):
                if metrics[metric]:
                    figures.setdefault(name, round(seconds, 2))
        return len(figures) == 3

    wait_until(record_progress, f"{run.host.name} has caught up", HEALTH_TIMEOUT_SECONDS)
    return figures


def inject_fault_chain(run: Run, replica: Replica) -> None:
    """After the burst, kills two leaders, and then a leader's site beside a survivor with slow syncs."""
    for step, target in enumerate(("leader", "leader", "site"), 1):
        start_seconds = run.point.case.fault_start + step * CHAIN_INTERVAL_SECONDS
        run.sleep_until(start_seconds - SELECTION_SECONDS)
        leader = find_leader(share_statuses(run, replica, f"chain {step}"))
        leader_site = run.layout.get_host(leader).site
        run.sleep_until(start_seconds)
        if is_target(run, target, leader):
            replica.kill_process()
        elif target == "site" and run.host == next(
                host for host in run.layout.replica_hosts if host.site != leader_site):
            replica.slow_sync_path.touch()
        run.sleep_until(start_seconds + CHAIN_INTERVAL_SECONDS / 2)
        replica.slow_sync_path.unlink(missing_ok=True)
        replica.start_process()


def inject_fault(run: Run, replica: Replica) -> Report:
    """Returns the figures that this host measured."""
    case = run.point.case
    if not case.fault and not case.lag:
        return {}
    run.sleep_until(case.fault_start - SELECTION_SECONDS)
    statuses = share_statuses(run, replica, "fault")
    leader = find_leader(statuses)
    run.sleep_until(case.fault_start)
    if case.lag:
        is_lagging = replica.is_stopped() and run.host.site != case.lost_site
        return measure_catch_up(run, replica, leader, statuses[leader]["commit_index"]) if is_lagging else {}
    if case.fault == "long-tail":
        kill_leader_with_tail(run, replica, leader)
    elif case.fault == "chain":
        inject_fault_chain(run, replica)
    elif is_target(run, case.target, leader) and not replica.is_stopped():
        ACTIONS[case.fault](run, replica)
    return {"fault_leader": leader, "fault_term": statuses[leader]["term"]}


def measure_tail(run: Run, leader: str, old_term: int) -> Report:
    """Reads this host's trace for the old leader's last tail, or a new leader's time to its first commit."""
    output = run.run_lemark("trace", "dump", f"traces/{run.host.name}", "--json",
                            "--step=become_leader,append_frame,advance_commit")
    figures: Report = {}
    election_times = {}
    for event in map(json.loads, output.splitlines()):
        state = event["state"]
        if state["role"] != "leader" or state["term"] < old_term:
            continue
        if state["term"] == old_term:
            figures["tail_length"] = state["last_index"] - state["commit_index"]
        elif event["step"] == "become_leader":
            election_times[state["term"]] = datetime.fromisoformat(event["time"])
        elif event["step"] == "advance_commit" and run.host.name != leader:
            elapsed = datetime.fromisoformat(event["time"]) - election_times[state["term"]]
            return {"new_term": state["term"], "first_certificate_ms": elapsed.total_seconds() * 1000}
    return figures
