"""C++, Python and the page's script agree on generated payloads, and Expat reads no other amount."""

import base64
import json
import random
import subprocess
from collections import Counter
from decimal import Decimal
from pathlib import Path
from xml.etree import ElementTree

import pytest

import lemark
from interop.payload_vectors import BICS, MATCHES, PAYLOADS
from lemark.payload import compare_payload
from support.gateway import Gateway
from support.governance import apply_change
from support.programs import TIMEOUT_SECONDS

PAYLOAD_COUNT = 4000
FRAGMENTS = [
    *(bytes([byte]) for byte in b"<>/&;:=?!-'\" \t\r\n\0\x0c\x7f\x85\xc3\xffx1."),
    *b"<!-- --> <!----> <![CDATA[ ]]> <? ?> <?p?> <?XmL?> <a/> <a> </a> <p:a/>".split(),
    *b"&#x20; &#10; &#x110000; &amp; encoding".split(),
    *(text.encode() for text in ("\u00d7", "\u2028", "\ufeff", "\uffff", "\U0001d11e", " a='1'")),
]
PAGE_SCRIPT = """
    import { readFileSync } from "node:fs";
    import { checkPayload } from "./src/payload.js";
    const { members, payloads } = JSON.parse(readFileSync(0));
    const configuration = { members, currencies: [{ code: "EUR", minorDigits: 2 }] };
    const accounts = { debtorAccount: "bank01", creditorAccount: "bank02" };
    const fields = { ...accounts, amountMinor: 1050n, currency: "EUR" };
    const verifier = { findEntryConfiguration: () => configuration };
    const getVerdict = (text) => {
      try {
        return checkPayload(verifier, { leaf: { body: { fields } } }, Buffer.from(text, "base64"));
      } catch (error) {
        return error.message;
      }
    };
    console.log(JSON.stringify(payloads.map(getVerdict)));"""


def mutate_payload(generator, payload):
    for _ in range(generator.choice((1, 1, 2))):
        markup_offsets = [offset for offset, byte in enumerate(payload) if byte in b"<>\"'"] or [0]
        offset = generator.choice(
            (generator.choice(markup_offsets) + generator.randrange(2), generator.randrange(len(payload) + 1))
        )
        fragment = generator.choice((b"", *generator.sample(FRAGMENTS, 5)))
        payload = payload[:offset] + fragment + payload[offset + generator.choice((0, 0, 0, 1, 3)) :]
    return payload


def get_page_verdicts(payloads):
    members = [{"name": name, "bic": bic} for name, bic in BICS.items()]
    request = {"members": members, "payloads": [base64.b64encode(payload).decode() for payload in payloads]}
    output = subprocess.check_output(
        ["node", "--input-type=module", "--eval", PAGE_SCRIPT],
        cwd=Path(__file__).parents[2] / "web/verifier",
        input=json.dumps(request).encode(),
        timeout=TIMEOUT_SECONDS,
    )
    return ["mismatch" if "contradicts its transfer: " in text else text for text in json.loads(output)]


def get_python_verdict(verifier, receipt, payload):
    try:
        return compare_payload(verifier, receipt, payload)
    except lemark.PayloadMismatchError:
        return "mismatch"


def read_amounts(payload):
    """Returns the amounts of the transactions that Expat reads, or None if it fails."""
    try:
        elements = ElementTree.fromstring(payload).iter()
    except (ElementTree.ParseError, LookupError, ValueError):
        return None
    transactions = [element for element in elements if element.tag.rpartition("}")[2] == "CdtTrfTxInf"]
    return [amount.text for element in transactions for amount in element.findall("{*}IntrBkSttlmAmt")]


@pytest.mark.filterwarnings("ignore:invalid escape sequence")  # Expat tries the codec that a vector declares.
def test_readers_agree_on_mutated_payloads(cluster, tmp_path):
    generator = random.Random(1)
    originals = [PAYLOADS[name] for name in (*MATCHES, *MATCHES, *PAYLOADS) if len(PAYLOADS[name]) < 3000]
    payloads = [mutate_payload(generator, generator.choice(originals)) for _ in range(PAYLOAD_COUNT)]
    apply_change(cluster, *(f"--bic={name}={bic}" for name, bic in BICS.items()))
    client, verifier = cluster.connect_client("bank01"), lemark.Verifier.load_files(cluster.genesis_path)
    answers = client.submit_transfers(
        lemark.Transfer(f"p{index}", "bank01", "bank02", 1050, "EUR", payload=payload)
        for index, payload in enumerate(payloads)
    )
    verdicts = [
        get_python_verdict(verifier, answer.receipt, payload) for answer, payload in zip(answers, payloads)
    ]

    gateway, entries, cursor = Gateway(cluster, "bank02", tmp_path / "token"), [], 0
    while len(entries) < PAYLOAD_COUNT:
        _, page = gateway.send_request("GET", f"/v1/incoming-payments?payloads=true&cursor={cursor}")
        entries, cursor = entries + page["payments"], page["next_cursor"]
    for payload, verdict, page_verdict, entry in zip(
        payloads, verdicts, get_page_verdicts(payloads), entries, strict=True
    ):
        assert (page_verdict, "payload_mismatch" in entry) == (verdict, verdict == "mismatch"), payload
        if amounts := read_amounts(payload):
            assert verdict == "mismatch" or list(map(Decimal, amounts)) == [Decimal("10.5")], payload
            assert verdict != "unchecked", payload
    counts = Counter(verdicts)
    assert counts["match"] > PAYLOAD_COUNT / 20 and counts["mismatch"] > PAYLOAD_COUNT / 20, counts
