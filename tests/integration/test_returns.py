"""Returns and recalls on real replicas. tests/unit/queue has their execution rules."""

import base64
import json
import re
import xml.etree.ElementTree as ElementTree

import pytest

import lemark
from integration.test_delegated_keys import THRESHOLD_OPTIONS, add_key, summarize_result
from interop.verifiers import get_browser_verdicts, get_cpp_verdicts, get_python_verdict
from lemark import Operation, Outcome, Transfer
from support.audit import copy_directory, run_audit, submit_archived_history
from support.gateway import Gateway
from support.governance import apply_change, run_transfer
from support.history import SMALL_HISTORY, format_directories_option
from support.payments import format_pacs008, get_current_time, load_bics
from support.programs import wait_until
from support.recovery import recover_ledger

UETR = "eb6305c9-1f7f-49de-aed0-16487c27b42d"
# Twice the debit cap of a local cluster.
LARGE_AMOUNT = "20000000000.00"


def run_payment_command(cluster, command, reference, *options, party="bank02"):
    arguments = ("--member", "bank01", "--reference", reference, "--as", party, "--json", *options)
    return cluster.run_command("payment", command, *arguments, check=False)


def return_payment(cluster, reference, *options, party="bank02"):
    return summarize_result(run_payment_command(cluster, "return", reference, *options, party=party))


def format_agent(name, bic):
    return f"<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>"


def format_original_payments(debtor_bic, creditor_bic, amounts_by_reference):
    """Returns a pacs.008 whose transactions have their reference as both InstrId and TxId."""
    text = format_pacs008(debtor_bic, creditor_bic, amounts_by_reference)
    return re.sub("<PmtId>(.*?<TxId>(.*?)</TxId>)", r"<PmtId><InstrId>\2</InstrId>\1", text)


def format_original_identifiers(reference):
    return f"<OrgnlInstrId>{reference}</OrgnlInstrId><OrgnlTxId>{reference}</OrgnlTxId>"


def format_pacs004(bics, returns, message_id="M"):
    """`returns` has the RtrId, the OrgnlTxId and the amount of each."""
    transactions = "".join(
        f"<TxInf><RtrId>{identifier}</RtrId>{format_original_identifiers(original)}"
        f'<RtrdIntrBkSttlmAmt Ccy="EUR">{amount}</RtrdIntrBkSttlmAmt>'
        "<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>"
        for identifier, original, amount in returns
    )
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>'
        f"<GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>{get_current_time().isoformat()}</CreDtTm>"
        f"<NbOfTxs>{len(returns)}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"
        f"{format_agent('InstgAgt', bics['bank02'])}{format_agent('InstdAgt', bics['bank01'])}</GrpHdr>"
        f"{transactions}</PmtRtr></Document>"
    )


def format_assignment(sender_bic, recipient_bic):
    return (
        f"<Assgnmt><Id>A</Id><Assgnr>{format_agent('Agt', sender_bic)}</Assgnr>"
        f"<Assgne>{format_agent('Agt', recipient_bic)}</Assgne>"
        f"<CreDtTm>{get_current_time().isoformat()}</CreDtTm></Assgnmt>"
    )


def format_camt056(bics, references):
    transactions = "".join(
        f"<TxInf><CxlId>{item}</CxlId>{format_original_identifiers(item)}</TxInf>" for item in references
    )
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq>'
        f"{format_assignment(bics['bank01'], bics['bank02'])}<Undrlyg>{transactions}</Undrlyg>"
        "</FIToFIPmtCxlReq></Document>"
    )


def format_camt029(bics, references):
    transactions = "".join(
        f"<TxInfAndSts>{format_original_identifiers(item)}<TxCxlSts>RJCR</TxCxlSts></TxInfAndSts>"
        for item in references
    )
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.029.001.09"><RsltnOfInvstgtn>'
        f"{format_assignment(bics['bank02'], bics['bank01'])}<Sts><Conf>RJCR</Conf></Sts>"
        f"<CxlDtls>{transactions}</CxlDtls></RsltnOfInvstgtn></Document>"
    )


