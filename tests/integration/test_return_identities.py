"""Which payment a pacs.004 or camt.056 acts on, and what its resends get."""

import json
import re
import uuid
from pathlib import Path

import pytest

from integration.test_returns import (
    format_camt029,
    format_camt056,
    format_original_payments,
    format_pacs004,
    list_statuses,
    return_payment,
)
from lemark import Transfer
from support.fixtures import create_cluster_factory
from support.gateway import Gateway
from support.governance import run_transfer
from support.payments import get_current_time, load_bics, wait_for_window_to_pass
from support.queued_payments import (
    QUEUED_AMOUNT,
    QUEUED_AMOUNT_MINOR,
    fund_member,
    get_balance_minor,
    wait_until_ended,
)

DUPLICATE_FLAG = "<CpyDplct>DUPL</CpyDplct>"
POSSIBLE_DUPLICATE_FLAG = "<PssblDplct>true</PssblDplct>"


@pytest.fixture(scope="module")
def ledger(tmp_path_factory):
    with create_cluster_factory(tmp_path_factory) as start_cluster:
        cluster = start_cluster()
        directory = tmp_path_factory.mktemp("tokens")
        yield cluster, {name: Gateway(cluster, name, directory / name) for name in ("bank01", "bank02")}


class Sender:
    """Sends messages as files, or through `gateways` if that is set."""

    def __init__(self, cluster, directory, gateways=None):
        self.cluster, self.directory, self.gateways = cluster, directory, gateways
        self.bics = load_bics(cluster)
        self.reference = uuid.uuid4().hex[:12]

    def send_message(self, member, text, **options):
        if self.gateways:
            query = "".join(f"?{name}={value}" for name, value in options.items())
            gateway = self.gateways[member]
            status, report = gateway.send_request("POST", f"/v1/transfers{query}", text, "application/xml")
            assert status in (200, 202), report
            return list_statuses(report)
        path = self.directory / f"{uuid.uuid4().hex}.xml"
        path.write_text(text)
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        result = self.cluster.run_command(
            "submit", path, "--member", member, "--json", *arguments, check=False
        )
        assert result.stdout, result.stderr
        return list_statuses(Path(json.loads(result.stdout)["report"]).read_text())

    def send_return(self, text, **options):
        """Returns the statuses, and the amount in minor units that bank02 has paid."""
        balance_minor = get_balance_minor(self.cluster, "bank02")
        statuses = self.send_message("bank02", text, **options)
        return statuses, balance_minor - get_balance_minor(self.cluster, "bank02")

    def pay_transfer(self):
        run_transfer(
            self.cluster, "bank01", "bank02", "--reference", self.reference, amount="100", check=True
        )

    def pay_message(self, name, payee, amount, uetr="", **options):
        """Each payment has the same TxId."""
        text = format_original_payments(self.bics["bank01"], self.bics[payee], {self.reference: amount})
        text = text.replace(">M1<", f">{self.reference}{name}<").replace(">E2E<", f">E2E{name}<")
        text = text.replace("</TxId>", f"</TxId><UETR>{uetr}</UETR>") if uetr else text
        return self.send_message("bank01", text, **options)

    def format_return(self, name, amount, message_name="M", flag=""):
        identifier = self.reference + name if name else "NOTPROVIDED"
        text = format_pacs004(
            self.bics, [(identifier, self.reference, amount)], self.reference + message_name
        )
        header = f'<AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">{flag}</AppHdr>'
        return f"<Envelope>{header}{text}</Envelope>" if flag else text

    def format_recall(self, name, payee="bank02"):
        text = format_camt056(self.bics | {"bank02": self.bics[payee]}, [self.reference])
        return text.replace("</CxlId>", f"{name}</CxlId>")

    def list_identifiers(self, name):
        return [
            f"<OrgnlGrpInf><OrgnlMsgId>{self.reference}{name}</OrgnlMsgId></OrgnlGrpInf>",
            f"<OrgnlEndToEndId>E2E{name}</OrgnlEndToEndId>",
        ]


@pytest.fixture(params=["file", "gateway"])
def sender(request, ledger, tmp_path):
    cluster, gateways = ledger
    return Sender(cluster, tmp_path, gateways if request.param == "gateway" else None)


def add_identifiers(text, *elements):
    return text.replace("<OrgnlTxId>", "".join(elements) + "<OrgnlTxId>")


def remove_instruction_id(text):
    return re.sub("<OrgnlInstrId>.*?</OrgnlInstrId>", "", text)


