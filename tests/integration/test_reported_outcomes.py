"""A client reports each payment that it has made, once, also if another part of the call fails."""

import json
import os
import uuid
from datetime import datetime, timedelta, timezone

import pytest

from lemark import InvalidArgumentError, Transfer, UnavailableError, submitter, transfer_list
from lemark.submission import Submission
from lemark.v1 import ledger_pb2
from support.governance import run_transfer
from support.recovery import back_up_replica, recover_ledger


def create_transfer(reference=None, amount_minor=100, age=timedelta()):
    created_at = datetime.now(timezone.utc) - age
    return Transfer(reference or str(uuid.uuid4()), "bank01", "bank02", amount_minor, "EUR", created_at)


def create_refused_transfer(client):
    original = create_transfer()
    assert client.submit_transfer(original).is_settled
    return create_transfer(original.reference, 200, timedelta(days=30))


def count_payments(cluster):
    return cluster.run_json("balance", "--account", "bank02", "--currency", "EUR")["sequence"]


def test_error_of_a_list_has_the_receipts_of_the_other_transfers(shared_cluster):
    client = shared_cluster.connect_client("bank01")
    transfers = [create_transfer(), create_refused_transfer(client), create_transfer()]
    with pytest.raises(InvalidArgumentError, match="2 have settled.* index 1: .*other content") as caught:
        client.submit_transfers(transfers)
    first, refusal, last = caught.value.results
    assert isinstance(refusal, InvalidArgumentError)
    assert [item.receipt.transfer.reference for item in (first, last)] == [
        item.reference for item in transfers[::2]
    ]


def test_permanent_error_of_a_list_does_not_hide_an_unknown_outcome(shared_cluster, monkeypatch):
    client = shared_cluster.connect_client("bank01")
    refused, lost = create_refused_transfer(client), create_transfer()
    set_result = Submission.set_result

    def lose_result(submission, result):
        set_result(submission, UnavailableError("lost") if submission.reference == lost.reference else result)

    monkeypatch.setattr(Submission, "set_result", lose_result)
    with pytest.raises(UnavailableError) as caught:
        client.submit_transfers([refused, lost])
    assert list(map(type, caught.value.results)) == [InvalidArgumentError, UnavailableError]


def test_list_returns_no_receipt_that_a_recovery_has_revoked(cluster, tmp_path, monkeypatch):
    client = cluster.connect_client("bank01")
    index = client.submit_transfer(create_transfer()).receipt.index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", index)
    send_transfers = transfer_list._send_transfers

    def send_and_recover(*arguments):
        results = send_transfers(*arguments)
        cluster.stop_all()
        recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
        assert client.get_balance("bank01", "EUR").sequence == 1
        return results

    monkeypatch.setattr(transfer_list, "_send_transfers", send_and_recover)
    with pytest.raises(UnavailableError, match="revoked its receipt"):
        client.submit_transfers([create_transfer()])


@pytest.mark.parametrize("is_refused", [False, True])
@pytest.mark.parametrize("copy_count", [1, 2])
def test_one_answer_of_a_retried_batch_is_no_replay(shared_cluster, monkeypatch, copy_count, is_refused):
    client = shared_cluster.connect_client("bank01")
    client.submit_transfer(create_transfer())
    send_batch = submitter.Submitter._send_batch

    def refuse_batch(*arguments):
        monkeypatch.undo()
        used_references = [{"offset": offset} for offset in range(copy_count)]
        return ledger_pb2.SubmitResponse(error={"code": "UNAVAILABLE"}, used_references=used_references)

    def lose_answer(*arguments):
        monkeypatch.setattr(submitter.Submitter, "_send_batch", refuse_batch if is_refused else send_batch)
        send_batch(*arguments)
        raise UnavailableError("the answer is lost")

    monkeypatch.setattr(submitter.Submitter, "_send_batch", lose_answer)
    answers = client.submit_transfers([create_transfer()] * copy_count)
    assert [answer.is_replay for answer in answers] == [False, True][:copy_count]


def test_only_attempt_that_executes_despite_a_stale_lookup_is_no_replay(shared_cluster, monkeypatch):
    client = shared_cluster.connect_client("bank01")
    client.submit_transfer(create_transfer())
    send_batch = submitter.Submitter._send_batch

    def refuse_executed_batch(*arguments):
        monkeypatch.undo()
        assert send_batch(*arguments).receipts
        return ledger_pb2.SubmitResponse(error={"code": "UNAVAILABLE"}, is_lookup_stale=True)

    def require_lookup(*arguments):
        monkeypatch.setattr(submitter.Submitter, "_send_batch", refuse_executed_batch)
        return ledger_pb2.SubmitResponse(error={"code": "UNAVAILABLE"}, used_references=[{"offset": 0}])

    monkeypatch.setattr(submitter.Submitter, "_send_batch", require_lookup)
    transfer = create_transfer()
    assert [client.submit_transfer(transfer).is_replay for _ in range(2)] == [False, True]


def test_unusable_receipt_path_is_refused_before_the_payment(shared_cluster, tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "target")
    os.mkfifo(tmp_path / "fifo")
    payment_count = count_payments(shared_cluster)
    for name in ("link", "fifo", "x" * 250):
        assert run_transfer(shared_cluster, "bank01", "bank02", "--receipt", tmp_path / name).returncode == 1
    assert count_payments(shared_cluster) == payment_count


def test_outcome_is_reported_if_its_receipt_cannot_be_written(shared_cluster, tmp_path):
    options = ("--reference", uuid.uuid4().hex, "--receipt", tmp_path / "receipt", "--json")
    run_transfer(shared_cluster, "bank01", "bank02", *options, check=True)
    (tmp_path / "receipt.duplicate").mkdir()
    result = run_transfer(shared_cluster, "bank01", "bank02", *options, amount="2.00")
    assert result.returncode == 3
    report = json.loads(result.stdout)
    assert report["reason_code"] == "AM05" and "receipt_error" in report and "receipt_file" not in report
    assert f"receipt get --transaction-id {report['transaction_id']}" in result.stderr


def test_output_replaces_no_checkpoint_proof_or_journal(shared_cluster, tmp_path):
    checkpoint, proof, journal, genesis = (tmp_path / name for name in ("c", "p", "r.journal", "g"))
    for _ in range(2):
        shared_cluster.run_command("checkpoint", "get", "--output", checkpoint)
        shared_cluster.run_command("checkpoint", "prove", checkpoint, checkpoint, "--output", proof)
    journal.write_bytes(b"\x01")
    genesis.write_text("# Edited.\n" + shared_cluster.genesis_path.read_text(), newline="\r\n")
    for path in (checkpoint, proof, journal, genesis):
        assert "would replace" in run_transfer(shared_cluster, "bank01", "bank02", "--receipt", path).stderr