def list_statuses(report):
    """Returns the reason code of each transaction, or else its status."""
    root = ElementTree.fromstring(report)
    paths = ("{*}Cd", "{*}TxSts", "{*}TxCxlSts", "{*}StsCd")
    return [
        next(filter(None, (item.findtext(".//" + path) for path in paths)))
        for item in root.findall(".//{*}TxInfAndSts") + root.findall(".//{*}RctDtls")
    ]


def test_returns_never_exceed_their_payment_and_appear_in_statements(cluster, tmp_path, browser):
    payment = json.loads(
        run_transfer(cluster, "bank01", "bank02", "--reference", UETR, "--json", amount="100").stdout
    )
    assert "no settled payment to bank02" in return_payment(cluster, "absent")
    assert "no settled payment to bank03" in return_payment(cluster, UETR, party="bank03")
    assert "no settled payment to bank01" in return_payment(cluster, UETR, party="bank01")
    assert "not an ISO 20022 code" in return_payment(cluster, UETR, "--reason", "sorry")
    paths = [tmp_path / name for name in ("recall", "refusal", "return", "evidence", "statement")]
    recall = run_payment_command(
        cluster, "recall", UETR, "--reason", "DUPL", "--receipt", paths[0], party="bank01"
    )
    refusal = run_payment_command(cluster, "refuse-recall", UETR, "--receipt", paths[1])
    assert list(map(summarize_result, (recall, refusal))) == ["applied", "applied"]
    for is_replay in (False, True):
        options = ("--amount", "60", "--reason", "FOCR", "--receipt", paths[2])
        report = json.loads(run_payment_command(cluster, "return", UETR, *options).stdout)
        assert (report["outcome"], report["is_replay"]) == ("settled", is_replay)
        assert (report["payment_index"], report["creditor_sequence"]) == (payment["index"], 2)
    assert return_payment(cluster, UETR, "--amount", "40") == "AM05"
    assert return_payment(cluster, UETR, "--amount", "41", "--return-reference", "a") == "AM09"

    with cluster.connect_client("bank02") as payee, cluster.connect_client("bank01") as payer:
        assert payee.return_payment("bank01", UETR, amount_minor=6000, reason="FOCR").is_replay
        assert payer.recall_payment(UETR).is_applied and payee.refuse_recall("bank01", UETR).is_applied
        receipt = payee.return_payment("bank01", UETR, amount_minor=4000, return_reference="b").receipt
        assert (receipt.transfer.detail, receipt.transfer.creditor_sequence) == (payment["index"], 3)
        assert (
            payee.return_payment("bank01", UETR, return_reference="b").receipt.transfer.outcome
            == Outcome.DUPLICATE
        )
        assert payer.recall_payment(UETR).transfer.outcome == Outcome.ALREADY_RETURNED
        for payer_name, reference in (("bank02", "b"), ("bank03", "absent")):
            with pytest.raises(lemark.NotFoundError):
                payer.return_payment(payer_name, reference)
        assert payer.get_balance("bank01", "EUR").balance_minor == 0
        for include_events, expected in ((False, []), (True, [Operation.RECALL_PAYMENT] * 2)):
            page = payee.read_transfers(include_events=include_events)
            incoming = [item.transfer.operation for item in page.receipts if item.transfer.member == "bank01"]
            assert incoming == [Operation.TRANSFER, *expected]
    assert return_payment(cluster, UETR, "--amount", "0.01", "--return-reference", "c") == "ARDT"
    leader = cluster.wait_for_leader()
    wait_until(
        lambda: cluster.get_metric(leader, "lemark_events_total", event="return_payment") == 2, "a count"
    )

    cluster.run_command("evidence", "export", "--member", "bank02", "--reference", "b", "--output", paths[3])
    camt_path = tmp_path / "camt.053.xml"
    options = ("--account", "bank01", "--currency", "EUR", "--output", paths[4], "--camt053", camt_path)
    cluster.run_command("statement", "export", *options)
    entry = ElementTree.parse(camt_path).findall(".//{*}Ntry")[1]
    texts = [
        entry.findtext(f".//{{*}}{path}") for path in ("UETR", "Prtry/{*}Ref", "RtrInf//{*}Cd", "SubFmlyCd")
    ]
    assert texts == [UETR, str(payment["index"]), "FOCR", "RRTN"]
    expected = ["applied", "applied", "settled", "settled", "complete"]
    assert [get_python_verdict(cluster.genesis_path, path, None) for path in paths] == expected
    assert get_cpp_verdicts(cluster.genesis_path, paths, None) == expected
    assert get_browser_verdicts(browser, [(cluster.genesis_path, path, None) for path in paths]) == expected


