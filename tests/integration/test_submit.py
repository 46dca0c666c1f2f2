"""`lemark submit` against a running cluster."""

import csv
import re
import shutil
from pathlib import Path
from xml.etree import ElementTree

import pytest

from lemark import Verifier
from support.governance import apply_change, generate_party_key
from support.payments import CSV_HEADER, format_pacs008, get_current_time, load_bics
from support.programs import run_lemark, run_lemark_json, wait_until


def submit_file(cluster, path, *options, **run_options):
    return cluster.run_json("submit", path, "--member", "bank01", *options, **run_options)


def get_balance(cluster, account, currency="EUR"):
    return cluster.run_json("balance", "--account", account, "--currency", currency)["balance_minor"]


def read_report(summary):
    with open(summary["report"], newline="") as report:
        return list(csv.DictReader(report))


def mark_as_replays(report):
    assert {row["is_replay"] for row in report} == {"false"}
    return [row | {"is_replay": "true"} for row in report]


def write_rows(path, prefix, row_count, creditor="bank02"):
    created_at = get_current_time().isoformat()
    path.write_text(
        CSV_HEADER
        + "".join(f"{prefix}{index},{created_at},bank01,{creditor},0.01,EUR\n" for index in range(row_count))
    )
    return path


@pytest.mark.sanitizer
def test_spreadsheet_copy_of_a_file_gets_the_same_receipts_and_pays_nothing(shared_cluster, tmp_path):
    time = get_current_time()
    clean_path, spreadsheet_path = tmp_path / "clean.csv", tmp_path / "spreadsheet.csv"
    clean_path.write_text(
        f"{CSV_HEADER}a/1,{time:%FT%TZ},bank01,bank03,1234.50,GBP\n"
        f"=1+2,{time:%FT%TZ},bank01,bank03,0.05,GBP\n"
    )
    spreadsheet_path.write_text(
        "\ufeffPayments;;;;;\r\n\r\nReference;Created At;Debtor Account;Creditor Account;AMOUNT;Currency\r\n"
        f"a/1;{time:%d.%m.%Y %T};BANK01;Bank03;1.234,50;gbp\r\n;;;;;\r\n"
        f"=1+2;{time:%d.%m.%Y %T};bank01;bank03;0,05;GBP\r\n"
    )
    summary = submit_file(shared_cluster, clean_path)
    report = read_report(summary)
    assert [(row["reference"], row["status"]) for row in report] == [("a/1", "settled"), ("'=1+2", "settled")]
    assert read_report(submit_file(shared_cluster, spreadsheet_path)) == mark_as_replays(report)
    assert get_balance(shared_cluster, "bank03", "GBP") == 123455
    receipt_path = Path(summary["receipt_directory"], "a%2F1.tlog-proof")
    assert (
        run_lemark_json("receipt", "verify", receipt_path, "--genesis", shared_cluster.genesis_path)["amount"]
        == "1234.50"
    )


def test_one_bad_row_stops_the_whole_file(shared_cluster, tmp_path):
    path = write_rows(tmp_path / "payments.csv", "refused", 3000)
    path.write_text(path.read_text() + f'last,{get_current_time():%F},bank01,bank02,"1,250",EUR\n')
    result = shared_cluster.run_command("submit", path, "--member", "bank01", check=False)
    assert result.returncode == 1 and 'line 3002: amount "1,250" is ambiguous' in result.stderr
    assert (
        shared_cluster.run_json("status", "--member", "bank01", "--reference", "refused0")["status"]
        == "unknown"
    )


def test_rejected_expired_and_changed_transfers_are_reported(shared_cluster, tmp_path):
    time, path = get_current_time().isoformat(), tmp_path / "payments.csv"
    path.write_text(
        f"{CSV_HEADER}old,2020-01-01,bank01,bank04,1,USD\n"
        f"large,{time},bank01,bank04,99999999999,USD\nsmall,{time},bank01,bank04,2,USD\n"
    )
    for resumed_count in (0, 2):
        summary = submit_file(shared_cluster, path, check=False)
        assert [(row["status"], row["reason_code"]) for row in read_report(summary)] == [
            ("expired", "DT01"),
            ("rejected", "AM04"),
            ("settled", ""),
        ]
        assert summary["resumed_count"] == resumed_count
    path.write_text(path.read_text().replace(",2,USD", ",3,USD"))
    result = shared_cluster.run_command("submit", path, "--member", "bank01", check=False)
    assert result.returncode == 3 and "small: AM05" in result.stdout
    assert get_balance(shared_cluster, "bank04", "USD") == 200
    original_receipt = Path(summary["receipt_directory"], "../previous/receipts/small.tlog-proof").read_text()
    assert not Path(summary["receipt_directory"], "small.tlog-proof").exists()
    assert Verifier.load_files(shared_cluster.genesis_path).verify_receipt(original_receipt).is_settled


