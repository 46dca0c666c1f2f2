"""Every interface that hands over or verifies a payment message reports one that contradicts its transfer."""

import shutil
from datetime import timedelta

import pytest

import lemark
from interop.payload_vectors import BICS, MATCHES, MESSAGE, MISMATCHES, PAYLOADS, VERDICTS
from interop.verifiers import get_browser_verdicts, get_cpp_verdicts, get_python_verdict
from lemark.__main__ import verify_text
from support.gateway import Gateway
from support.governance import apply_change
from support.ledger_stages import finish_upgrade
from support.messages import MessageSender, admit_member, format_message, generate_uetr
from support.payments import get_current_time
from support.previous_release import restart_processes, start_release_cluster
from support.programs import run_lemark, run_lemark_json
from support.queued_payments import QUEUED_AMOUNT, QUEUED_AMOUNT_MINOR, fund_member, wait_until_ended


@pytest.fixture(scope="module")
def payments(shared_cluster):
    """Maps each name of PAYLOADS to its receipt and payload."""
    apply_change(shared_cluster, *(f"--bic={name}={bic}" for name, bic in BICS.items()))
    client, payments = shared_cluster.connect_client("bank01"), {}
    for name, payload in PAYLOADS.items():
        transfer = lemark.Transfer(name, "bank01", "bank02", 1050, "EUR", payload=payload)
        payments[name] = client.submit_transfer(transfer).receipt, payload
    return payments


def test_all_verifiers_of_evidence_agree(shared_cluster, payments, browser, tmp_path):
    genesis_path, paths = shared_cluster.genesis_path, [tmp_path / name for name in PAYLOADS]
    for path in paths:
        options = ("--member", "bank01", "--reference", path.name, "--output", path)
        expected = VERDICTS[path.name]
        assert shared_cluster.run_json("evidence", "export", *options)["payload_check"] == expected, path.name
        verifier = lemark.Verifier.load_files(genesis_path)
        evidence = lemark.verify_evidence(verifier, path.read_text(), allow_mismatch=True)
        assert evidence.payload_verdict == expected, path.name
    expected_verdicts = {name: "invalid" if name in MISMATCHES else "settled" for name in PAYLOADS}
    for verdicts in (
        get_cpp_verdicts(genesis_path, paths, None),
        [get_python_verdict(genesis_path, path, None) for path in paths],
        get_browser_verdicts(browser, [(genesis_path, path) for path in paths]),
    ):
        assert dict(zip(PAYLOADS, verdicts)) == expected_verdicts
    options = ("--genesis", genesis_path, "--allow-mismatch")
    report = run_lemark_json("evidence", "verify", tmp_path / "amount", *options)
    assert "1000000.00 EUR" in report["payload_mismatch"] and report["amount"] == "10.50"


def test_receipt_verify_prints_both_values(shared_cluster, payments, tmp_path):
    receipt, payload = payments["amount"]
    (tmp_path / "receipt").write_text(receipt.format_text())
    (tmp_path / "payload").write_bytes(payload)
    options = ("--genesis", shared_cluster.genesis_path, "--payload-file", tmp_path / "payload")
    result = run_lemark("receipt", "verify", tmp_path / "receipt", *options, check=False)
    assert result.returncode == 1 and "1000000.00 EUR" in result.stderr and "10.50 EUR" in result.stderr


def test_creditor_gets_the_money_but_not_the_message(shared_cluster, payments, tmp_path):
    gateway = Gateway(shared_cluster, "bank02", tmp_path / "token")
    client = shared_cluster.connect_client("bank02")
    _, page = gateway.send_request("GET", "/v1/incoming-payments")
    assert [payment["reference"] for payment in page["payments"]] == list(PAYLOADS)
    for name, (receipt, payload) in payments.items():
        path = f"/v1/transactions/{receipt.leaf.transaction_id}/payload"
        status, body = gateway.send_request("GET", path)
        if name in MISMATCHES:
            assert (status, body["error"]["code"]) == (409, "payload_mismatch")
            with pytest.raises(lemark.PayloadMismatchError):
                client.get_payload(receipt)
            status, body = gateway.send_request("GET", path + "?allow_mismatch=true")
        assert (status, body) == (200, payload.decode(errors="surrogateescape"))
        assert client.get_payload(receipt, allow_mismatch=name in MISMATCHES) == payload