@pytest.mark.parametrize("uses_gateway", [False, True])
def test_iso_20022_messages_return_recall_and_answer(cluster, tmp_path, uses_gateway):
    bics = load_bics(cluster)
    gateways = {name: Gateway(cluster, name, tmp_path / name) for name in ("bank01", "bank02")}

    def send_message(member, text):
        if uses_gateway:
            status, report = gateways[member].send_request("POST", "/v1/transfers", text, "application/xml")
            assert status == 200, report
            return list_statuses(report)
        (tmp_path / "message.xml").write_text(text)
        result = cluster.run_command(
            "submit", tmp_path / "message.xml", "--member", member, "--json", check=False
        )
        assert result.stdout, result.stderr
        statuses = list_statuses(open(json.loads(result.stdout)["report"]).read())
        assert result.returncode == (0 if set(statuses) <= {"ACSC", "ACCR", "PDCR", "COMP"} else 3)
        return statuses

    payments = format_original_payments(bics["bank01"], bics["bank02"], {"T1": "10.00", "T2": "20.00"})
    assert send_message("bank01", payments) == ["ACSC", "ACSC"]
    run_transfer(cluster, "bank01", "bank02", "--reference", "OPEN", "--mode", "queue", amount=LARGE_AMOUNT)
    returns = [("R1", "T1", "6.00"), ("R2", "T1", "6.00"), ("R3", "T1", "4.00"), ("R4", "T1", "1.00")]
    returns += [("R5", "ABSENT", "1.00"), ("R6", "OPEN", "1.00"), ("R7", "T2", "5.00")]
    message = format_pacs004(bics, returns)
    recalls, answers = format_camt056(bics, ["T2", "OPEN", "T1", "ABSENT"]), format_camt029(bics, ["T2"])
    for _ in range(2):
        assert send_message("bank02", message) == ["ACSC", "AM09", "ACSC", "ARDT", "NOOR", "NOOR", "ACSC"]
        assert send_message("bank01", recalls) == ["PDCR", "ACCR", "ARDT", "NOOR"]
        assert send_message("bank02", answers) == ["COMP"]
    assert send_message("bank02", format_pacs004(bics, [returns[-1]], "RESENT")) == ["ACSC"]
    assert send_message("bank02", format_pacs004(bics, [("R7", "T2", "5.01")], "CHANGED")) == ["AM05"]
    assert cluster.run_json("balance", "--account", "bank01", "--currency", "EUR")["balance"] == "-15.00"

    for member, operation, root in (
        ("bank02", "recall_payment", "CxlReq"),
        ("bank01", "answer_recall", "Rsltn"),
    ):
        [entry] = gateways[member].send_request("GET", "/v1/incoming-recalls?payloads=true")[1]["payments"]
        assert entry["operation"] == operation and root in base64.b64decode(entry["payload_base64"]).decode()
    for member, route in (("bank01", "incoming-payments"), ("bank02", "outgoing-payments")):
        entries = gateways[member].send_request("GET", f"/v1/{route}")[1]["payments"]
        assert [entry["reference"] for entry in entries if entry["outcome"] == "settled"] == [
            "R1",
            "R3",
            "R7",
        ]
    notification = gateways["bank01"].send_request("GET", "/v1/incoming-payments?format=camt054")[1]
    assert notification.count("<RtrInf><Rsn><Cd>AC04") == 3


