"""No later, stray or partial input makes the browser verifier's verdicts wrong or misleading."""

import re
import struct
import textwrap
from dataclasses import replace
from datetime import timedelta
from itertools import permutations

import pytest
from selenium.webdriver.common.by import By

from interop.receipt_vectors import (
    GENESIS,
    TIME,
    VECTORS,
    encode_leaf,
    format_evidence,
    format_genesis,
    format_history,
    format_receipt,
    sign_proposal,
)
from interop.statement_vectors import STATEMENT_VECTORS, UETR, encode_balance, encode_entry, format_statement
from interop.verifier_page import VerifierPage
from lemark import EntryKind, Outcome, Transfer
from lemark.encoding import encode_integer
from lemark.transfer import encode_transfer

RECEIPT = format_receipt()
CUT_RECEIPT = VECTORS["insufficient_funds"].receipt.split("\n\n", 1)[1]
RECOVERY_HISTORY = VECTORS["after_recovery"].history
OTHER_ORIGIN = "other.example/ledger"


def format_reset_history():
    """The reset follows the closing balance of the statement vectors."""
    proposal = sign_proposal(GENESIS, ("governor1", "governor2"), reset_time=TIME - timedelta(days=1))
    leaf = encode_leaf(EntryKind.GOVERNANCE, encode_integer(len(proposal), 4) + proposal, index=7)
    return "lemark/history/v1\n" + format_receipt(leaf, index=7)


TEXTS = {
    "genesis.toml": format_genesis(GENESIS),
    "other.toml": format_genesis(replace(GENESIS, origin=OTHER_ORIGIN)),
    "other.receipt": format_receipt(origin=OTHER_ORIGIN),
    "auditor.toml": 'name = "auditor"\n',
    "replica.toml": "version = 1\n[[replicas]]\nid = 9\n",
    "good.receipt": RECEIPT,
    "altered.receipt": VECTORS["amount_altered"].receipt,
    "revoked.receipt": VECTORS["beyond_resume_checkpoint"].receipt,
    "cut.receipt": CUT_RECEIPT,
    "cut.txt": CUT_RECEIPT,
    "recovery_history": RECOVERY_HISTORY,
    "empty_history": "lemark/history/v1\n",
    "lost_change_history": format_history(sign_proposal(GENESIS, ("governor1", "governor2"))),
    "damaged_history": RECOVERY_HISTORY + "lemark/recovery/v1\nAAAA\n",
    "damaged_recovery": RECOVERY_HISTORY[:-40],
    "reset_history": format_reset_history(),
    "evidence": format_evidence(),
    "bidi_evidence": format_evidence(
        sent_payload=b"Pay \xe2\x80\xae00.001 RUE\xe2\x80\xac\nM\xfcller \xc3\xa9\0"
    ),
    "statement": STATEMENT_VECTORS["statement_plain"].receipt,
}


@pytest.fixture
def add_files(page, tmp_path):
    for name, text in TEXTS.items():
        (tmp_path / name).write_text(text)
    return lambda *names: page.add_files(*(tmp_path / name for name in names))


@pytest.mark.parametrize("old_history", ["empty_history", "lost_change_history"])
def test_older_history_never_restores_a_revoked_receipt(page, add_files, old_history):
    histories = ("recovery_history", old_history)
    drops = [[[name] for name in order] for order in permutations(("revoked.receipt", *histories))]
    for groups in [*drops, [["revoked.receipt", *histories]]]:
        VerifierPage(page.driver)
        add_files("genesis.toml")
        results = [add_files(*names) for names in groups]
        assert "revoked this checkpoint" in results[-1] and page.get_verdicts() == ["invalid"]


@pytest.mark.parametrize("name", ["damaged_history", "damaged_recovery"])
def test_older_history_does_not_replace_a_damaged_one(page, add_files, name):
    assert f"{name}: history link" in add_files("genesis.toml", name, "revoked.receipt")
    assert f"{name}: history link" in add_files("empty_history") and page.get_verdicts() == ["invalid"]


DAMAGED_HISTORIES = {
    "zeroed": bytes(512) + RECOVERY_HISTORY.encode()[512:],
    "empty": b"",
    "utf-16": RECOVERY_HISTORY.encode("utf-16"),
    "no-header": RECOVERY_HISTORY.split("\n", 1)[1].encode(),
}


@pytest.mark.parametrize("damage", DAMAGED_HISTORIES)
@pytest.mark.parametrize("name", ["History (2).txt", "download"])
def test_history_with_a_damaged_start_stays_until_it_is_removed(page, add_files, tmp_path, damage, name):
    (tmp_path / name).write_bytes(DAMAGED_HISTORIES[damage])
    results = [add_files(step) for step in ("genesis.toml", name, "empty_history", "revoked.receipt")]
    assert name in results[-1] and not page.driver.find_elements(By.CSS_SELECTOR, ".settled")
    if name == "download" and damage in ("zeroed", "empty"):  # Nothing shows what this file was.
        assert page.get_verdicts() == ["invalid", "settled"] and "A damaged history could" in results[-1]
        page.driver.find_element(By.CSS_SELECTOR, "#receipt button").click()
    else:
        assert page.get_verdicts() == ["invalid"]
        page.driver.find_element(By.CSS_SELECTOR, "#history button").click()
    add_files("good.receipt")
    assert page.get_verdicts() == ["settled"] and page.driver.find_elements(By.CSS_SELECTOR, ".settled")


