"""`lemark statement` against a running cluster, and offline against edited statements."""

import base64
import csv
import re
from datetime import timedelta
from decimal import Decimal
from xml.etree import ElementTree

import pytest

from lemark import Operation, Transfer, Verifier, verify_statement
from support.governance import apply_change, run_transfer
from support.messages import MessageSender, format_message, generate_uetr
from support.payments import create_transfers, format_pacs008, load_bics
from support.programs import run_lemark, run_lemark_json

MARKUP_REFERENCE = '=HYPERLINK("x")</Ustrd>&'


def export_statement(cluster, path, *options, account="bank02", **run_options):
    return cluster.run_json(
        "statement",
        "export",
        "--account",
        account,
        "--currency",
        "EUR",
        "--output",
        path,
        *options,
        **run_options,
    )


@pytest.fixture(scope="module")
def statement_directory(shared_cluster, tmp_path_factory):
    """Holds the consecutive statements `first` and `second` of bank02, and `other` of bank03."""
    directory = tmp_path_factory.mktemp("statements")
    payer, owner = shared_cluster.connect_client("bank01"), shared_cluster.connect_client("bank02")
    payer.submit_transfers(create_transfers("first", 2))
    export_statement(shared_cluster, directory / "first")
    for transfer in create_transfers("second", 3):
        payer.submit_transfers(
            [transfer, Transfer(f"other {transfer.reference}", "bank01", "bank03", 5, "EUR")]
        )
    payer.submit_transfer(Transfer("yen", "bank01", "bank02", 7, "JPY"))
    owner.submit_transfers(
        [
            Transfer("rejected", "bank02", "nobody", 1, "EUR"),
            Transfer(MARKUP_REFERENCE, "bank02", "bank04", 1250, "EUR"),
        ]
    )
    export_statement(shared_cluster, directory / "second", "--previous", directory / "first")
    export_statement(shared_cluster, directory / "other", account="bank03")
    return directory


@pytest.mark.sanitizer
def test_statement_exports_as_camt053_and_csv(shared_cluster, statement_directory, tmp_path):
    report = run_lemark_json(
        "statement",
        "verify",
        statement_directory / "second",
        "--genesis",
        shared_cluster.genesis_path,
        "--camt053",
        tmp_path / "camt.xml",
        "--csv",
        tmp_path / "statement.csv",
    )
    assert (report["entry_count"], report["opening"]["balance"], report["closing"]["balance"]) == (
        4,
        "0.03",
        "-12.41",
    )
    with open(tmp_path / "statement.csv", newline="") as file:
        rows = [(row["reference"], row["amount"], row["balance"]) for row in csv.DictReader(file)]
    assert rows == [
        ("second0", "0.01", "0.04"),
        ("second1", "0.02", "0.06"),
        ("second2", "0.03", "0.09"),
        ("'" + MARKUP_REFERENCE, "-12.50", "-12.41"),
    ]

    camt = ElementTree.parse(tmp_path / "camt.xml")

    def list_amounts(name):
        return [
            Decimal(item.findtext("{*}Amt")) * (1 if item.findtext("{*}CdtDbtInd") == "CRDT" else -1)
            for item in camt.iterfind(f".//{{*}}{name}")
        ]

    assert list_amounts("Bal") == [Decimal("0.03"), Decimal("-12.41")]
    assert list_amounts("Ntry") == [Decimal(row[1]) for row in rows]
    assert camt.findall(".//{*}Ustrd")[-1].text == MARKUP_REFERENCE
    assert camt.findtext(".//{*}ElctrncSeqNb") == report["closing"]["transaction_id"].split(".")[1]
    assert {element.text for element in camt.iterfind(".//{*}SubFmlyCd")} == {"FICT"}


@pytest.mark.parametrize(
    "reference, verdict",
    [("second1", "FOUND: 0.02 EUR from bank01"), ("rejected", "ABSENT"), ("first0", "ABSENT")],
)
def test_statement_proves_or_disproves_a_transfer(shared_cluster, statement_directory, reference, verdict):
    assert (
        verdict
        in run_lemark(
            "statement",
            "verify",
            statement_directory / "second",
            "--genesis",
            shared_cluster.genesis_path,
            "--reference",
            reference,
        ).stdout
    )


def list_edited_statements(directory):
    first, lines, other = (
        (directory / name).read_text().splitlines() for name in ("first", "second", "other")
    )
    entry_indexes = [index for index, line in enumerate(lines) if line.startswith("entries ")]
    assert len(entry_indexes) == 4
    for index in entry_indexes:
        yield lines[:index] + lines[index + 1 :], "incomplete"
        yield lines[: index + 1] + lines[index:], "is repeated"
    index = entry_indexes[1]
    altered = base64.b64decode(lines[index].split()[1]).replace(b"second1", b"second9")
    yield [
        *lines[:index],
        f"entries {base64.b64encode(altered).decode()}",
        *lines[index + 1 :],
    ], "Merkle proof"
    yield lines + other[2:], "not a settled transfer of this account"
    yield lines[:3] + first[2:] + lines[3:], "not a settled transfer of this account and period"
    yield lines[:1] + lines[2:], "incomplete: sequence number 3 follows 0"
    yield lines[:3], "incomplete"
    yield lines[:2] + other[1:2] + lines[3:], "the opening balance is not an earlier one"
    yield lines[:3] + lines[4:], "unexpected line"


