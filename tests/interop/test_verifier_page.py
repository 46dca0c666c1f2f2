"""What an auditor sees in web/verifier.html."""

import os
import shutil
import subprocess

import pytest
from selenium.webdriver.common.by import By

from interop.queue_vectors import QUEUE_VECTORS
from interop.receipt_vectors import MARKUP_PAYLOAD, MARKUP_REFERENCE, VECTORS, write_vector_files
from interop.verifier_page import WEB_DIRECTORY


@pytest.mark.parametrize(
    "name, expected_texts",
    [
        (
            "majority",
            ["bank01 paid 12\u202f500.50 EUR to bank02", "INV-2027-0042", "signed by 4 of 7", "BBBBFRPPXXX"],
        ),
        ("maximum_amount", ["9\u202f999\u202f999\u202f999\u202f999\u202f999.99 EUR"]),
        ("insufficient_funds", ["Rejected: AM04, insufficient funds", "moved no money"]),
        ("minority", ["Not verified", "3 of 7 voters, a majority is 4"]),
        ("signature_altered", ["the signature of r6 does not verify"]),
        ("amount_altered", ["transfer.tlog-proof: the entry is not in the signed ledger"]),
        (
            "evidence_linked_to_size_21",
            ["signed by the key of bank01", "the evidence itself supplies, of 21"],
        ),
        ("evidence_payload_altered", ["the payload does not match"]),
        ("history_missing", ["lemark history export"]),
        ("one_governor", ["chain.txt: history link to configuration 1", "the threshold is 2"]),
        ("genesis_has_unknown_key", ["genesis.toml: unknown key is_votr"]),
    ],
)
def test_page_explains_the_result(page, tmp_path, name, expected_texts):
    result = page.add_files(*write_vector_files(VECTORS[name], tmp_path))
    page.driver.save_screenshot(str(tmp_path / "page.png"))
    assert [text for text in expected_texts if text not in result] == []


def test_open_payment_is_counted_and_listed_before_a_settled_one(page, tmp_path):
    names = ("transfer_transfer_settled", "event_transfer_queued")
    settled, opening = (write_vector_files(QUEUE_VECTORS[name], tmp_path / name) for name in names)
    result = page.add_files(*settled[:2], opening[1].rename(tmp_path / "opening.tlog-proof"))
    assert page.get_verdicts() == ["open", "settled"]
    assert "1 open; 1 settled" in result and "Open: queued, not settled" in result


def test_page_marks_the_replicas_that_signed(page, tmp_path):
    page.add_files(*write_vector_files(VECTORS["majority"], tmp_path))
    signers = page.driver.find_elements(By.CSS_SELECTOR, ".signed strong")
    assert [signer.text for signer in signers] == ["r0", "r2", "r3", "r6"]


def test_markup_in_a_transfer_stays_text(page, tmp_path):
    assert MARKUP_REFERENCE in page.add_files(*write_vector_files(VECTORS["markup_reference"], tmp_path))
    assert page.driver.find_elements(By.CSS_SELECTOR, "img, b") == []


def test_markup_in_a_payload_stays_text(page, tmp_path):
    assert MARKUP_PAYLOAD.decode() in page.add_files(*write_vector_files(VECTORS["evidence_plain"], tmp_path))
    assert page.driver.find_elements(By.CSS_SELECTOR, "#result script, b") == []


def test_files_arrive_in_any_order_and_replace_the_verdict(page, tmp_path):
    genesis, receipt, _ = write_vector_files(VECTORS["majority"], tmp_path)
    assert "genesis.toml" in page.add_files(receipt)
    assert "Settled" in page.add_files(genesis)
    page.driver.execute_script(
        """document.getElementById("result").replaceChildren();
        const dataTransfer = new DataTransfer();
        dataTransfer.items.add(new File(["paid"], "note.txt"));
        document.dispatchEvent(new DragEvent("drop", { dataTransfer }));"""
    )
    assert page.wait_for_result().startswith("Not verified\nnote.txt: this is not a receipt")


@pytest.mark.skipif(not shutil.which("npm") and os.environ.get("CI") != "true", reason="npm is not installed")
def test_committed_page_equals_a_fresh_build(tmp_path):
    directory = shutil.copytree(
        WEB_DIRECTORY / "verifier", tmp_path / "verifier", ignore=shutil.ignore_patterns("node_modules")
    )
    for command in ("ci --ignore-scripts", "exec -- prettier --check src build.js", "run build"):
        subprocess.run(["npm", *command.split()], cwd=directory, check=True)
    assert (tmp_path / "verifier.html").read_text() == (WEB_DIRECTORY / "verifier.html").read_text()
