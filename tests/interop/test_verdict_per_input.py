"""Every input gets its own verdict, and no verdict outlives the inputs that it rests on."""

import subprocess
import sys
from dataclasses import replace
from datetime import datetime

import pytest
from selenium.webdriver.common.by import By

from interop.receipt_vectors import GENESIS, VECTORS, encode_transfer_leaf, format_genesis, format_receipt
from interop.statement_vectors import STATEMENT_VECTORS, UETR
from lemark import Outcome
from support.programs import SOURCE_DIRECTORY, run_lemark, run_lemark_json

TEXTS = {
    **{name: vector.receipt for name, vector in (VECTORS | STATEMENT_VECTORS).items()},
    "genesis.toml": format_genesis(GENESIS),
    "other.toml": format_genesis(replace(GENESIS, origin="other.example/ledger")),
    "recovery_history": VECTORS["after_recovery"].history,
    "other_recovery_history": VECTORS["later_term_than_resume_checkpoint"].history,
    "same_checkpoint": format_receipt().split("\n\n", 1)[1],
    "later_checkpoint": format_receipt(tree_size=20).split("\n\n", 1)[1],
    "forked_checkpoint": format_receipt(index=4).split("\n\n", 1)[1],
    "minority_checkpoint": format_receipt(signers=[0]).split("\n\n", 1)[1],
    "of_configuration_1": format_receipt(configuration_number=1),
    "receipt.toml": format_receipt(),
    "empty": "",
    "other_payment": format_receipt(index=6),
    "other_rejection": format_receipt(encode_transfer_leaf(Outcome.INSUFFICIENT_FUNDS, index=7), index=7),
}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("inputs")
    for name, text in TEXTS.items():
        (directory / name).write_bytes(text.encode())
    with open(directory / "oversized", "wb") as file:
        file.truncate(65 << 20)
    return directory


@pytest.fixture
def add_files(page, directory):
    return lambda *names: page.add_files(*(directory / name for name in names))


def test_page_lists_every_file_with_failures_first(page, add_files, tmp_path):
    result = add_files(
        "insufficient_funds", "amount_altered", "oversized", "genesis.toml", "empty", "receipt.toml"
    )
    page.driver.save_screenshot(str(tmp_path / "page.png"))
    assert result.startswith("3 of 5 inputs failed verification")
    assert page.get_verdicts() == ["invalid", "invalid", "invalid", "rejected", "settled"]
    names = ["amount_altered", "oversized", "empty", "insufficient_funds", "receipt.toml"]
    for name, article in zip(names, page.driver.find_elements(By.TAG_NAME, "article"), strict=True):
        assert name in article.text


def test_page_counts_outcomes_and_lists_a_rejection_first(page, add_files):
    result = add_files("genesis.toml", "majority", "other_payment", "other_rejection")
    assert result.startswith("All 3 inputs are authentic. Outcomes: 1 rejected; 2 settled.")
    assert page.get_verdicts() == ["rejected", "settled", "settled"]


@pytest.mark.parametrize("configuration_number", [1, 2])
def test_verifiers_name_the_recovery_that_lost_a_configuration(
    add_files, directory, tmp_path, configuration_number
):
    path = tmp_path / "lost.receipt"
    path.write_text(format_receipt(configuration_number=configuration_number))
    arguments = [path, "--genesis", directory / "genesis.toml", "--history", directory / "recovery_history"]
    python_command = [sys.executable, "-m", "lemark", *arguments]
    python_directory = SOURCE_DIRECTORY / "sdk/python"
    for output in (
        run_lemark("receipt", "verify", *arguments, check=False).stderr,
        subprocess.run(python_command, cwd=python_directory, capture_output=True, text=True).stderr,
        add_files("genesis.toml", "recovery_history", path),
    ):
        assert "disaster recovery" in output and "another ledger" not in output


def test_page_keeps_files_that_wait_for_genesis(page, add_files):
    for name in ("amount_altered", "majority", "genesis.toml"):
        add_files(name)
    assert page.get_verdicts() == ["invalid", "settled"]


def test_pasted_text_replaces_the_verdict(page, add_files):
    add_files("genesis.toml", "majority")
    for text, expected_verdicts in [
        (TEXTS["amount_altered"], ["invalid"]),
        (f"\n  {TEXTS['majority']} \n", ["settled"]),
        ("paid", ["invalid"]),
        (
            TEXTS["majority"] + "\n" + TEXTS["minority"] + TEXTS["statement_plain"],
            ["invalid", "settled", "complete"],
        ),
    ]:
        assert "Pasted text" in page.paste_text(text)
        assert page.get_verdicts() == expected_verdicts


