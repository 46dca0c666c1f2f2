"""A reader of a statement in the browser verifier misses no row, and can read each reference."""

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from interop.receipt_vectors import GENESIS, format_genesis
from interop.statement_vectors import encode_balance, encode_entry, format_statement
from lemark import Transfer

ENTRY_COUNT = 451  # The closing balance is then a subtree of the range proof.
COUNTERPARTY = "bank02/MT84MALT011000012345MTLCAST001S"


@pytest.fixture(autouse=True)
def add_statement(page, tmp_path):
    leaves = {}
    for number in range(1, ENTRY_COUNT + 1):
        transfer = Transfer(f"INV-2027-{number}", "bank01", COUNTERPARTY, 10**9, "EUR")
        leaves[number + 1] = encode_entry(number + 1, transfer, number + 1)
    leaves[ENTRY_COUNT + 2] = encode_balance(ENTRY_COUNT + 2, ENTRY_COUNT + 1, -100 - ENTRY_COUNT * 10**9)
    (tmp_path / "genesis.toml").write_text(format_genesis(GENESIS))
    (tmp_path / "statement").write_text(format_statement(leaves))
    metrics = {"width": 1280, "height": 800, "deviceScaleFactor": 1, "mobile": False}
    page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    assert "Complete" in page.add_files(tmp_path / "genesis.toml", tmp_path / "statement")
    yield
    page.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def get_first_visible_reference(driver):
    return driver.execute_script(
        """const { bottom } = document.querySelector(".table-controls").getBoundingClientRect();
        const cells = [...document.querySelectorAll("td:nth-child(2)")];
        return cells.find((cell) => cell.getBoundingClientRect().top >= Math.max(bottom, 0)).textContent;"""
    )


@pytest.mark.parametrize(
    "selector, keys, expected_reference",
    [("button:last-child", "", "INV-2027-201"), ("input", "i", "INV-2027-1")],
    ids=["next", "search"],
)
def test_new_page_starts_at_its_first_row(page, selector, keys, expected_reference):
    page.driver.execute_script("document.querySelector('tr:last-child').scrollIntoView(false)")
    control = page.driver.find_element(By.CSS_SELECTOR, f".table-controls {selector}")
    ActionChains(page.driver).click(control).send_keys(keys).perform()
    assert get_first_visible_reference(page.driver) == expected_reference


def test_long_counterparty_leaves_space_for_the_reference(page, tmp_path):
    page.driver.save_screenshot(str(tmp_path / "page.png"))
    line_count = page.driver.execute_script(
        """const range = document.createRange();
        range.selectNodeContents(document.querySelector("td:nth-child(2)"));
        return range.getClientRects().length;"""
    )
    table, panel = page.driver.find_element(By.TAG_NAME, "table"), page.driver.find_element(By.ID, "result")
    assert line_count == 1 and table.rect["width"] <= panel.rect["width"]