def test_message_that_names_only_a_transaction_id_is_refused(sender):
    uetr = str(uuid.uuid4())
    assert sender.pay_message("A", "bank02", "10.00", uetr) == ["ACSC"]
    assert sender.pay_message("B", "bank02", "10.00") == ["ACSC"]
    message = remove_instruction_id(sender.format_return("R", "10.00"))
    for member, text in (
        ("bank02", message),
        ("bank01", remove_instruction_id(sender.format_recall("C"))),
        ("bank02", remove_instruction_id(format_camt029(sender.bics, [sender.reference]))),
    ):
        with pytest.raises(AssertionError, match="add OrgnlUETR or OrgnlGrpInf/OrgnlMsgId"):
            sender.send_message(member, text)
    # The refusal has not used the RtrId, and both payments can still be returned.
    assert sender.send_return(add_identifiers(message, f"<OrgnlUETR>{uetr}</OrgnlUETR>")) == (["ACSC"], 1000)
    message = remove_instruction_id(sender.format_return("S", "10.00"))
    assert sender.send_return(add_identifiers(message, sender.list_identifiers("B")[0])) == (["ACSC"], 1000)


def test_clearing_reference_names_a_payment_without_a_message(sender):
    result = run_transfer(
        sender.cluster, "bank01", "bank02", "--reference", sender.reference, "--json", amount="10", check=True
    )
    element = f"<OrgnlClrSysRef>{json.loads(result.stdout)['transaction_id']}</OrgnlClrSysRef>"
    message = add_identifiers(remove_instruction_id(sender.format_return("R", "10.00")), element)
    assert sender.send_return(message) == (["ACSC"], 1000)


def test_recall_cancels_only_the_payment_that_it_names(sender):
    uetr = str(uuid.uuid4())
    assert sender.pay_message("A", "bank02", "10.00", uetr) == ["ACSC"]
    assert sender.pay_message("B", "bank03", QUEUED_AMOUNT, mode="queue") == ["PDNG"]
    assert sender.send_message("bank01", sender.format_recall("payee")) == ["NOOR"]
    for index, element in enumerate(sender.list_identifiers("A")):
        recall = add_identifiers(sender.format_recall(str(index), "bank03"), element)
        assert sender.send_message("bank01", recall) == ["NOOR"]
    elements = [*sender.list_identifiers("A"), f"<OrgnlUETR>{uetr}</OrgnlUETR>"]
    assert sender.send_message("bank01", add_identifiers(sender.format_recall("A"), *elements)) == ["PDCR"]
    assert sender.cluster.connect_client("bank01").get_status(sender.reference).is_open

    # Each resend has a new CreDtTm.
    for _ in range(2):
        recall = add_identifiers(sender.format_recall("B", "bank03"), *sender.list_identifiers("B"))
        assert sender.send_message("bank01", recall) == ["ACCR"]
        assert sender.send_message("bank01", add_identifiers(sender.format_recall("A"), *elements)) == [
            "PDCR"
        ]
    assert sender.send_message("bank01", sender.format_recall("A", "bank03")) == ["RJCR"]


def test_return_pays_only_against_the_payment_that_it_names(sender):
    uetr = str(uuid.uuid4())
    assert sender.pay_message("A", "bank02", "10.00", uetr) == sender.pay_message("B", "bank02", "500.00")
    assert return_payment(sender.cluster, uetr) == "settled"
    for index, element in enumerate(sender.list_identifiers("A")):
        message = add_identifiers(sender.format_return(str(index), "10.00"), element)
        assert sender.send_return(message) == (["NOOR"], 0)
    message = sender.format_return("group", "10.00").replace(
        "<TxInf>", sender.list_identifiers("A")[0] + "<TxInf>"
    )
    assert sender.send_return(message) == (["NOOR"], 0)
    message = add_identifiers(sender.format_return("B", "10.00"), *sender.list_identifiers("B"))
    assert sender.send_return(message) == (["ACSC"], 1000)


def test_return_uses_the_accounts_of_its_payment(sender):
    cluster, accounts = sender.cluster, [f"{name}/{sender.reference}" for name in ("bank01", "bank02")]
    for account in accounts:
        cluster.run_command("account", "open", "--account", account, "--currency", "EUR")
    run_transfer(cluster, "bank01", accounts[0], amount="100", check=True)
    run_transfer(cluster, *accounts, "--reference", sender.reference, amount="100", check=True)
    for _ in range(2):
        assert sender.send_return(sender.format_return("R", "100.00")) == (["ACSC"], 0)
    balances = [cluster.run_json("balance", "--account", item, "--currency", "EUR") for item in accounts]
    assert [item["balance"] for item in balances] == ["100.00", "0.00"]


def test_rejection_for_an_absent_payment_is_final(sender):
    message, recall = sender.format_return("R", "40.00"), sender.format_recall("C")
    for has_payment in (False, True):
        if has_payment:
            sender.pay_transfer()
        assert sender.send_return(message) == sender.send_return(sender.format_return("R", "40.00"))
        assert sender.send_return(message) == (["NOOR"], 0)
        assert sender.send_message("bank01", recall) == ["NOOR"]
    assert sender.send_return(sender.format_return("S", "40.00")) == (["ACSC"], 4000)