def test_changed_genesis_or_history_changes_the_verdicts(page, add_files):
    add_files("genesis.toml", "majority", "beyond_resume_checkpoint")
    assert page.get_verdicts() == ["settled", "settled"]
    assert "revoked" in add_files("recovery_history") and page.get_verdicts() == ["invalid", "settled"]
    page.driver.find_element(By.CSS_SELECTOR, "#history button").click()
    assert "All 2 inputs" in page.wait_for_result()
    result = add_files("other.toml")
    assert result.count("from another ledger") == 2 and "has replaced a different genesis" in result


@pytest.mark.parametrize("names", [["other.toml"], ["recovery_history", "other_recovery_history"]])
def test_page_does_not_choose_between_conflicting_files(page, add_files, names):
    assert "files differ" in add_files(*names, "genesis.toml", "beyond_resume_checkpoint")
    assert page.get_verdicts() == ["invalid"]


def test_links_of_one_file_do_not_affect_another(page, add_files):
    add_files("genesis.toml", "evidence_new_key", "of_configuration_1")
    assert page.get_verdicts() == ["invalid", "settled"]


@pytest.mark.parametrize(
    "name, expected_verdicts, expected_text",
    [
        ("same_checkpoint", ["settled"], "It matches"),
        ("later_checkpoint", ["settled"], "Not compared"),
        ("forked_checkpoint", ["invalid"], "conflicts with your checkpoint"),
        ("minority_checkpoint", ["invalid", "settled"], "minority_checkpoint: the certificate"),
    ],
)
def test_receipt_with_checkpoint_loaded(page, add_files, name, expected_verdicts, expected_text):
    assert expected_text in add_files("genesis.toml", name, "majority")
    assert page.get_verdicts() == expected_verdicts


def test_page_shows_and_searches_a_statement(page, add_files, tmp_path):
    result = add_files("genesis.toml", "statement_plain")
    page.driver.save_screenshot(str(tmp_path / "page.png"))
    assert all(
        text in result for text in ("Complete", "-1.00 EUR at", "3.00 EUR at", "<b>Rent-1 bank02 7.00 EUR")
    )
    page.driver.find_element(By.CSS_SELECTOR, "[type=search]").send_keys(f" {UETR.upper()}")
    result = page.wait_for_result()
    assert "1 of 3 transfers" in result and f"{UETR} bank02 -2.50 EUR -3.50 EUR" in result


@pytest.mark.parametrize(
    "kind, valid_name, invalid_name, verdict",
    [
        ("receipt", "majority", "amount_altered", "SETTLED"),
        ("evidence", "evidence_new_key", "evidence_link_missing", "SETTLED"),
        ("statement", "statement_plain", "statement_sequence_gap", "COMPLETE"),
    ],
)
def test_commands_give_a_verdict_per_file(directory, kind, valid_name, invalid_name, verdict):
    paths = [directory / name for name in (valid_name, invalid_name, "missing", valid_name)]
    arguments = [*paths, "--genesis", directory / "genesis.toml"]
    python_command = [sys.executable, "-m", "lemark", *arguments]
    for result in (
        run_lemark(kind, "verify", *arguments, check=False),
        subprocess.run(python_command, cwd=SOURCE_DIRECTORY / "sdk/python", capture_output=True, text=True),
    ):
        output = result.stdout + result.stderr
        assert result.returncode == 1 and "2 of 4 files failed" in result.stderr
        assert output.count(f"{valid_name}: {verdict}") == 2
        assert f"{invalid_name}: NOT VERIFIED" in output and "/missing: NOT VERIFIED" in output


def test_python_prints_the_period_of_a_statement(directory):
    arguments = [directory / "statement_plain", "--genesis", directory / "genesis.toml"]
    output = subprocess.check_output(
        [sys.executable, "-m", "lemark", *arguments], cwd=SOURCE_DIRECTORY / "sdk/python", text=True
    )
    closing = run_lemark_json("statement", "verify", *arguments)["closing"]
    closing_time = datetime.fromisoformat(closing["ledger_time"]).isoformat()
    assert f" to {closing_time} (transaction {closing['transaction_id']})" in output


@pytest.mark.parametrize(
    "reference, expected_line",
    [
        (UETR.upper(), "FOUND: 2.50"),
        (f" {UETR}\u00a0", "FOUND: 2.50"),
        (f"{{{UETR.upper()}}}", "FOUND: 2.50"),
        (f"urn:uuid:{UETR}", "FOUND: 2.50"),
        (UETR.replace("-", ""), "FOUND: 2.50"),
        ("INV-1", "FOUND: 0.50"),
        ("inv 1", 'SIMILAR: reference "INV-1 "'),
        ("INV-10", "ABSENT"),
    ],
)
def test_statement_reference_in_any_spelling(directory, reference, expected_line):
    arguments = [
        directory / "statement_plain",
        "--genesis",
        directory / "genesis.toml",
        "--reference",
        reference,
    ]
    (line,) = run_lemark("statement", "verify", *arguments).stdout.splitlines()[3:]
    assert line.startswith(expected_line)