def test_gateway_and_command_line_obey_the_limits_of_a_delegated_key(cluster, tmp_path):
    for reference in ("P1", "P2", "P3"):
        run_transfer(cluster, "bank01", "bank02", "--reference", reference, amount="2000")
    clerk = add_key(cluster, "clerk", "read,submit", *THRESHOLD_OPTIONS, member="bank02")
    approver = add_key(cluster, "approver", "read,approve", member="bank02")

    def list_terms(reference, *options):
        return "return", "--member", "bank01", "--reference", reference, *options

    assert summarize_result(clerk.run_command("payment", *list_terms("P1"), "--json")) == "AM14"
    terms = list_terms("P2", "--amount", "500")
    token = approver.approve_requests(*terms)
    assert (
        "not for these"
        in clerk.run_command("payment", *list_terms("P3", *terms[-2:]), "--approval", token).stderr
    )
    assert summarize_result(clerk.run_command("payment", *terms, "--approval", token, "--json")) == "settled"
    path = tmp_path / "pacs.004.xml"
    path.write_text(format_pacs004(load_bics(cluster), [("R1", "P1", "200.00")]))
    assert "exceeds the approval threshold" in clerk.run_command("submit", path).stderr
    assert (
        clerk.run_command("submit", path, "--approval", approver.approve_requests("file", path)).returncode
        == 0
    )

    gateway = Gateway(cluster, "bank02", tmp_path / "token", config_path=clerk.config_path)

    def post_return(query):
        status, body = gateway.send_request("POST", f"/v1/returns?payer=bank01&{query}")
        return status, body.get("reason_code", body.get("is_replay"))

    assert post_return("reference=P3&amount=500&return_reference=x") == (200, "DS0A")
    token = approver.approve_requests(*list_terms("P3", "--amount", "500"))
    for is_replay in (False, True):
        assert post_return(f"reference=P3&amount=500&approval={token}") == (200, is_replay)
    assert [post_return(query)[0] for query in ("reference=absent", "reference=P3&amount=1.234")] == [
        404,
        400,
    ]
    status, refusal = gateway.send_request("POST", "/v1/recalls/refuse?payer=bank01&reference=P3&reason=LEGL")
    assert (status, refusal["outcome"]) == (200, "applied")
    payer_gateway = Gateway(cluster, "bank01", tmp_path / "payer-token")
    assert payer_gateway.send_request("POST", "/v1/recalls?reference=P3")[1]["outcome"] == "applied"


def test_totals_outlast_archives_and_a_recovery_revokes_an_original(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    for reference in ("whole", "partial", "old"):
        run_transfer(cluster, "bank01", "bank02", "--reference", reference, amount="10")
    assert (
        return_payment(cluster, "whole") == return_payment(cluster, "partial", "--amount", "6") == "settled"
    )
    submit_archived_history(cluster, "first")
    apply_change(cluster, "--debit-cap", "EUR=20000000000")
    cluster.stop_all()
    backup = copy_directory(cluster.directory / "data/r0", tmp_path / "backup")
    cluster.start_all()
    with cluster.connect_client("bank01") as payer:
        revoked = payer.submit_transfer(Transfer("revoked", "bank01", "bank02", 1000, "EUR")).receipt
    assert return_payment(cluster, "old") == "settled"
    cluster.stop_all()
    recover_ledger(cluster, [backup, archives[0]], ["r3", "r4", "r5"])

    assert "no settled payment" in return_payment(cluster, "revoked")
    with cluster.connect_client("bank02") as payee:
        answer = payee.submit_transfer(lemark.create_return_request(revoked))
        assert answer.receipt.transfer.outcome == Outcome.UNKNOWN_ORIGINAL
        assert [payee.return_payment("bank01", "old").is_replay for _ in range(2)] == [False, True]
    assert return_payment(cluster, "whole", "--return-reference", "a") == "ARDT"
    assert return_payment(cluster, "partial", "--amount", "5", "--return-reference", "b") == "AM09"
    assert return_payment(cluster, "partial", "--amount", "4", "--return-reference", "c") == "settled"
    disk = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    for options in ((), ("--from-snapshot", backup / "snapshots")):
        assert run_audit(cluster, disk, "--archive", archives[0], *options)["problems"] == []