def test_reply_that_quotes_its_receipt_has_one_verdict(page, add_files):
    add_files("genesis.toml")
    page.paste_text(f"Here it is again.\n\n{RECEIPT}\nEarlier:\n{textwrap.indent(RECEIPT, '> ', bool)}")
    assert page.get_verdicts() == ["settled"]


def format_payment_receipt(index, outcome, amount_minor=500):
    kind = EntryKind.EVENT if outcome == Outcome.QUEUED else EntryKind.TRANSFER
    _, fields = encode_transfer("bank01", Transfer("Q-1", "bank01", "bank02", amount_minor, "EUR"), TIME)
    body = fields + bytes(32) + struct.pack("<BQQq", outcome, 0, 0, 3)
    return format_receipt(encode_leaf(kind, body, index), index)


OPENING_RECEIPT = format_payment_receipt(3, Outcome.QUEUED)


@pytest.mark.parametrize(
    "texts, outcomes",
    [
        ((RECEIPT, TEXTS["evidence"]), "1 settled. Not counted"),
        ((OPENING_RECEIPT, format_payment_receipt(6, Outcome.SETTLED)), "1 settled. Not counted"),
        ((format_payment_receipt(6, Outcome.CANCELLED), OPENING_RECEIPT), "1 rejected. Not counted"),
        ((OPENING_RECEIPT, format_payment_receipt(6, Outcome.DUPLICATE)), "1 open; 1 rejected."),
        ((OPENING_RECEIPT, format_payment_receipt(6, Outcome.SETTLED, 501)), "1 open; 1 settled."),
    ],
    ids=["evidence", "settled", "cancelled", "duplicate", "other-payment"],
)
def test_page_counts_each_payment_once(add_files, tmp_path, texts, outcomes):
    for name, text in zip("ab", texts):
        (tmp_path / name).write_text(text)
    assert f"Outcomes: {outcomes}" in add_files("genesis.toml", "a", "b")


def test_cancelled_payment_was_withdrawn_and_not_refused(page, add_files):
    add_files("genesis.toml")
    result = page.paste_text(format_payment_receipt(6, Outcome.CANCELLED))
    assert "was withdrawn from the queue by bank01" in result and "refused" not in result


@pytest.mark.parametrize("is_pasted", [False, True])
def test_cut_receipt_is_refused_and_is_no_checkpoint(page, add_files, is_pasted):
    add_files("genesis.toml", "good.receipt")
    result = page.paste_text(CUT_RECEIPT) if is_pasted else add_files("cut.receipt")
    assert "proves no payment" in result and page.get_verdicts() == ["invalid"]
    add_files("evidence")
    assert page.get_verdicts() == ["settled"]


def test_checkpoint_of_any_name_never_passes_for_a_receipt(page, add_files):
    add_files("genesis.toml", "good.receipt")
    assert "proves no payment" in add_files("cut.txt") and page.get_verdicts() == []
    assert "inputs are authentic" not in add_files("cut.txt", "altered.receipt", "statement")
    result = add_files("statement")
    assert "inputs are authentic" not in result and result.index("no payment") < result.index("Complete")


@pytest.mark.parametrize("name", ["auditor.toml", "replica.toml"])
@pytest.mark.parametrize("is_one_drop", [False, True])
def test_stray_toml_file_gets_its_own_verdict(page, add_files, name, is_one_drop):
    if not is_one_drop:
        add_files("genesis.toml")
    add_files("good.receipt", "altered.receipt", name, *["genesis.toml"] * is_one_drop)
    assert page.get_verdicts() == ["invalid", "invalid", "settled"]


def test_genesis_warning_stays_until_the_first_genesis_is_back(page, add_files):
    warning = "has replaced a different genesis file"
    add_files("genesis.toml")
    for _ in range(2):
        assert warning in add_files("other.toml", "other.receipt") and page.get_verdicts() == ["settled"]
    assert warning not in add_files("genesis.toml")


def test_payload_shows_control_characters_and_invalid_bytes(page, add_files):
    add_files("genesis.toml", "bidi_evidence")
    payload = page.driver.find_element(By.TAG_NAME, "pre")
    assert payload.text == "Pay <U+202E>00.001 RUE<U+202C>\nM<BYTE FC>ller \u00e9<U+0000>"
    assert len(payload.find_elements(By.TAG_NAME, "mark")) == 4


@pytest.mark.parametrize("line_format", ["{}", "> {}", "    {}  "])
@pytest.mark.parametrize(
    "name, verdict", [("good.receipt", "settled"), ("evidence", "settled"), ("statement", "complete")]
)
def test_file_in_a_pasted_mail_verifies(page, add_files, name, verdict, line_format):
    add_files("genesis.toml")
    quoted_text = "\n".join(map(line_format.format, TEXTS[name].splitlines()))
    page.paste_text(f"Dear auditor,\n\n{quoted_text}\n\nKind regards\n\u2014 Alice\n")
    assert page.get_verdicts() == [verdict]


