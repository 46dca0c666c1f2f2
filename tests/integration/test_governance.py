"""Changes of members, keys and caps on a running cluster."""

import shutil
from datetime import datetime, timedelta, timezone

import pytest

from support.governance import (
    apply_change,
    generate_party_key,
    propose_change,
    run_transfer,
    sign_proposal,
    start_without_history,
    verify_receipt_file,
)


def get_configuration(cluster):
    return cluster.run_json("governance", "show")


def test_too_few_signatures_change_nothing(cluster):
    path = propose_change(cluster, "--suspend-member", "bank01", signers=["governor1"])
    result = cluster.run_command("governance", "submit", path, check=False)
    assert result.returncode != 0 and "1 of the 2 required" in result.stderr
    result = cluster.run_command("governance", "sign", path, "--as", "bank02", check=False)
    assert "not a governor" in result.stderr
    assert get_configuration(cluster)["number"] == 0
    assert "SETTLED" in run_transfer(cluster, "bank01", "bank02").stdout


def test_separate_signatures_merge_and_cannot_be_replayed(cluster, tmp_path):
    first = propose_change(cluster, "--suspend-member", "bank01", signers=[])
    stale = propose_change(cluster, "--suspend-member", "bank02")
    second = shutil.copy(first, tmp_path / "copy.toml")
    sign_proposal(cluster, first, ["governor1"])
    sign_proposal(cluster, second, ["governor3"])
    assert cluster.run_json("governance", "submit", first, second)["configuration_number"] == 1
    assert "suspended" in run_transfer(cluster, "bank01", "bank02").stderr
    assert "AC06" in run_transfer(cluster, "bank02", "bank01").stdout

    assert apply_change(cluster, "--resume-member", "bank01") == 2
    assert cluster.run_json("governance", "submit", first, second)["configuration_number"] == 2
    assert "another proposal" in cluster.run_command("governance", "submit", stale, check=False).stderr
    assert "SETTLED" in run_transfer(cluster, "bank01", "bank02").stdout


@pytest.mark.sanitizer
def test_admitted_member_pays_within_its_cap(cluster, tmp_path):
    key_path, public_path = generate_party_key(tmp_path, "member", "newbank")
    shutil.copy(key_path, cluster.directory / "keys")
    apply_change(cluster, "--add", public_path, "--add-currency", "CHF:2", "--debit-cap", "newbank:CHF=10.00")
    receipt_path = tmp_path / "receipt"
    run_transfer(
        cluster, "newbank", "bank01", "--receipt", receipt_path, amount=10, currency="CHF", check=True
    )
    assert "AM04" in run_transfer(cluster, "newbank", "bank01", amount="0.01", currency="CHF").stdout

    assert "SETTLED" in verify_receipt_file(cluster, receipt_path).stdout
    (cluster.directory / "history.txt").unlink()
    assert "history export" in verify_receipt_file(cluster, receipt_path).stderr
    cluster.run_command("history", "export", "--output", tmp_path / "history")
    assert "SETTLED" in verify_receipt_file(cluster, receipt_path, tmp_path / "history").stdout


def test_frozen_and_rotated_member_key_is_refused(cluster, tmp_path):
    run_transfer(cluster, "bank01", "bank02", "--reference", "once", check=True)
    cluster.run_command("governance", "freeze", "--as", "bank01")
    assert "suspended" in run_transfer(cluster, "bank01", "bank02").stderr

    key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
    apply_change(cluster, "--rotate-key", public_path, "--resume-member", "bank01")
    result = run_transfer(cluster, "bank01", "bank02")
    assert result.returncode != 0 and "belongs to no party" in result.stderr

    shutil.copy(key_path, cluster.directory / "keys")
    assert "SETTLED" in run_transfer(cluster, "bank01", "bank02", "--reference", "once").stdout
    assert cluster.run_json("balance", "--account", "bank01", "--currency", "EUR")["balance_minor"] == -100


def test_rotated_governor_key_cannot_sign(cluster, tmp_path):
    key_path, public_path = generate_party_key(tmp_path, "governor", "governor1")
    apply_change(cluster, "--rotate-key", public_path, "--remove-party", "governor3")
    path = propose_change(cluster, "--governor-threshold", 1, signers=["governor2"])
    for signer in ("governor1", "governor3"):
        assert (
            "not a governor"
            in cluster.run_command("governance", "sign", path, "--as", signer, check=False).stderr
        )
    shutil.copy(key_path, cluster.directory / "keys")
    sign_proposal(cluster, path, ["governor1"])
    cluster.run_command("governance", "submit", path)
    assert get_configuration(cluster)["governor_threshold"] == 1


def test_unimplemented_rules_version_is_not_activated(cluster):
    path = propose_change(cluster, "--rules-version", 4)
    assert "upgrade it first" in cluster.run_command("governance", "submit", path, check=False).stderr
    assert get_configuration(cluster)["rules_version"] == 3


def test_running_clients_follow_a_change(cluster, tmp_path):
    python_client = cluster.connect_client("bank01")
    apply_change(cluster, "--debit-cap", "bank01:EUR=5.00")
    (cluster.directory / "history.txt").unlink()
    assert "AM04" in run_transfer(cluster, "bank01", "bank02", amount="5.01").stdout
    run_transfer(cluster, "bank01", "bank02", "--reference", "after", check=True)
    assert python_client.get_status("after").receipt.is_settled
    assert python_client.configuration.number == 1


def test_lagging_replica_does_not_refuse_a_new_member(cluster, tmp_path):
    key_path, public_path = generate_party_key(tmp_path, "member", "newbank")
    shutil.copy(key_path, cluster.directory / "keys")
    cluster.kill_replicas("r2")
    apply_change(cluster, "--add", public_path)
    cluster.kill_replicas("r0", "r1")
    start_without_history(cluster, "r2")
    arguments = ["balance", "--account", "newbank", "--currency", "EUR", "--replica", "r2"]
    result = cluster.run_command(*arguments, "--timeout", 2, check=False)
    assert "timed out" in result.stderr
    cluster.start_replica("r0")
    assert cluster.run_json(*arguments)["balance_minor"] == 0


def test_second_time_reset_on_one_base_is_stale(cluster):
    times = (datetime.now(timezone.utc) + timedelta(hours=hours) for hours in (2, 1))
    first, second = [propose_change(cluster, "--reset-ledger-time", time.isoformat()) for time in times]
    for _ in range(2):
        cluster.run_command("governance", "submit", first)
    assert "another proposal" in cluster.run_command("governance", "submit", second, check=False).stderr