@pytest.mark.parametrize("second_text", [CSV_HEADER + "x\n", "<Document/>", None])
def test_refused_or_missing_file_leaves_no_earlier_output(shared_cluster, tmp_path, second_text):
    path, results = write_rows(tmp_path / "payments", tmp_path.name, 1), tmp_path / "payments.results"
    submit_file(shared_cluster, path)
    names = ["status.csv", f"receipts/{tmp_path.name}0.tlog-proof"]
    expected_texts = [(results / name).read_text() for name in names]
    path.write_text(second_text) if second_text else path.unlink()
    assert shared_cluster.run_command("submit", path, "--member", "bank01", check=False).returncode == 1
    assert not any((results / name).exists() for name in names)
    assert [(results / "previous" / name).read_text() for name in names] == expected_texts


def test_report_never_replaces_the_input(shared_cluster, tmp_path):
    path = write_rows(tmp_path / "status.csv", "input", 1)
    text, options = path.read_text(), ("--member", "bank01", "--output-directory", tmp_path)
    result = shared_cluster.run_command("submit", path, *options, check=False)
    assert "the report would replace" in result.stderr and path.read_text() == text


def test_check_names_the_transfers_that_cannot_settle(shared_cluster, tmp_path):
    time, path = get_current_time().isoformat(), tmp_path / "payments.csv"
    path.write_text(
        f"{CSV_HEADER}own,{time},bank01,bank01,1,EUR\nzero,{time},bank01,bank02,0,EUR\n"
        f"old,2020-01-01,bank01,bank02,1,EUR\nvalid,{time},bank01,bank02,1,EUR\n"
    )
    result = shared_cluster.run_command("submit", path, "--member", "bank01", "--check", check=False)
    assert result.returncode == 3
    assert re.findall(r'transfer "(\w+)" cannot settle', result.stderr) == ["own", "zero", "old"]


def test_file_pays_a_member_that_the_local_genesis_lacks(cluster, tmp_path):
    apply_change(cluster, "--add", generate_party_key(tmp_path, "member", "bank09")[1])
    shutil.copy(cluster.genesis_path, tmp_path)
    config_path, key_path = tmp_path / "config.toml", cluster.directory / "keys/bank01.pem"
    config_path.write_text(
        f'genesis = "genesis.toml"\nkey = "{key_path}"\nname = "bank01"\nstate_directory = "state"\n'
    )
    path = write_rows(tmp_path / "payments.csv", "new", 1, creditor="bank09")
    summaries = [run_lemark_json("submit", path, "--config", config_path) for _ in range(2)]
    assert [(summary["settled_count"], summary["resumed_count"]) for summary in summaries] == [(1, 0), (1, 1)]


def test_pacs008_is_answered_with_pacs002(shared_cluster, tmp_path):
    bics, path = load_bics(shared_cluster), tmp_path / "payments.xml"
    path.write_text(format_pacs008(bics["bank01"], bics["bank02"], {"</TxId>&x": "12.50", "zero": "0"}))
    report = ElementTree.parse(submit_file(shared_cluster, path, check=False)["report"])
    assert report.getroot().tag == "{urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10}Document"
    statuses = [
        [status.findtext(f".//{{*}}{name}") for name in ("OrgnlMsgId", "OrgnlTxId", "TxSts", "Cd")]
        for status in report.iterfind(".//{*}TxInfAndSts")
    ]
    assert statuses == [["M1", "</TxId>&x", "ACSC", None], ["M1", "zero", "RJCT", "AM01"]]
    creditor = shared_cluster.connect_client("bank02")
    payload = creditor.get_payload(
        creditor.get_transaction_status(report.findtext(".//{*}ClrSysRef")).receipt
    )
    assert [element.text for element in ElementTree.fromstring(payload).iterfind(".//{*}TxId")] == [
        "</TxId>&x"
    ]


