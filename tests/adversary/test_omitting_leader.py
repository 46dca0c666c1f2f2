"""r0 is `lemark-adversary`. It leads and commits entries, but delays batches or omits other work."""

from datetime import timedelta

import pytest
from attack_support import Load, count_events, lead_with_attack, transfer_leadership

from support.governance import apply_change, propose_change, run_transfer
from support.payments import get_current_time
from support.programs import wait_until

CORRECT_NAMES = ["r1", "r2"]


def repeat_until_deposed(cluster, run_step):
    """On a loaded host, an ordinary election can end the term of r0 before the complaints do."""

    def is_deposed():
        transfer_leadership(cluster, "r0")
        run_step()
        return count_events(cluster, CORRECT_NAMES, "leader_ignored_clients")

    wait_until(is_deposed, "the followers replace r0")


def test_leader_that_delays_every_batch_is_replaced(cluster):
    with lead_with_attack(cluster, "delay_batches"):
        repeat_until_deposed(
            cluster, lambda: run_transfer(cluster, "bank01", "bank02", "--timeout=100", check=True)
        )


@pytest.mark.parametrize("attack", ["omit_snapshot_markers", "omit_snapshot_attestations"])
def test_leader_that_omits_snapshots_is_replaced(start_cluster, attack):
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 500})
    with lead_with_attack(cluster, attack), Load(cluster) as load:
        repeat_until_deposed(cluster, load.wait_for_batches)
        count = count_events(cluster, CORRECT_NAMES, "snapshot_certified")
        wait_until(
            lambda: count_events(cluster, CORRECT_NAMES, "snapshot_certified") > count,
            "the next leader certifies a snapshot",
        )


@pytest.mark.parametrize("attack", ["postpone_proposals", "refuse_proposals", "feign_proposals"])
def test_leader_cannot_prevent_the_freeze_of_a_key(cluster, attack):
    with lead_with_attack(cluster, attack):
        cluster.run_command("governance", "freeze", "--as", "bank01", "--timeout", 100)
        assert count_events(cluster, ["r0"], f"attempted_{attack}")
        assert "suspended" in run_transfer(cluster, "bank01", "bank02").stderr


def test_followers_replace_a_leader_that_omits_a_reset_of_ledger_time(cluster):
    reset_time = get_current_time() + timedelta(hours=1)
    path = propose_change(cluster, "--reset-ledger-time", reset_time.isoformat())
    with lead_with_attack(cluster, "postpone_proposals"):
        cluster.run_command("governance", "submit", path, "--timeout", 10, check=False)
        assert count_events(cluster, ["r1", "r2"], "leader_ignored_clients")
        assert cluster.run_json("governance", "submit", path, "--timeout", 100)["configuration_number"] == 1
        assert count_events(cluster, ["r0"], "attempted_postpone_proposals")


def test_followers_replace_a_leader_that_omits_a_promotion(start_cluster):
    cluster = start_cluster(replicas=4)
    apply_change(cluster, "--demote-replica", "r3", "--allow-site-majority")
    path = propose_change(cluster, "--promote-replica", "r3", "--allow-site-majority")
    with lead_with_attack(cluster, "postpone_proposals"):
        cluster.run_command("governance", "submit", path, "--timeout", 10, check=False)
        assert count_events(cluster, ["r1", "r2"], "leader_ignored_clients")
        assert cluster.run_json("governance", "submit", path, "--timeout", 100)["configuration_number"] == 2
        assert count_events(cluster, ["r0"], "attempted_postpone_proposals")


def test_replica_cannot_feign_the_freeze_of_a_suspended_member(cluster):
    apply_change(cluster, "--suspend-member", "bank01")
    resumption_path = propose_change(cluster, "--resume-member", "bank01")
    with lead_with_attack(cluster, "feign_proposals"):
        cluster.run_command("governance", "freeze", "--as", "bank01", "--timeout", 100)
    assert "was frozen" in cluster.run_command("governance", "submit", resumption_path, check=False).stderr
