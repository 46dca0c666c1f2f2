"""A resent payment gets the original's status, through `lemark submit` and through the gateway."""

import csv
import re
import uuid
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from xml.etree import ElementTree

import pytest

from support.gateway import Gateway
from support.payments import CSV_HEADER, format_pacs008, get_current_time, load_bics, wait_for_window_to_pass
from support.raw_client import RawClient

POSSIBLE_DUPLICATE = "<AppHdr><PssblDplct>true</PssblDplct></AppHdr>"
DUPLICATE = "<AppHdr><CpyDplct>DUPL</CpyDplct></AppHdr>"


class Sender:
    """Sends files of bank01 through one interface."""

    def __init__(self, cluster, interface, directory):
        self.cluster, self.directory = cluster, directory
        self.gateway = Gateway(cluster, "bank01", directory / "token") if interface == "gateway" else None

    def send_file(self, text, content_type):
        if self.gateway:
            status, report = self.gateway.send_request("POST", "/v1/transfers", text.encode(), content_type)
            assert status == 200, report
            return report
        path = self.directory / str(uuid.uuid4())
        path.write_text(text)
        summary = self.cluster.run_json("submit", path, "--member", "bank01", check=False)
        return (self.directory / summary["report"]).read_text()

    def send_message(self, amounts_by_reference, header="", payee="Payee", identifier="UETR"):
        """Sends a message with a new MsgId and CreDtTm. Returns answers such as "ACSC" and "AM04 replay"."""
        bics = load_bics(self.cluster)
        text = format_pacs008(bics["bank01"], bics["bank02"], amounts_by_reference)
        text = text.replace("TxId", identifier).replace(">M1<", f">{uuid.uuid4().hex}<")
        text = header + text.replace("<Cdtr/>", f"<Cdtr><Nm>{payee}</Nm></Cdtr>")
        return self.send_xml(text)

    def send_xml(self, text):
        report = ElementTree.fromstring(self.send_file(text, "application/xml"))
        return [
            (status.findtext(".//{*}Cd") or status.findtext("{*}TxSts"))
            + (" replay" if status.findtext(".//{*}AddtlInf", "").startswith("Replay") else "")
            for status in report.iterfind(".//{*}TxInfAndSts")
        ]

    def send_row(self, reference):
        text = f"{CSV_HEADER}{reference},{get_current_time().isoformat()},bank01,bank02,8,EUR\n"
        (row,) = csv.DictReader(self.send_file(text, "text/csv").splitlines())
        return row["status"], row.get("is_replay")

    def get_paid_minor(self):
        return self.cluster.run_json("balance", "--account", "bank02", "--currency", "EUR")["balance_minor"]


@pytest.mark.parametrize("interface", ["submit", "gateway"])
@pytest.mark.parametrize("is_after_window", [False, True])
def test_resend_gets_the_original_status(start_cluster, tmp_path, interface, is_after_window):
    cluster = start_cluster(*(["--duplicate-window", 10] if is_after_window else []))
    sender = Sender(cluster, interface, tmp_path)
    settled, rejected, new, row_reference = (str(uuid.uuid4()) for _ in range(4))
    amounts = {settled: "1", rejected: "99999999999"}
    assert sender.send_message(amounts) == ["ACSC", "AM04"]
    assert sender.send_message({"T1": "2"}, identifier="TxId") == ["ACSC"]
    assert sender.send_row(row_reference) == ("settled", "false")
    if is_after_window:
        wait_for_window_to_pass(cluster)

    for header in ("", POSSIBLE_DUPLICATE, DUPLICATE):
        assert sender.send_message({settled: "1.01"}, header) == ["AM05"]
        assert sender.send_message({settled: "1"}, header, payee="Another payee") == ["AM05"]
        assert sender.send_message(amounts, header) == ["ACSC replay", "AM04 replay"]
    assert sender.send_message({"T1": "2"}, identifier="TxId") == ["ACSC replay"]
    assert sender.send_row(row_reference.upper() + "\u200b") == ("settled", "true")
    assert sender.send_message({new: "4"}, DUPLICATE) == ["AG09"]
    regrouped = {new: "4", settled.upper(): "1.00"}
    assert sender.send_message(regrouped, POSSIBLE_DUPLICATE) == ["ACSC", "ACSC replay"]
    assert sender.get_paid_minor() == 1500