def test_statement_with_an_entry_removed_added_or_altered_fails(
    shared_cluster, statement_directory, tmp_path
):
    for lines, cause in list_edited_statements(statement_directory):
        (tmp_path / "edited").write_text("\n".join(lines) + "\n")
        report = run_lemark_json(
            "statement",
            "verify",
            tmp_path / "edited",
            "--genesis",
            shared_cluster.genesis_path,
            "--csv",
            tmp_path / "out.csv",
            check=False,
        )
        assert not report["valid"] and cause in report["error"]
        assert [path.name for path in tmp_path.iterdir()] == ["edited"]


def test_auditor_exports_up_to_a_recorded_balance(shared_cluster, statement_directory, tmp_path):
    closing = run_lemark_json(
        "statement", "verify", statement_directory / "first", "--genesis", shared_cluster.genesis_path
    )["closing"]
    report = export_statement(
        shared_cluster, tmp_path / "statement", "--as", "auditor", "--closing", closing["transaction_id"]
    )
    assert (report["entry_count"], report["closing"]) == (2, closing)


def test_auditor_exports_by_dates_without_the_owner(shared_cluster, statement_directory, tmp_path):
    first, second = (
        run_lemark_json("statement", "verify", path, "--genesis", shared_cluster.genesis_path)["closing"]
        for path in (statement_directory / "first", statement_directory / "second")
    )

    def export_period(*options):
        report = export_statement(shared_cluster, tmp_path / "statement", "--as", "auditor", *options)
        return report["entry_count"], report["closing"]

    assert export_period() == (6, second)
    assert export_period("--from", "2001-01-31", "--to", first["ledger_time"]) == (2, first)
    assert export_period("--from", second["ledger_time"]) == (4, second)
    assert export_period("--previous", statement_directory / "first") == (4, second)
    options = ("--account", "bank02", "--currency", "EUR", "--output", tmp_path / "late", "--as", "auditor")
    last_date = second["ledger_time"][:10]
    result = shared_cluster.run_command("statement", "export", *options, "--to", last_date)
    assert f"ends before --to, at the account's latest entry of {second['ledger_time']}" in result.stderr


def test_auditor_exports_an_account_whose_owner_has_recorded_no_balance(cluster, tmp_path):
    path = tmp_path / "statement"
    options = ("--account", "bank02", "--currency", "EUR", "--output", path, "--as", "auditor")
    assert "no settled transfer" in cluster.run_command("statement", "export", *options, check=False).stderr
    payer, owner = cluster.connect_client("bank01"), cluster.connect_client("bank02")
    payer.submit_transfer(Transfer("early", "bank01", "bank02", 100, "EUR"))
    answers = payer.submit_transfers([Transfer(name, "bank01", "bank02", 10, "EUR") for name in "abc"])
    owner.submit_transfer(Transfer("late", "bank02", "bank01", 1, "EUR"))
    owner.submit_transfer(Transfer("rejected", "bank02", "nobody", 1, "EUR"))

    def export_period(*period):
        report = cluster.run_json("statement", "export", *options, *period, "--csv", tmp_path / "csv")
        statement = verify_statement(Verifier.load_files(cluster.genesis_path), path.read_text())
        assert len((tmp_path / "csv").read_text().splitlines()) - 1 == report["entry_count"]
        assert report["closing"]["balance_minor"] == statement.closing_balance_minor
        return [leaf.body.reference for leaf in statement.entries], statement.closing_balance_minor

    assert export_period() == (["early", "a", "b", "c", "late"], 129)
    # The statement ends at the first transfer after --to, within the range proof of that transfer's frame.
    end_time = (answers[0].receipt.leaf.ledger_time - timedelta(microseconds=1)).isoformat()
    assert export_period("--from", "2001-01-31", "--to", end_time) == (["early", "a"], 110)
    result = cluster.run_command("statement", "export", *options, "--previous", path, check=False)
    assert "does not end at a recorded balance" in result.stderr
    export_statement(cluster, tmp_path / "recorded")
    payer.submit_transfer(Transfer("next", "bank01", "bank02", 1, "EUR"))
    assert export_period("--previous", tmp_path / "recorded") == (["next"], 130)


@pytest.mark.parametrize(
    "command, option", [("statement", "--csv"), ("statement", "--camt053"), ("evidence", "--payload-output")]
)
def test_failed_verification_leaves_no_earlier_report(shared_cluster, tmp_path, command, option):
    input_path, report_path = tmp_path / "damaged", tmp_path / "report"
    input_path.write_text("damaged\n")
    report_path.write_text("earlier")
    arguments = (input_path, "--genesis", shared_cluster.genesis_path, option, report_path)
    assert run_lemark(command, "verify", *arguments, check=False).returncode
    assert not report_path.exists() and (tmp_path / "report.previous").read_text() == "earlier"


