"""Transfers and payment files for tests."""

import os
import tomllib
import uuid
from dataclasses import replace
from datetime import datetime, timezone
from xml.sax.saxutils import escape

from lemark import Transfer
from support.programs import wait_until

CSV_HEADER = "reference,created_at,debtor_account,creditor_account,amount,currency\n"


def get_current_time():
    return datetime.now(timezone.utc)


def create_transfers(prefix, count, debtor="bank01", creditor="bank02", currency="EUR", **fields):
    """Transfer number i has the reference "<prefix><i>", and moves i + 1 minor units."""
    created_at = get_current_time()
    return [
        Transfer(f"{prefix}{index}", debtor, creditor, index + 1, currency, created_at, **fields)
        for index in range(count)
    ]


def create_large_transfers(prefix, count):
    """Each payload has 60 kB, which do not compress."""
    return [replace(transfer, payload=os.urandom(60_000)) for transfer in create_transfers(prefix, count)]


def wait_for_window_to_pass(cluster):
    """The probes are rejected, so they change no balance."""
    client, start_time = cluster.connect_client("bank02"), get_current_time()

    def submit_probe(created_at):
        return client.submit_transfer(Transfer(uuid.uuid4().hex, "bank02", "bank02", 1, "EUR", created_at))

    wait_until(
        lambda: submit_probe(get_current_time()) and submit_probe(start_time).receipt is None,
        "the duplicate window has passed",
    )


def load_bics(cluster):
    return {
        member["name"]: member["bic"] for member in tomllib.loads(cluster.genesis_path.read_text())["members"]
    }


def format_pacs008(debtor_bic, creditor_bic, amounts_by_reference):
    transactions = "".join(
        f"<CdtTrfTxInf><PmtId><EndToEndId>E2E</EndToEndId><TxId>{escape(reference)}</TxId></PmtId>"
        f'<IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr/>'
        f"<DbtrAgt><FinInstnId><BICFI>{debtor_bic}</BICFI></FinInstnId></DbtrAgt>"
        f"<CdtrAgt><FinInstnId><BICFI>{creditor_bic}</BICFI></FinInstnId></CdtrAgt><Cdtr/></CdtTrfTxInf>\n"
        for reference, amount in amounts_by_reference.items()
    )
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>\n'
        f"<GrpHdr><MsgId>M1</MsgId><CreDtTm>{get_current_time().isoformat()}</CreDtTm>"
        f"<NbOfTxs>{len(amounts_by_reference)}</NbOfTxs>"
        "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\n"
        f"{transactions}</FIToFICstmrCdtTrf></Document>\n"
    )


def prefer_replica(client, name):
    """Makes the replica `name` the nearest one of a Python client, whatever its health."""
    tracker = client._connections.tracker
    preferred = next(replica for replica in client.configuration.replicas if replica.name == name)
    find_nearest = tracker.find_nearest_replica
    tracker.find_nearest_replica = lambda excluded=(): (
        find_nearest(excluded) if preferred in excluded else preferred
    )