def test_flagged_resend_finds_an_original_under_another_reference(cluster, tmp_path):
    sender, bics = Sender(cluster, "submit", tmp_path), load_bics(cluster)

    def send_with_new_uetr(amount):
        text = format_pacs008(bics["bank01"], bics["bank02"], {"T1": amount})
        text = text.replace("</TxId>", f"</TxId><UETR>{uuid.uuid4()}</UETR>")
        report = sender.send_file(POSSIBLE_DUPLICATE + text, "application/xml")
        return "ACSC" in report, "Replay" in report

    assert sender.send_message({"T1": "2"}, payee="", identifier="TxId") == ["ACSC"]
    assert send_with_new_uetr("2") == (True, True)
    assert send_with_new_uetr("3") == (True, False)
    uetr, raw_client = str(uuid.uuid4()), RawClient(cluster, cluster.wait_for_leader(), "bank01")
    assert raw_client.submit_batches(raw_client.sign_transfer(uetr.upper(), amount_minor=100))[0].receipts
    assert sender.send_message({uetr: "1"}, POSSIBLE_DUPLICATE) == ["AM05"]
    assert sender.get_paid_minor() == 600


def format_with_new_uetr(cluster, transaction_id, message_id, header="", amount="1"):
    bics = load_bics(cluster)
    text = format_pacs008(bics["bank01"], bics["bank02"], {transaction_id: amount})
    text = text.replace("</TxId>", f"</TxId><UETR>{uuid.uuid4()}</UETR>")
    return header + text.replace(">M1<", f">{message_id}<")


def remove_element(text, name):
    return re.sub(f"<{name}>.*?</{name}>", "", text)


@pytest.mark.parametrize("interfaces", [("submit", "gateway"), ("gateway", "submit")])
def test_message_with_another_uetr_or_none_is_a_replay(start_cluster, tmp_path, interfaces):
    cluster = start_cluster("--duplicate-window", 10)
    first, second = (Sender(cluster, interface, tmp_path) for interface in interfaces)
    assert first.send_xml(format_with_new_uetr(cluster, "T1", "M")) == ["ACSC"]
    assert first.send_xml(remove_element(format_with_new_uetr(cluster, "T2", "M"), "UETR")) == ["ACSC"]
    for is_after_window in (False, True):
        if is_after_window:
            wait_for_window_to_pass(cluster)
        for transaction_id in ("T1", "T2"):
            text = format_with_new_uetr(cluster, transaction_id, "M")
            assert second.send_xml(text) == second.send_xml(remove_element(text, "UETR")) == ["ACSC replay"]
            assert second.send_xml(text.replace("<Cdtr/>", "<Cdtr><Nm>Other</Nm></Cdtr>")) == ["AM05"]
    assert first.get_paid_minor() == 200
    assert second.send_xml(format_with_new_uetr(cluster, "T1", "M", amount="2")) == ["ACSC"]
    assert second.send_xml(format_with_new_uetr(cluster, "T1", "next month")) == ["ACSC"]


@pytest.mark.parametrize("interface", ["submit", "gateway"])
def test_flagged_resend_in_a_new_message_with_another_uetr_or_none_is_a_replay(cluster, tmp_path, interface):
    sender = Sender(cluster, interface, tmp_path)
    assert sender.send_xml(format_with_new_uetr(cluster, "T1", "M")) == ["ACSC"]
    for header in (POSSIBLE_DUPLICATE, DUPLICATE):
        texts = [format_with_new_uetr(cluster, "T1", uuid.uuid4().hex, header) for _ in range(3)]
        assert sender.send_xml(texts[0]) == ["ACSC replay"]
        assert sender.send_xml(remove_element(texts[1], "UETR")) == ["ACSC replay"]
        date_element = f"<IntrBkSttlmDt>{get_current_time().date()}</IntrBkSttlmDt>"
        assert sender.send_xml(texts[2].replace("<ChrgBr>", date_element + "<ChrgBr>")) == ["AM05"]
    assert sender.send_xml(format_with_new_uetr(cluster, "T2", "N", POSSIBLE_DUPLICATE)) == ["ACSC"]
    assert sender.get_paid_minor() == 200


def test_reason_that_names_another_reference_stays_valid_xml(cluster, tmp_path):
    sender, reference = Sender(cluster, "submit", tmp_path), "<&>" * 11
    assert sender.send_xml(remove_element(format_with_new_uetr(cluster, reference, "M"), "UETR")) == ["ACSC"]
    text = format_with_new_uetr(cluster, reference, "M").replace("<Cdtr/>", "<Cdtr><Nm>Other</Nm></Cdtr>")
    report = ElementTree.fromstring(sender.send_file(text, "application/xml"))
    assert f"with the reference {reference}." in report.findtext(".//{*}AddtlInf")


