"""The browser verifier reads the plain text and the attachments of a saved mail, but converts no HTML."""

from email.message import EmailMessage

import pytest

from interop.receipt_vectors import GENESIS, format_genesis, format_receipt
from interop.verifier_page import VerifierPage


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the page does not convert HTML to text")
def test_receipt_in_a_mail_without_plain_text_verifies(browser, tmp_path):
    mail, page = EmailMessage(), VerifierPage(browser)
    mail.set_content("<div>" + format_receipt().replace("\n", "<br>") + "</div>", subtype="html")
    (tmp_path / "mail.eml").write_bytes(mail.as_bytes())
    (tmp_path / "genesis.toml").write_text(format_genesis(GENESIS))
    page.add_files(tmp_path / "genesis.toml", tmp_path / "mail.eml")
    assert page.get_verdicts() == ["settled"]
