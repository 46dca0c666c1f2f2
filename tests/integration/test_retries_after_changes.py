"""A payment that has settled keeps its answer after a change of BICs, a time reset or a suspension."""

import csv
import json
from datetime import timedelta

import pytest

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.clock_steps import restart_with_fake_clock, send_future_transfer
from support.fake_clock import FakeClock
from support.gateway import Gateway
from support.governance import apply_change, reset_ledger_time, run_transfer
from support.messages import MessageSender, format_message, generate_uetr, list_codes
from support.payments import CSV_HEADER, format_pacs008, get_current_time, load_bics
from support.raw_client import RawClient

PAYMENT = {"creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}


def move_bic(cluster, holder="bank03", bic=None):
    """Gives the BIC of bank02 to `holder`, or to nobody."""
    holder_options = ("--bic", f"{holder}={bic or load_bics(cluster)['bank02']}") if holder else ()
    apply_change(cluster, "--bic", "bank02=OTHRDEFFXXX", *holder_options)


def write_payload(cluster, directory):
    bics, path = load_bics(cluster), directory / "payload.xml"
    path.write_text(format_pacs008(bics["bank01"], bics["bank02"], {"T": "1.00"}))
    return path


@pytest.mark.parametrize("holder", ["bank03", None])
def test_files_are_replays_after_their_bic_has_moved(cluster, tmp_path, holder):
    sender = MessageSender(cluster, tmp_path)
    bic = sender.bics["bank02"] = "MOVEDEFFXXX"
    apply_change(cluster, "--bic", f"bank02={bic}")
    created_at = get_current_time().isoformat()
    payload = format_pacs008(sender.bics["bank01"], bic, {"T": "1.00"}).replace('"', '""')
    rows = [(reference, bic, "") for reference in ("row", generate_uetr())] + [("named", "bank02", payload)]
    path = sender.write_file(
        CSV_HEADER.replace("\n", ",payload\n")
        + "".join(f'{row[0]},{created_at},bank01,{row[1]},1,EUR,"{row[2]}"\n' for row in rows)
    )
    header = f"<AppHdr><To><FIId><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></FIId></To></AppHdr>"
    transactions = [sender.format_transaction(generate_uetr())]
    message = f"<Envelope>{format_message('M', transactions, header)}</Envelope>"
    assert sender.submit_path(path)[0].returncode == 0 and list_codes(sender.send_text(message)) == ["ACSC"]
    move_bic(cluster, holder, bic)
    for options in ((), ("--check",), ("--output-directory", tmp_path / "other_host")):
        result = sender.submit_path(path, *options)[0]
        assert result.returncode == 0, result.stdout + result.stderr
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    report = gateway.send_request("POST", "/v1/transfers", path.read_text(), "text/csv")[1]
    statuses = [(row["status"], row["creditor_account"]) for row in csv.DictReader(report.splitlines())]
    assert statuses == [("settled", "bank02")] * 3
    assert list_codes(sender.send_text(message, gateway)) == ["ACSC replay"]
    assert [sender.get_paid_minor(member) for member in ("bank02", "bank03")] == [400, 0]


def test_requests_are_replays_after_the_bic_of_their_payload_has_moved(cluster, tmp_path):
    path = write_payload(cluster, tmp_path)
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    paid, unsent = (PAYMENT | {"reference": name, "payload": path.read_text()} for name in ("paid", "unsent"))
    original = gateway.send_request("POST", "/v1/transfers", paid)[1]
    move_bic(cluster)
    assert gateway.send_request("POST", "/v1/transfers", paid) == (200, original | {"is_replay": True})
    options = ("--payload-file", path, "--json", "--reference")
    report = json.loads(run_transfer(cluster, "bank01", "bank02", *options, "paid", check=True).stdout)
    assert report["transaction_id"] == original["transaction_id"] and report["is_replay"]
    valid = PAYMENT | {"reference": "valid"}
    status, answers = gateway.send_request("POST", "/v1/transfers", [paid, unsent, valid])
    assert (status, [answer["status"] for answer in answers]) == (200, ["committed", "refused", "refused"])
    assert gateway.send_request("POST", "/v1/transfers", [valid, unsent])[0] == 400
    assert cluster.connect_client("bank01").get_balance("bank01", "EUR").balance_minor == -100


@pytest.mark.parametrize("interface", ["command", "gateway"])
@pytest.mark.parametrize("creditor", ["bank02", "bank03"])
def test_new_payment_is_checked_with_the_latest_bics(start_cluster, tmp_path, interface, creditor):
    cluster = start_cluster(replicas=1)
    path = write_payload(cluster, tmp_path)
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    move_bic(cluster)
    if interface == "gateway":
        payment = PAYMENT | {"reference": "new", "creditor_account": creditor, "payload": path.read_text()}
        is_paid = gateway.send_request("POST", "/v1/transfers", payment)[0] == 200
    else:
        cached_paths = list(cluster.directory.glob("client-state/*.history*"))
        for history_path in (cluster.directory / "history.txt", *cached_paths):
            history_path.unlink()
        is_paid = run_transfer(cluster, "bank01", creditor, "--payload-file", path).returncode == 0
    assert is_paid == (creditor == "bank03")
    assert cluster.connect_client("bank01").get_balance("bank01", "EUR").balance_minor == -100 * is_paid


def test_requests_of_a_wrong_date_are_replays_after_a_reset_of_ledger_time(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender = MessageSender(cluster, tmp_path)
    clock = restart_with_fake_clock(cluster, ["r0"], "+10d")
    cluster.wait_for_leader()
    assert not list(send_future_transfer(cluster, timedelta(days=10)))[-1].HasField("error")
    created_at = get_current_time() + timedelta(days=10)
    date = f"<IntrBkSttlmDt>{created_at.date()}</IntrBkSttlmDt></GrpHdr>"
    message = format_message("M", [sender.format_transaction(generate_uetr())], created_at=created_at)
    paths = [
        sender.write_file(f"{CSV_HEADER}row,{created_at.isoformat()},bank01,bank02,1,EUR\n"),
        sender.write_file(message.replace("</GrpHdr>", date)),
    ]
    environment = FakeClock(tmp_path / "bank_clock_offset", "+10d").environment
    for path in paths:
        cluster.run_command("submit", path, "--member", "bank01", env=environment)
    clock.set_offset("+0")
    reset_ledger_time(cluster)
    for path in paths:
        result = sender.submit_path(path, "--output-directory", tmp_path / path.stem)[0]
        assert result.returncode == 0, result.stderr
    options = ("--created-at", created_at.isoformat(), "--reference")
    assert run_transfer(cluster, "bank01", "bank02", *options, "row").returncode == 0
    assert "in the future" in run_transfer(cluster, "bank01", "bank02", *options, "unsent").stderr
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    fields = PAYMENT | {"created_at": created_at.isoformat()}
    payments = [fields | {"reference": name} for name in ("row", "unsent")]
    status, answers = gateway.send_request("POST", "/v1/transfers", payments)
    assert (status, [answer["status"] for answer in answers]) == (200, ["committed", "refused"])
    assert gateway.send_request("POST", "/v1/transfers", payments[1])[0] == 400
    paid, unsent = (Transfer(name, "bank01", "bank02", 100, "EUR", created_at) for name in ("row", "unsent"))
    raw_client = RawClient(cluster, "r0", "bank01")
    encoded = [encode_transfer("bank01", transfer, created_at) for transfer in (paid, unsent)]
    batch = sign_batch(raw_client.configuration.origin, "bank01", raw_client.key, encoded)
    (response,) = raw_client.submit_batches(batch)
    assert [run.first_offset for run in response.receipts] == [0] and response.HasField("error")
    assert sender.get_paid_minor() == 200


def test_suspended_member_gets_the_receipts_of_its_repeated_requests(cluster, tmp_path):
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    payments = [
        PAYMENT | {"reference": "dated", "created_at": get_current_time().isoformat()},
        PAYMENT | {"reference": "undated"},
        PAYMENT | {"reference": generate_uetr(), "mode": "queue"},
    ]
    originals = gateway.send_request("POST", "/v1/transfers", payments)[1]
    apply_change(cluster, "--suspend-member", "bank01")
    replays = [original | {"is_replay": True} for original in originals]
    assert gateway.send_request("POST", "/v1/transfers", payments) == (200, replays)
    assert run_transfer(cluster, "bank01", "bank02", "--reference", "undated").returncode == 0
    for payment in (PAYMENT | {"reference": "new"}, payments[0] | {"amount": "2.00"}):
        assert gateway.send_request("POST", "/v1/transfers", payment)[0] == 403