def test_resend_under_another_identifier_does_not_pay(sender):
    sender.pay_transfer()
    assert sender.send_return(sender.format_return("R", "20.00")) == (["ACSC"], 2000)
    assert sender.send_return(sender.format_return("R", "20.00", "N", DUPLICATE_FLAG)) == (["ACSC"], 0)
    for name, message_name, flag in (
        ("", "M", DUPLICATE_FLAG),
        ("S", "M", ""),
        ("T", "N", POSSIBLE_DUPLICATE_FLAG),
        ("T", "O", ""),
    ):
        assert sender.send_return(sender.format_return(name, "20.00", message_name, flag)) == (["AM05"], 0)
    for amount in ("5.00", "60.00"):
        assert sender.send_return(sender.format_return("U", amount, "P", DUPLICATE_FLAG)) == (["AG09"], 0)
    message = sender.format_return("S", "20.00")
    assert sender.send_return(message, confirm_new=sender.reference + "S") == (["ACSC"], 2000)
    assert sender.send_return(message) == (["ACSC"], 0)
    assert sender.send_return(sender.format_return("V", "20.00", "Q")) == (["ACSC"], 2000)


def test_original_does_not_pay_after_its_flagged_resend(sender):
    sender.pay_transfer()
    assert sender.send_return(sender.format_return("S", "20.00", "N", POSSIBLE_DUPLICATE_FLAG)) == (
        ["ACSC"],
        2000,
    )
    assert sender.send_return(sender.format_return("R", "20.00")) == (["AM05"], 0)


def test_distinct_returns_are_not_merged(sender):
    sender.pay_transfer()
    assert sender.send_return(sender.format_return("", "50.00")) == (["ACSC"], 5000)
    assert sender.send_return(sender.format_return("", "50.00")) == (["ACSC"], 0)
    assert sender.send_return(sender.format_return("", "50.00", "N")) == (["AM05"], 0)
    returns = [(sender.reference + name, sender.reference, "10.00") for name in "RS"]
    assert sender.send_return(format_pacs004(sender.bics, returns)) == (["ACSC", "ACSC"], 2000)


def test_answers_outlast_the_duplicate_window_and_a_reused_reference(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 6)
    sender = Sender(cluster, tmp_path)
    sender.pay_transfer()
    message = sender.format_return("R", "40.00")
    assert sender.send_return(message) == (["ACSC"], 4000)
    assert return_payment(cluster, sender.reference, "--amount", "10") == "settled"
    wait_for_window_to_pass(cluster)
    assert return_payment(cluster, sender.reference, "--amount", "10") == "settled"
    assert "with other content" in return_payment(cluster, sender.reference, "--amount", "11")
    assert (
        cluster.connect_client("bank02")
        .return_payment("bank01", sender.reference, amount_minor=1000)
        .is_replay
    )
    assert get_balance_minor(cluster, "bank02") == 5000

    for payee in ("bank03", "bank02"):
        transfer = Transfer(sender.reference, "bank01", payee, 10000, "EUR", get_current_time())
        assert cluster.connect_client("bank01").submit_transfer(transfer).is_settled
        assert sender.send_return(message) == (["ACSC"], 0)
        if payee == "bank03":
            wait_for_window_to_pass(cluster)
    # Two payments to bank02 now have the reference.
    assert sender.send_return(sender.format_return("S", "70.00", "N")) == (["NOOR"], 0)


def test_return_names_a_payment_that_has_waited_in_the_queue(sender):
    assert sender.pay_message("A", "bank02", QUEUED_AMOUNT, mode="queue") == ["PDNG"]
    early, late = (
        add_identifiers(sender.format_return(name, QUEUED_AMOUNT), *sender.list_identifiers("A"))
        for name in "RS"
    )
    assert sender.send_return(early) == (["NOOR"], 0)
    for lender in ("bank03", "bank04"):
        fund_member(sender.cluster, "bank01", lender)
    wait_until_ended(sender.cluster.connect_client("bank01"), sender.reference)
    assert sender.send_return(early) == (["NOOR"], 0)
    assert sender.send_return(late) == (["ACSC"], QUEUED_AMOUNT_MINOR)
    for lender in ("bank03", "bank04"):
        fund_member(sender.cluster, lender, "bank01")


def test_file_with_several_rounds_returns_each_payment_once(sender):
    references = [f"{sender.reference}-{index}" for index in range(300)]
    payments = format_original_payments(
        sender.bics["bank01"], sender.bics["bank02"], dict.fromkeys(references, "1.00")
    )
    expected = ["ACSC"] * len(references)
    assert sender.send_message("bank01", payments.replace(">M1<", f">{sender.reference}<")) == expected
    for amount_minor in (100 * len(references), 0):
        message = format_pacs004(sender.bics, [(item, item, "1.00") for item in references])
        assert sender.send_return(message) == (expected, amount_minor)
