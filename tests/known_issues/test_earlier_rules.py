"""A ledger of release 1.2.0 is upgraded, and governors have not activated rules version 3."""

import pytest

from lemark import LemarkError, PermissionDeniedError, Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.governance import apply_change
from support.known_issues import require_setup
from support.ledger_stages import finish_upgrade
from support.messages import MessageSender, format_message, generate_uetr
from support.payments import get_current_time
from support.previous_release import restart_processes, start_release_cluster
from support.programs import run_lemark, wait_until
from support.raw_client import RawClient

pytestmark = pytest.mark.own_assertion


@pytest.fixture
def cluster(tmp_path):
    with start_release_cluster(tmp_path / "cluster") as cluster:
        restart_processes(cluster, "r1", "r2")
        finish_upgrade(cluster, "upgraded")
        yield cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replica makes the refusal retryable")
def test_queue_request_gets_a_final_refusal_with_rules_version_1(cluster):
    client = cluster.connect_client("bank01", timeout=5)
    with pytest.raises(LemarkError) as refusal:
        client.submit_transfer(Transfer("a", "bank01", "bank02", 1, "EUR", get_current_time(), mode="queue"))
    assert isinstance(refusal.value, PermissionDeniedError)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the leaf does not show when it was submitted")
def test_wrong_agent_of_a_backdated_transfer_is_a_mismatch_with_rules_version_2(cluster, tmp_path):
    apply_change(cluster, "--rules-version", 2)
    sender, created_at = MessageSender(cluster, tmp_path), get_current_time()
    payload = format_message("M", [sender.format_transaction(generate_uetr())]).encode()
    # From this change on, the payload's creditor agent is the debtor.
    apply_change(cluster, "--bic=bank02=", f"--bic=bank01={sender.bics['bank02']}")
    # A transfer that is alone in its batch has no salt, which shows that it has not waited.
    transfers = [Transfer(name, "bank01", "bank02", 100, "EUR", created_at, payload=payload) for name in "ab"]
    client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    encoded_transfers = [encode_transfer("bank01", transfer, created_at) for transfer in transfers]
    batch = sign_batch(client.configuration.origin, "bank01", client.key, encoded_transfers)
    wait_until(lambda: client.submit_batches(batch)[-1].receipts, "the batch has receipts")
    path = tmp_path / "evidence"
    cluster.run_command("evidence", "export", "--member", "bank01", "--reference", "a", "--output", path)
    result = run_lemark("evidence", "verify", path, "--genesis", cluster.genesis_path, check=False)
    require_setup(result.returncode != 0 or "NOT COMPARED" in result.stdout, result)
    assert result.returncode != 0, result.stdout