def test_transactions_of_one_message_that_differ_only_in_their_uetr_each_pay_once(cluster, tmp_path):
    senders = [Sender(cluster, interface, tmp_path) for interface in ("submit", "gateway")] * 2
    bics = load_bics(cluster)

    def send_with_new_uetrs(sender):
        text = format_pacs008(bics["bank01"], bics["bank02"], {str(uuid.uuid4()): "1" for _ in range(3)})
        return sender.send_xml(text.replace("TxId", "UETR"))

    with ThreadPoolExecutor(len(senders)) as executor:
        assert list(executor.map(send_with_new_uetrs, senders)).count(["ACSC"] * 3) == 1
    assert send_with_new_uetrs(senders[0]) == ["AM05"] * 3
    assert senders[0].get_paid_minor() == 300


def format_equal_payments(cluster, uetrs, message_id, amount, header=""):
    bics = load_bics(cluster)
    text = format_pacs008(bics["bank01"], bics["bank02"], dict.fromkeys(uetrs, amount))
    return header + text.replace("TxId", "UETR").replace(">M1<", f">{message_id}<")


@pytest.mark.parametrize("interface", ["submit", "gateway"])
def test_two_transactions_of_one_message_never_share_an_original(cluster, tmp_path, interface):
    sender = Sender(cluster, interface, tmp_path)
    headers = [("M", ""), ("M", POSSIBLE_DUPLICATE), ("N", POSSIBLE_DUPLICATE)]
    for amount, ((message_id, header), keeps_uetr) in enumerate(product(headers, (True, False)), 1):
        paid_minor = sender.get_paid_minor()
        sent, unsent, changed = (str(uuid.uuid4()) for _ in range(3))
        assert sender.send_xml(format_equal_payments(cluster, [sent], "M", amount)) == ["ACSC"]
        uetrs = [unsent, sent if keeps_uetr else changed]
        text = format_equal_payments(cluster, uetrs, message_id, amount, header)
        # Without the UETR, either can be the resend.
        assert sender.send_xml(text) == (["ACSC", "ACSC replay"] if keeps_uetr else ["AM05"] * 2)
        assert sender.send_xml(text) == ["ACSC replay" if keeps_uetr else "AM05"] * 2
        assert sender.get_paid_minor() - paid_minor == (200 if keeps_uetr else 100) * amount


def test_original_without_a_uetr_stops_two_equal_transactions_with_its_id(cluster, tmp_path):
    sender = Sender(cluster, "submit", tmp_path)
    assert sender.send_xml(remove_element(format_with_new_uetr(cluster, "T1", "M"), "UETR")) == ["ACSC"]
    text = format_equal_payments(cluster, [str(uuid.uuid4()) for _ in range(2)], "N", 1, POSSIBLE_DUPLICATE)
    assert sender.send_xml(text.replace("<UETR>", "<TxId>T1</TxId><UETR>")) == ["AM05"] * 2
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("interfaces", [("submit", "gateway"), ("gateway", "submit")])
def test_uetr_that_got_the_status_of_another_keeps_it_in_any_message(cluster, tmp_path, interfaces):
    first, second = (Sender(cluster, interface, tmp_path) for interface in interfaces)
    for amount, (message_id, header) in enumerate([("M", ""), ("N", POSSIBLE_DUPLICATE)], 1):
        # Without a TxId, a replay needs the MsgId of the original.
        expected_codes = ["AM05" if header else "ACSC replay"]
        original, resend, third = ([str(uuid.uuid4())] for _ in range(3))
        assert first.send_xml(format_equal_payments(cluster, original, "M", amount)) == ["ACSC"]
        for sender, text in [
            (first, format_equal_payments(cluster, resend, message_id, amount, header)),
            (second, format_equal_payments(cluster, resend, message_id, amount)),
            (second, format_equal_payments(cluster, resend, "regrouped", amount)),
        ]:
            assert sender.send_xml(text) == expected_codes
        assert second.send_xml(format_equal_payments(cluster, third, message_id, amount)) == expected_codes
        assert second.send_xml(format_equal_payments(cluster, resend, "other", 9)) == ["AM05"]
    assert first.get_paid_minor() == 300


@pytest.mark.sanitizer
def test_concurrent_resends_pay_once_and_all_report_settlement(cluster, tmp_path):
    sender = Sender(cluster, "gateway", tmp_path)
    amounts = {str(uuid.uuid4()): "0.01" for _ in range(100)}
    with ThreadPoolExecutor(4) as executor:
        reports = list(executor.map(sender.send_message, [amounts] * 4))
    for statuses in zip(*reports, strict=True):
        assert sorted(statuses) == ["ACSC"] + ["ACSC replay"] * 3
    assert sender.get_paid_minor() == 100
