"""Builds the pacs.008 messages of bank01 from single elements, sends them, and reads their reports."""

import copy
import http.client
import time
import uuid
from typing import NamedTuple
from xml.etree import ElementTree

from support.governance import apply_change
from support.payments import get_current_time, load_bics
from support.programs import run_lemark

POSSIBLE_DUPLICATE = "<AppHdr><PssblDplct>true</PssblDplct></AppHdr>"
DUPLICATE = "<AppHdr><CpyDplct>DUPL</CpyDplct></AppHdr>"


class Status(NamedTuple):
    code: str  # ACSC, or the reason code.
    transaction_id: str | None
    is_replay: bool


def admit_member(cluster, directory, name, bic):
    public_path = directory / f"{name}.toml"
    key_path = cluster.directory / "keys" / f"{name}.pem"
    run_lemark("keygen", "member", "--name", name, "--bic", bic, "--key", key_path, "--output", public_path)
    apply_change(cluster, "--add", public_path)


def create_other_host(cluster):
    """Returns a view of `cluster` whose commands have a new state directory. Its teardown ends them."""
    host = copy.copy(cluster)
    host.directory = cluster.directory.with_name(f"host-{uuid.uuid4().hex}")
    host.directory.mkdir()
    for name in ("genesis.toml", "history.txt", "keys"):
        (host.directory / name).symlink_to(cluster.directory / name)
    return host


def generate_uetr():
    return str(uuid.uuid4())


def parse_statuses(report):
    return [
        Status(
            status.findtext(".//{*}Cd") or status.findtext("{*}TxSts"),
            status.findtext("{*}ClrSysRef"),
            status.findtext(".//{*}AddtlInf", "").startswith("Replay"),
        )
        for status in ElementTree.fromstring(report).iterfind(".//{*}TxInfAndSts")
    ]


def post_message(gateway, text):
    """Returns None if the outcome is unknown."""
    try:
        status, report = gateway.send_request("POST", "/v1/transfers", text.encode(), "application/xml")
    except (OSError, http.client.HTTPException):
        return None
    assert status in (200, 503), report
    return parse_statuses(report) if status == 200 else None


def read_entries(client):
    """Returns the receipts of the client's whole feed."""
    page = client.read_transfers(0)
    receipts = list(page.receipts)
    while not page.is_at_end:
        page = client.read_transfers(page.next_cursor)
        receipts += page.receipts
    return receipts


def list_codes(statuses):
    return [status.code + " replay" * status.is_replay for status in statuses]


def format_element(name, content):
    return f"<{name}>{content}</{name}>" if content else ""


def format_message(message_id, transactions, header="", version="08", created_at=None):
    text = (
        f'{header}<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.{version}"><FIToFICstmrCdtTrf>'
        f"<GrpHdr>{format_element('MsgId', message_id)}"
        f"<CreDtTm>{(created_at or get_current_time()).isoformat()}</CreDtTm>"
        f"<NbOfTxs>{len(transactions)}</NbOfTxs></GrpHdr>{''.join(transactions)}"
        "</FIToFICstmrCdtTrf></Document>\n"
    )
    if version == "02":
        text = text.replace("BICFI>", "BIC>").replace("<Agt>", "<Pty>").replace("</Agt>", "</Pty>")
    return text


class MessageSender:
    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory
        self.bics = load_bics(cluster)

    def format_transaction(
        self,
        uetr,
        transaction_id="",
        instruction_id="",
        end_to_end_id="E2E",
        amount="1",
        text="Invoice",
        creditor_member="bank02",
    ):
        names = ("InstrId", "EndToEndId", "TxId", "UETR")
        identifiers = "".join(
            map(format_element, names, (instruction_id, end_to_end_id, transaction_id, uetr))
        )
        debtor, creditor = (
            f"<FinInstnId><BICFI>{self.bics[member]}</BICFI></FinInstnId>"
            for member in ("bank01", creditor_member)
        )
        return (
            f'<CdtTrfTxInf><PmtId>{identifiers}</PmtId><IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt>'
            f'<ChrgsInf><Amt Ccy="EUR">1</Amt><Agt>{debtor}</Agt></ChrgsInf><DbtrAgt>{debtor}</DbtrAgt>'
            f"<CdtrAgt>{creditor}</CdtrAgt><RmtInf><Ustrd>{text}</Ustrd></RmtInf></CdtTrfTxInf>\n"
        )

    def write_file(self, text):
        path = self.directory / f"{uuid.uuid4()}.xml"
        path.write_text(text)
        return path

    def submit_path(self, path, *options):
        """Returns the result of the process, and its statuses if it has written a report."""
        result = self.cluster.run_command("submit", path, "--member", "bank01", *options, check=False)
        report_path = path.with_name(f"{path.name}.results") / "pacs.002.xml"
        return result, parse_statuses(report_path.read_text()) if report_path.exists() else None

    def kill_submission(self, text, kill_delay):
        """Returns the path of the file."""
        path = self.write_file(text)
        process = self.cluster.start_command("submit", path, "--member", "bank01")
        time.sleep(kill_delay)
        process.kill()
        process.communicate()
        return path

    def send_text(self, text, gateway=None, confirmed_references=()):
        confirmed_list = ",".join(confirmed_references)
        if gateway:
            path = "/v1/transfers" + f"?confirm_new={confirmed_list}" * bool(confirmed_list)
            status, report = gateway.send_request("POST", path, text.encode(), "application/xml")
            assert status == 200, report
            return parse_statuses(report)
        options = ("--confirm-new", confirmed_list) * bool(confirmed_list)
        result, statuses = self.submit_path(self.write_file(text), *options)
        assert statuses, result.stderr
        assert result.returncode == (0 if all(status.code == "ACSC" for status in statuses) else 3)
        return statuses

    def get_paid_minor(self, account="bank02"):
        return self.cluster.run_json("balance", "--account", account, "--currency", "EUR")["balance_minor"]
