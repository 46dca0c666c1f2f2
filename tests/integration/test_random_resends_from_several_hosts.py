"""Seeded payments settle once, however they are resent, and every report agrees with the ledger."""

import os

import pytest

from support.messages import create_other_host
from support.resend_scenarios import FaultScenario, Host, InterfaceScenario, Scenario

MESSAGE_COUNT = 10
FAULT_SEEDS = range(int(os.environ.get("LEMARK_RESEND_SEED_COUNT", "3")))
SNAPSHOT_SETTINGS = {"snapshot_interval_entry_count": 50, "snapshot_catch_up_entry_count": 50}


@pytest.mark.parametrize("seed", FAULT_SEEDS)
def test_each_payment_settles_once_across_faults_and_a_recovery(start_cluster, tmp_path, seed):
    cluster = start_cluster(settings=SNAPSHOT_SETTINGS)
    scenario = FaultScenario(cluster, [Host(create_other_host(cluster), tmp_path) for _ in range(2)], seed)
    faults = [scenario.change_window, scenario.wipe_replica, scenario.change_window]
    for index, fault in enumerate(scenario.random.sample(faults, len(faults))):
        scenario.run_message(f"M{index}")
        fault()
    messages = {
        f"R{index}": [scenario.generate_payment() for _ in range(scenario.random.choice([1, 3, 12]))]
        for index in range(5)
    }
    scenario.run_revoked_tail(messages, tmp_path / "backup")
    for message in scenario.random.sample(list(messages.items()), len(messages)):
        scenario.resend_after_recovery(*message)
    scenario.run_message("last")
    scenario.check_answers()


@pytest.mark.parametrize("seed", range(1, 2 + len(FAULT_SEEDS)))
def test_each_payment_settles_once_and_every_report_agrees_with_the_ledger(cluster, tmp_path, seed):
    scenario = Scenario(cluster, [Host(create_other_host(cluster), tmp_path) for _ in range(2)], seed)
    for index in range(MESSAGE_COUNT):
        scenario.run_message(f"M{index}")
    scenario.check_answers()


@pytest.mark.parametrize("seed", range(100, 99 + len(FAULT_SEEDS)))
def test_each_payment_settles_once_across_interfaces_and_a_reset_of_time(start_cluster, tmp_path, seed):
    cluster = start_cluster(settings=SNAPSHOT_SETTINGS)
    hosts = [Host(create_other_host(cluster), tmp_path) for _ in range(2)]
    scenario, messages = InterfaceScenario(cluster, hosts, seed), {}
    for index, fault in enumerate(scenario.random.sample([scenario.change_window, scenario.reset_time], 2)):
        scenario.run_message(f"M{index}")
        messages[f"O{index}"] = [scenario.generate_payment() for _ in range(3)]
        scenario.send_original(f"O{index}", messages[f"O{index}"])
        scenario.resend_through_other_interfaces()
        fault()
        for message in messages.items():
            scenario.resend_at_random(*message)
        scenario.resend_through_other_interfaces()
    revoked_messages = {f"R{index}": [scenario.generate_payment() for _ in range(3)] for index in range(2)}
    scenario.run_revoked_tail(revoked_messages, tmp_path / "backup")
    for message in revoked_messages.items():
        scenario.resend_after_recovery(*message)
    scenario.resend_through_other_interfaces()
    scenario.check_statuses()
    scenario.check_answers()
