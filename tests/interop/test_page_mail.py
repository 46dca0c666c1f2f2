"""The browser verifier finds a file in a mail, whatever the mail program has done to it."""

import re
import textwrap
from email.message import EmailMessage

import pytest

from interop.receipt_vectors import GENESIS, VECTORS, format_evidence, format_genesis, format_receipt
from interop.statement_vectors import STATEMENT_VECTORS

RECEIPT = format_receipt()
REVOKED_RECEIPT = VECTORS["beyond_resume_checkpoint"].receipt
RECOVERY_HISTORY = VECTORS["after_recovery"].history
FILES = {
    "receipt": (RECEIPT, "settled"),
    "evidence": (format_evidence(), "settled"),
    "statement": (STATEMENT_VECTORS["statement_plain"].receipt, "complete"),
    "altered": (VECTORS["amount_altered"].receipt, "invalid"),
}
FOOTER = f"Regards\nhttps://bank.example/{'Zq9x' * 30}\nfingerprint {'4F' * 20}\nSHA256:{'k' * 43}\n"


@pytest.fixture(autouse=True)
def add_genesis(page, tmp_path):
    (tmp_path / "genesis.toml").write_text(format_genesis(GENESIS))
    page.add_files(tmp_path / "genesis.toml")


def create_mail(body="Please see the attachment.\n", attachments=None, **options):
    mail = EmailMessage()
    mail["Subject"] = "Payment history"
    mail.set_content(body, **options)
    for name, content in (attachments or {}).items():
        main_type, subtype = ("image", "png") if name.endswith(".png") else ("application", "octet-stream")
        mail.add_attachment(content.encode(), main_type, subtype, filename=name)
    return mail


@pytest.fixture
def add_mail(page, tmp_path):
    def add_mail_file(mail):
        path = tmp_path / "Payment history.eml"
        path.write_bytes(mail.as_bytes(policy=mail.policy.clone(linesep="\r\n")))
        return page.add_files(path)

    return add_mail_file


@pytest.mark.parametrize("name", FILES)
def test_encoded_body_and_attachment_get_the_verdict_of_their_file(page, add_mail, name):
    text, verdict = FILES[name]
    forwarding_mail = create_mail()
    forwarding_mail.add_attachment(create_mail(attachments={"proof": text}))
    for mail in (
        create_mail(f"Dear auditor,\n\n{text}\n{FOOTER}", cte="quoted-printable"),
        create_mail(text, cte="base64"),
        create_mail(attachments={"logo.png": "PNG", "proof.txt": text}),
        forwarding_mail,
    ):
        assert "unless" not in add_mail(mail) and page.get_verdicts() == [verdict]


@pytest.mark.parametrize(
    "history, expected_text",
    [(RECOVERY_HISTORY, "revoked this checkpoint"), ("", "remove this history")],
    ids=["intact", "empty"],
)
def test_attached_history_applies(page, add_mail, history, expected_text):
    assert expected_text in add_mail(create_mail(REVOKED_RECEIPT, {"history.txt": history}))
    assert page.get_verdicts() == ["invalid"]


@pytest.mark.parametrize("name", ["Payment history.pdf", "disclaimer.txt", "pacs.002.xml", "history.eml"])
def test_unrelated_attachment_is_no_input(page, add_mail, name):
    assert "unless" not in add_mail(create_mail(RECEIPT, {name: "Subject: notice\n\nNo proof.\n"}))
    assert page.get_verdicts() == ["settled"]


@pytest.mark.parametrize("name, content", [("files.zip", "PK"), ("a.txt", f"damaged {RECEIPT}")])
def test_attachment_that_may_hold_a_history_qualifies_the_verdict(add_mail, name, content):
    assert "unless" in add_mail(create_mail(RECEIPT, {name: content}))


def test_receipt_in_a_mail_that_is_labelled_ascii_verifies(page, add_mail):
    mail = create_mail(RECEIPT, cte="base64")
    mail.set_param("charset", "us-ascii")
    add_mail(mail)
    assert page.get_verdicts() == ["settled"]


def test_mail_supplies_no_genesis_file_or_checkpoint(page, add_mail):
    attachments = {"genesis.toml": format_genesis(GENESIS), "a.checkpoint": RECEIPT.split("\n\n", 1)[1]}
    result = add_mail(create_mail(RECEIPT, attachments))
    assert result.count("in a mail is not used") == 2 and "Your checkpoint" not in result


def list_wrapped_texts(text, width):
    """The first breaks anywhere, the second fills each line, and the third breaks only at spaces."""
    return [re.sub(f"(.{{{width}}})(?=.)", "\\1\n", text)] + [
        "".join(
            textwrap.fill(line, width, break_long_words=breaks_words, break_on_hyphens=False) + "\n"
            for line in text.splitlines()
        )
        for breaks_words in (True, False)
    ]


@pytest.mark.parametrize("width", [72, 76])
@pytest.mark.parametrize("name", FILES)
def test_wrapped_text_gets_the_verdict_of_its_file(page, name, width):
    text, verdict = FILES[name]
    for wrapped_text in list_wrapped_texts(f"{text}\n{FOOTER}", width):
        for prefix in ("", "> "):
            page.paste_text(textwrap.indent(wrapped_text, prefix))
            assert page.get_verdicts() == [verdict], wrapped_text


def test_wrapped_history_revokes_a_receipt(page):
    text = list_wrapped_texts(f"{REVOKED_RECEIPT}\n{RECOVERY_HISTORY}", 76)[0]
    assert "revoked this checkpoint" in page.paste_text(text)


@pytest.mark.parametrize("name", FILES)
def test_links_and_fingerprints_of_a_footer_are_no_input(page, name):
    text, verdict = FILES[name]
    page.paste_text(text + FOOTER)
    assert page.get_verdicts() == [verdict]