@pytest.mark.parametrize(
    "name, debtor_bic, creditor_bic, reference, amount",
    [
        ("pacs.008.001.07.xml", "CITTGB2LPBG", "ICBCUS4CXXX", "123452342", "5000.00"),
        ("pacs.009.001.07.xml", "DDPPPLP1XXX", "HHPEIT21XXX", "223234", "22423.00"),
    ],
)
def test_public_sample_settles_with_a_current_date(
    shared_cluster, public_data_directory, tmp_path, name, debtor_bic, creditor_bic, reference, amount
):
    path = tmp_path / name
    path.write_text(
        re.sub(
            "<CreDtTm>[^<]*",
            f"<CreDtTm>{get_current_time():%FT%T}",
            (public_data_directory / "iso20022" / name).read_text(),
        )
    )
    assert debtor_bic in shared_cluster.run_command("submit", path, "--member", "bank01", check=False).stderr
    mappings = ("--bic", f"{debtor_bic}=bank01", "--bic", f"{creditor_bic}=bank02")
    # Both samples state totals that differ from their one amount.
    refusal = shared_cluster.run_command("submit", path, "--member", "bank01", *mappings, check=False)
    assert refusal.returncode != 0 and "CtrlSum" in refusal.stderr and "nothing was sent" in refusal.stderr
    summary = submit_file(shared_cluster, path, *mappings, "--allow-control-sum-mismatch")
    receipt = run_lemark_json(
        "receipt",
        "verify",
        f"{summary['receipt_directory']}/{reference}.tlog-proof",
        "--genesis",
        shared_cluster.genesis_path,
    )
    assert [receipt[key] for key in ("outcome", "creditor_account", "amount", "currency")] == [
        "settled",
        "bank02",
        amount,
        "USD",
    ]


def test_public_statement_sample_is_named_and_refused(shared_cluster, public_data_directory):
    result = shared_cluster.run_command(
        "submit",
        public_data_directory / "iso20022" / "camt.053.001.07.xml",
        "--member",
        "bank01",
        "--check",
        check=False,
    )
    assert 'the message type is "camt.053.001.07", expected pacs.008 or pacs.009' in result.stderr


def test_damaged_journal_is_rebuilt_from_the_ledger(shared_cluster, tmp_path):
    path = write_rows(tmp_path / "payments.csv", "journal", 5000)
    summary = submit_file(shared_cluster, path)
    report, journal_path = read_report(summary), Path(summary["receipt_journal"])
    journal_path.write_bytes(journal_path.read_bytes().replace(b"journal2500", b"journal250X"))
    summary = submit_file(shared_cluster, path)
    assert 0 < summary["resumed_count"] < 5000 and read_report(summary) == mark_as_replays(report)
    assert summary["replayed_count"] == 5000
    assert submit_file(shared_cluster, path)["resumed_count"] == 5000


def test_results_directory_verifies_in_bulk(shared_cluster, cluster, tmp_path):
    path = write_rows(tmp_path / "payments.csv", "bulk", 1500)
    path.write_text(path.read_text().replace("0.01", "0.00", 1))
    journal_path = Path(submit_file(shared_cluster, path, check=False)["receipt_journal"])
    journal = journal_path.read_bytes()
    arguments = ("receipt", "verify", journal_path.parent, "--genesis")
    report = run_lemark_json(*arguments, shared_cluster.genesis_path)
    assert report == {"valid": True, "receipt_count": 1500, "settled_count": 1499, "rejected_count": 1}

    refusal = run_lemark(*arguments, cluster.genesis_path, check=False)
    assert refusal.returncode == 1 and f"{journal_path} does not verify" in refusal.stderr
    for damaged_journal in (journal.replace(b"bulk700", b"bulk70X"), journal[:-1]):
        journal_path.write_bytes(damaged_journal)
        assert not run_lemark_json(*arguments, shared_cluster.genesis_path, check=False)["valid"]


def test_file_pays_once_across_kills_of_the_client_and_the_leader(cluster, tmp_path):
    row_count = 100_000
    path = write_rows(tmp_path / "payments.csv", "row", row_count)
    leader = cluster.wait_for_leader()
    process = cluster.start_command("submit", path, "--member", "bank01")
    wait_until(
        lambda: any(journal.stat().st_size for journal in tmp_path.glob("*/*.journal")), "a receipt is saved"
    )
    process.kill()
    cluster.kill_replicas(leader)
    process.wait()
    summary = submit_file(cluster, path, "--timeout", 120)
    assert summary["settled_count"] == row_count == get_balance(cluster, "bank02")
    report = read_report(summary)
    assert [row["reference"] for row in report] == [f"row{index}" for index in range(row_count)]

    cluster.stop_all()
    audit_options = ("--genesis", cluster.genesis_path, "--receipts", f"{path}.results")
    audit = run_lemark_json("audit", cluster.directory / "data", *audit_options)
    assert audit["valid"] and audit["receipt_count"] == row_count
    receipt_path = tmp_path / "receipt"
    cluster.run_command(
        "receipt", "extract", summary["receipt_journal"], "--reference", "row77777", "--receipt", receipt_path
    )
    receipt = run_lemark_json("receipt", "verify", receipt_path, "--genesis", cluster.genesis_path)
    assert receipt["transaction_id"] == report[77777]["transaction_id"]