def test_camt053_omits_the_details(shared_cluster, payments, tmp_path):
    options = ("--account", "bank02", "--currency", "EUR", "--output", tmp_path / "statement")
    result = shared_cluster.run_command("statement", "export", *options, "--camt053", tmp_path / "camt.xml")
    assert result.stderr.count("contradicts its transfer") == len(MISMATCHES)
    report = (tmp_path / "camt.xml").read_text()
    assert report.count("<Ntry>") == len(PAYLOADS)
    # The statement's reader needs a message element, and limits the depth and the namespace names.
    detailed_names = set(MATCHES) - {"bare-transaction", "nested", "extensions"}
    entries = dict(zip(PAYLOADS, report.split("<Ntry>")[1:]))
    assert {name for name, entry in entries.items() if "Rechnung-ä" in entry} == detailed_names


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
def test_transfer_command_sends_no_mismatch(shared_cluster, payments, tmp_path, encoding):
    (tmp_path / "payload").write_text(payments["amount"][1].decode(), encoding)
    options = ("--from", "bank03", "--to", "bank04", "--amount", "10.50", "--currency", "EUR")
    options += ("--payload-file", tmp_path / "payload")
    result = shared_cluster.run_command("transfer", *options, check=False)
    assert result.returncode != 0 and "1000000.00 EUR" in result.stderr


@pytest.mark.parametrize(
    "member_id, is_valid", [("Zürich-7", True), ("\u2003bank03", False), (BICS["bank03"] + "-12345", False)]
)
def test_submit_pays_a_member_id_only_if_readers_accept_it(cluster, tmp_path, member_id, is_valid):
    apply_change(cluster, "--bic=bank03=" + BICS["bank03"])
    sender, client, uetr = MessageSender(cluster, tmp_path), cluster.connect_client("bank01"), generate_uetr()
    element = f"<ClrSysMmbId><MmbId>{member_id}</MmbId></ClrSysMmbId>"
    end_tags = "</FinInstnId></CdtrAgt>"
    transaction = sender.format_transaction(uetr).replace(end_tags, element + end_tags)
    result, _ = sender.submit_path(sender.write_file(format_message("M", [transaction])))
    answer = client.get_status(uetr)
    assert (result.returncode == 0, answer.is_settled) == (is_valid, is_valid), result.stderr
    if is_valid:
        assert member_id.encode() in client.get_payload(answer.receipt)
    else:
        assert "CdtrAgt is bank03" in result.stderr


def test_gateway_sends_no_mismatch(shared_cluster, payments, tmp_path):
    gateway, payload = Gateway(shared_cluster, "bank01", tmp_path / "token"), payments["plain"][1].decode()
    fields = {"reference": "new", "created_at": "2026-01-31T09:30:00Z", "debtor_account": "bank01"}
    fields |= {"creditor_account": "bank02", "amount": "0.01", "currency": "EUR", "payload": payload}
    rows = ",".join(fields) + "\n" + ",".join(fields.values()).replace('"', "'") + "\n"
    for body, content_type in ((fields, "application/json"), (rows.encode(), "text/csv")):
        status, answer = gateway.send_request("POST", "/v1/transfers", body, content_type)
        assert status == 400 and "0.01 EUR" in answer["error"]["message"]


def check_evidence_without_the_entry_configuration(cluster, browser, complete_path):
    """Release 1.2.0 exported only the certificate's configuration, in which the BIC names another member."""
    header, certifying_line, *lines = complete_path.read_text().splitlines(keepends=True)
    path = complete_path.with_name("omitted")
    path.write_text("".join([header, certifying_line, *lines[-2:]]))
    # The commands would load the history file beside the cluster's own genesis file.
    genesis_path = shutil.copy(cluster.genesis_path, path.with_name("copy.toml"))
    for evidence_path, history_path, expected in (
        (path, None, "incomplete"),
        (path, cluster.directory / "history.txt", "match"),
        (complete_path, None, "match"),
    ):
        arguments = ["evidence", "verify", evidence_path, "--genesis", genesis_path]
        arguments += ["--history", history_path] if history_path else []
        assert run_lemark_json(*arguments)["payload_check"] == expected
        is_incomplete = expected == "incomplete"
        assert ("NOT COMPARED" in run_lemark(*arguments).stdout) == is_incomplete
        verifier = lemark.Verifier.load_files(genesis_path, history_path)
        assert ("NOT COMPARED" in verify_text(verifier, evidence_path.read_text(), None)) == is_incomplete
        assert lemark.verify_evidence(verifier, evidence_path.read_text()).is_payload_match != is_incomplete
        assert get_browser_verdicts(browser, [(genesis_path, history_path, evidence_path)]) == ["settled"]
        text = browser.execute_script('return document.getElementById("result").textContent')
        assert ("Not compared" in text) == is_incomplete