def test_statement_spans_pages_segments_and_internal_transfers(start_cluster, tmp_path):
    cluster = start_cluster(settings={"history.segment_entry_count": 1024})
    client = cluster.connect_client("bank02")
    client.submit_transfer(Transfer("open", "bank02/savings", "", 0, "EUR", operation=Operation.OPEN_ACCOUNT))
    assert export_statement(cluster, tmp_path / "empty", account="bank02/savings")["entry_count"] == 0
    interleaved = zip(
        create_transfers("a", 3000, "bank02", "bank02/savings"),
        create_transfers("b", 3000, "bank02", "bank01"),
    )
    client.submit_transfers(transfer for pair in interleaved for transfer in pair)
    report = export_statement(
        cluster, tmp_path / "statement", "--previous", tmp_path / "empty", account="bank02/savings"
    )
    assert (report["entry_count"], report["closing"]["balance_minor"]) == (3000, 3000 * 3001 // 2)
    assert export_statement(cluster, tmp_path / "statement")["entry_count"] == 6000


def test_camt053_has_totals_and_the_identifiers_of_each_message(cluster, tmp_path):
    bics, path = load_bics(cluster), tmp_path / "payments.xml"
    remittance = "<Ustrd>Invoice &amp; 17</Ustrd><Strd><CdtrRefInf><Ref>RF18</Ref></CdtrRefInf></Strd>"
    message = format_pacs008(bics["bank01"], bics["bank02"], {f"T{index}": "1.50" for index in range(40)})
    message = re.sub("E2E(</EndToEndId><TxId>T(\\d+))", r"E\2\1", message)
    path.write_text(message.replace("<Cdtr/>", f"<Cdtr/><RmtInf>{remittance}</RmtInf>"))
    cluster.run_command("submit", path, "--member", "bank01")
    cluster.connect_client("bank02").submit_transfers(
        create_transfers("refund", 1, "bank02", "bank01", payload=b"<not ISO 20022")
    )
    camt_path = tmp_path / "camt.xml"
    options = ("--account", "bank02", "--currency", "EUR", "--output", tmp_path / "statement")
    cluster.run_command("statement", "export", *options, "--camt053", camt_path)
    camt = ElementTree.parse(camt_path)
    entries = camt.findall(".//{*}Ntry")
    assert {
        entry.findtext(".//{*}TxId"): [
            entry.findtext(f".//{{*}}{name}") for name in ("EndToEndId", "Ustrd", "Ref")
        ]
        for entry in entries
    } == {f"T{index}": [f"E{index}", "Invoice & 17", "RF18"] for index in range(40)} | {
        "refund0": [None, "refund0", None]
    }
    assert entries[0].findtext("{*}ValDt/{*}Dt") == entries[0].findtext("{*}BookgDt/{*}DtTm")[:10]
    totals = list(camt.find(".//{*}TxsSummry").itertext())
    assert totals == ["41", "60.01", "59.99", "CRDT", "40", "60.00", "1", "0.01"]
    assert {entry.findtext(".//{*}SubFmlyCd") for entry in entries} == {"OTHR"}


def test_camt053_has_the_identifiers_of_a_payload_under_any_ledger_reference(cluster, tmp_path):
    sender, client = MessageSender(cluster, tmp_path), cluster.connect_client("bank01")
    expected_rows = []
    for number, reference in enumerate(("own<1>", "long-" * 10, generate_uetr())):
        uetr, transaction_id = generate_uetr(), f"T{number}"
        payload = format_message(f"M{number}", [sender.format_transaction(uetr, transaction_id)])
        client.submit_transfer(Transfer(reference, "bank01", "bank02", 100, "EUR", payload=payload.encode()))
        expected_rows.append([uetr, transaction_id, reference])
    export_statement(cluster, tmp_path / "statement", "--camt053", tmp_path / "camt.xml")
    assert [
        [entry.findtext(f".//{{*}}{name}") for name in ("UETR", "TxId", "AddtlTxInf")]
        for entry in ElementTree.parse(tmp_path / "camt.xml").iterfind(".//{*}Ntry")
    ] == expected_rows


def test_camt053_has_only_bics_that_its_schema_permits(cluster, tmp_path):
    """A public file can be edited, and an earlier release kept the letter case of `keygen --bic`."""
    for name, bic in (("lower", "exmpdeff"), ("digits", "12345678")):
        path = tmp_path / f"{name}.toml"
        key_options = ("--key", tmp_path / f"{name}.pem", "--output", path)
        run_lemark("keygen", "member", "--name", name, "--bic", bic, *key_options)
        assert bic.upper() in path.read_text()
        path.write_text(path.read_text().replace(bic.upper(), bic))
    apply_change(cluster, "--add", tmp_path / "lower.toml", "--add", tmp_path / "digits.toml")
    for name in ("lower", "digits"):
        run_transfer(cluster, "bank02", name, check=True)
    export_statement(cluster, tmp_path / "statement", "--camt053", tmp_path / "camt.xml")
    agents = ElementTree.parse(tmp_path / "camt.xml").iterfind(".//{*}CdtrAgt")
    assert [agent.findtext(".//{*}BICFI") for agent in agents] == ["EXMPDEFF", None]