def test_pasted_receipt_without_its_header_is_no_greeting(page, add_files):
    add_files("genesis.toml")
    page.paste_text(RECEIPT.split("\n", 1)[1] + "\n" + RECEIPT)
    assert page.get_verdicts() == ["invalid", "settled"]


@pytest.mark.parametrize("name", ["good.receipt", "evidence"])
def test_saved_mail_verifies_or_asks_for_an_attachment(page, add_files, tmp_path, name):
    text, path = TEXTS[name], tmp_path / "mail.eml"
    assert "attachment" not in add_files("genesis.toml", "altered.receipt")
    path.write_text(f"Subject: Payment\n\nDear auditor,\n\n{text}\nKind regards\n")
    page.add_files(path)
    assert page.get_verdicts() == ["settled"]
    wrapped_text = re.sub("(.{76})(?=.)", "\\1\n", text)
    for altered_text in (f"{text}\nKind regards\n", text.replace("\n", " \n"), wrapped_text):
        path.write_text(altered_text)
        result = page.add_files(path)
        assert page.get_verdicts() == ["settled"] or "as an attachment" in result


@pytest.mark.parametrize("name", ["Receipt.eml", "Payment history.eml"])
def test_mail_headers_and_images_are_no_history(page, add_files, tmp_path, name):
    encoded_value, path = "QUJD" * 12, tmp_path / name
    mail = f"DKIM-Signature: v=1;\n\tbh={encoded_value}\nSubject: Payment\n\n{RECEIPT}\nKind regards\n"
    attachment = '--part\nContent-Disposition: attachment; filename="{}"\n\n' + encoded_value
    add_files("genesis.toml")
    path.write_text(mail, newline="\r\n")
    assert "unless" not in page.add_files(path) and page.get_verdicts() == ["settled"]
    path.write_text(mail + attachment.format("logo.png"))
    assert "unless" not in page.add_files(path) and "settled" in page.get_verdicts()
    assert "unless" not in add_files("good.receipt") and page.get_verdicts() == ["settled"]
    path.write_text(mail + attachment.format("history.txt"))
    assert "unless" in page.add_files(path)


def test_page_names_the_checkpoint_that_fails_evidence(add_files):
    add_files("genesis.toml", "cut.txt")
    assert "remove cut.txt from Checkpoint" in add_files("evidence")


def test_history_in_a_pasted_mail_stays_whole(page, add_files):
    add_files("genesis.toml")
    vector = VECTORS["new_voters"]
    page.paste_text(f"Dear auditor,\n\n{vector.history}\n{vector.receipt}")
    assert page.get_verdicts() == ["settled"]
    page.paste_text(f"{TEXTS['revoked.receipt']}\n{RECOVERY_HISTORY}\nKind regards\n")
    assert "revoked this checkpoint" in page.wait_for_result()


def test_statement_search_ignores_what_the_command_line_ignores(page, add_files):
    add_files("genesis.toml", "statement")
    field = page.driver.find_element(By.CSS_SELECTOR, "[type=search]")
    spellings = [f"\u200e{UETR}", UETR.replace("-", "\u2011"), UETR.replace("-", "_"), f"({UETR})"]
    for query in [*spellings, "INV-1\u200b", "INV/1", "INV\u20131"]:
        field.clear()
        field.send_keys(query)
        assert "1 of 3 transfers" in page.wait_for_result(), query
    for query in ("\u6771\u4eac", "\u6771\u4eac1", "?"):
        field.clear()
        field.send_keys(query)
        assert "0 of 3 transfers" in page.wait_for_result(), query


def test_statement_shows_a_later_reset_of_ledger_time(add_files):
    assert "was reset" not in add_files("genesis.toml", "statement")
    assert "3.00 EUR before ledger time was reset to 2027-01-04 09:30:00" in add_files("reset_history")


def test_every_row_of_a_long_statement_is_visible_on_a_phone(page, add_files, tmp_path):
    entry_count = 451  # The closing balance is then a subtree of the range proof.
    transfers = (Transfer(f"INV-{number}", "bank01", "bank02", 1, "EUR") for number in range(entry_count))
    leaves = {index: encode_entry(index, transfer, index) for index, transfer in enumerate(transfers, 2)}
    leaves[entry_count + 2] = encode_balance(entry_count + 2, entry_count + 1, -100 - entry_count)
    (tmp_path / "long").write_text(format_statement(leaves))
    metrics = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True}
    page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    try:
        result = add_files("genesis.toml", "long")
        assert page.driver.execute_script("return document.documentElement.scrollWidth") == 360
        next_button = page.driver.find_element(By.XPATH, "//button[.='Next']")
        while next_button.is_enabled():
            next_button.click()
            result += page.wait_for_result()
        page.driver.save_screenshot(str(tmp_path / "page.png"))
    finally:
        page.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert re.findall(r"INV-(\d+)", result) == list(map(str, range(entry_count)))