@pytest.mark.parametrize("change_count", [0, 3], ids=["links", "shortcuts"])
def test_verdicts_use_the_bics_at_the_time_of_the_transfer(cluster, browser, tmp_path, change_count):
    sender, uetr, client = MessageSender(cluster, tmp_path), generate_uetr(), cluster.connect_client("bank01")

    def change_debit_caps(first_amount):
        for amount in range(first_amount, first_amount + change_count):
            apply_change(cluster, "--debit-cap", f"bank04:EUR={amount}")

    change_debit_caps(10)
    payload = format_message("M", [sender.format_transaction(uetr)]).encode()
    # The payload names bank02, so it contradicts the second transfer, until bank03 takes over its BIC.
    receipts = [
        client.submit_transfer(lemark.Transfer(name, "bank01", name, 100, "EUR", payload=payload)).receipt
        for name in ("bank02", "bank03")
    ]
    change_debit_caps(20)
    apply_change(cluster, "--bic=bank02=", f"--bic=bank03={sender.bics['bank02']}")

    paths = [tmp_path / name for name in ("bank02", "bank03")]
    for path in paths:
        options = ("--member", "bank01", "--reference", path.name, "--output", path)
        cluster.run_command("evidence", "export", *options)
    for verdicts in (
        get_cpp_verdicts(cluster.genesis_path, paths, None),
        [get_python_verdict(cluster.genesis_path, path, None) for path in paths],
        get_browser_verdicts(browser, [(cluster.genesis_path, path) for path in paths]),
    ):
        assert list(verdicts) == ["settled", "invalid"]
    if change_count > 0:
        check_evidence_without_the_entry_configuration(cluster, browser, paths[0])
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    routes = [f"/v1/transactions/{receipt.leaf.transaction_id}/payload" for receipt in receipts]
    assert [gateway.send_request("GET", route)[0] for route in routes] == [200, 409]
    assert client.get_payload(client.get_status("bank02").receipt) == payload
    options = ("--account", "bank02", "--currency", "EUR", "--output", tmp_path / "statement")
    result = cluster.run_command("statement", "export", *options, "--camt053", tmp_path / "camt.xml")
    assert "contradicts" not in result.stderr


def test_admission_while_a_payment_waits_makes_no_mismatch(cluster, browser, tmp_path):
    check_admission_while_a_payment_waits(cluster, browser, tmp_path, "match")


def test_admission_while_a_payment_waits_is_incomplete_with_rules_version_2(browser, tmp_path):
    with start_release_cluster(tmp_path / "cluster") as cluster:
        restart_processes(cluster, "r1", "r2")
        finish_upgrade(cluster, "upgraded")
        apply_change(cluster, "--rules-version", 2)
        check_admission_while_a_payment_waits(cluster, browser, tmp_path, "incomplete")


def check_admission_while_a_payment_waits(cluster, browser, tmp_path, expected):
    admit_member(cluster, tmp_path, "primary", "ABCDDEFF")
    sender, client = MessageSender(cluster, tmp_path), cluster.connect_client("bank01")
    sender.bics["bank02"] = "ABCDDEFF500"
    transaction = sender.format_transaction(generate_uetr(), "T1", amount=QUEUED_AMOUNT)
    payload, creditors = format_message("M", [transaction]).encode(), ("primary", "bank02")
    # The payload contradicts the second payment under every configuration that its created_at allows.
    options = {"payload": payload, "mode": "queue", "created_at": get_current_time() + timedelta(seconds=5)}
    for name in creditors:
        payment = lemark.Transfer(name, "bank01", name, QUEUED_AMOUNT_MINOR, "EUR", **options)
        assert client.submit_transfer(payment).is_open
    admit_member(cluster, tmp_path, "branch", "ABCDDEFF500")
    apply_change(cluster, "--debit-cap", "branch:EUR=1")
    fund_member(cluster, "bank01", "bank02")
    assert client.get_payload(wait_until_ended(client, "primary").receipt) == payload
    assert client.cancel_payment("bank02").is_cancelled
    with pytest.raises(lemark.PayloadMismatchError):
        client.get_payload(wait_until_ended(client, "bank02").receipt)

    genesis_path = shutil.copy(cluster.genesis_path, tmp_path / "copy.toml")
    paths = [tmp_path / name for name in creditors]
    for path in paths:
        options = ("--member", "bank01", "--reference", path.name, "--output", path)
        cluster.run_command("evidence", "export", *options)
    for verdicts in (
        get_cpp_verdicts(genesis_path, paths, None),
        [get_python_verdict(genesis_path, path, None) for path in paths],
        get_browser_verdicts(browser, [(genesis_path, path) for path in paths]),
    ):
        assert list(verdicts) == ["settled", "invalid"]
    report = run_lemark_json("evidence", "verify", paths[0], "--genesis", genesis_path)
    verifier = lemark.Verifier.load_files(genesis_path)
    assert lemark.verify_evidence(verifier, paths[0].read_text()).payload_verdict == expected
    assert report["payload_check"] == expected
    options = ("--account", "primary", "--currency", "EUR", "--output", tmp_path / "statement")
    cluster.run_command("statement", "export", *options, "--camt053", tmp_path / "camt.xml")
    assert "<Ustrd>Invoice" in (tmp_path / "camt.xml").read_text()


def test_backdated_batch_excuses_no_wrong_agent(cluster, browser, tmp_path):
    client, created_at = cluster.connect_client("bank01"), get_current_time()
    apply_change(cluster, *(f"--bic={name}={bic}" for name, bic in BICS.items()))
    options = {"created_at": created_at, "payload": PAYLOADS["creditor"]}
    transfers = [
        lemark.Transfer(mode, "bank01", "bank02", 1050, "EUR", mode=mode, **options)
        for mode in ("immediate", "queue")
    ]
    paths = [tmp_path / transfer.reference for transfer in transfers]
    for path, answer in zip(paths, client.submit_transfers(transfers)):
        assert answer.is_settled and any(answer.receipt.leaf_bytes[-8:]), "the leaf has no salt"
        options = ("--member", "bank01", "--reference", path.name, "--output", path)
        assert cluster.run_json("evidence", "export", *options)["payload_check"] == "mismatch"
        assert get_python_verdict(cluster.genesis_path, path, None) == "invalid"
        assert get_browser_verdicts(browser, [(cluster.genesis_path, path)]) == ["invalid"]


def test_bics_of_rules_version_1_excuse_no_wrong_agent_in_a_batch(browser, tmp_path):
    with start_release_cluster(tmp_path / "cluster") as cluster:
        restart_processes(cluster, "r1", "r2")
        finish_upgrade(cluster, "upgraded")
        created_at, paths = get_current_time(), []
        for rules_version, bic in ((1, "AAAADEFF"), (2, "BBBBFRPP")):
            apply_change(cluster, "--rules-version", rules_version, f"--bic=bank01={bic}")
            payload = MESSAGE.format(bank01=bic, bank02=bic).encode()
            paths += [tmp_path / f"{rules_version}{suffix}" for suffix in "ab"]
            answers = cluster.connect_client("bank01").submit_transfers(
                lemark.Transfer(path.name, "bank01", "bank02", 1050, "EUR", created_at, payload)
                for path in paths[-2:]
            )
            assert all(any(answer.receipt.leaf_bytes[-8:]) for answer in answers), "a leaf has no salt"
        for path in paths:
            options = ("--member", "bank01", "--reference", path.name, "--output", path)
            assert cluster.run_json("evidence", "export", *options)["payload_check"] == "mismatch"
    genesis_path = shutil.copy(cluster.genesis_path, tmp_path / "copy.toml")
    for verdicts in (
        get_cpp_verdicts(genesis_path, paths, None),
        [get_python_verdict(genesis_path, path, None) for path in paths],
        get_browser_verdicts(browser, [(genesis_path, path) for path in paths]),
    ):
        assert list(verdicts) == ["invalid"] * len(paths)
