"""Evidence that a running cluster exports verifies in C++, in Python and in the browser."""

import pytest

import lemark
from support.payments import create_transfers
from support.programs import run_lemark, run_lemark_json

PAYLOAD = b"<Invoice>42</Invoice>"


@pytest.fixture(scope="module")
def directory(shared_cluster, tmp_path_factory):
    """Holds `evidence`, which links to the checkpoint `own`, and the later checkpoint `other`."""
    directory = tmp_path_factory.mktemp("evidence")
    client = shared_cluster.connect_client("bank01")
    client.submit_transfers(create_transfers("disputed", 100, payload=PAYLOAD))
    for name in ("own", "other"):
        shared_cluster.run_command("checkpoint", "get", "--output", directory / name)
        client.submit_transfers(create_transfers(name, 10))
    options = ["--member", "bank01", "--reference", "disputed42", "--checkpoint", directory / "own"]
    shared_cluster.run_command(
        "evidence", "export", *options, "--as", "bank02", "--output", directory / "evidence"
    )
    return directory


@pytest.mark.sanitizer
def test_cpp_verifier(shared_cluster, directory, tmp_path):
    command = [
        "evidence",
        "verify",
        directory / "evidence",
        "--genesis",
        shared_cluster.genesis_path,
        "--checkpoint",
    ]
    report = run_lemark_json(*command, directory / "own", "--payload-output", tmp_path / "payload")
    assert (report["outcome"], report["amount"], (tmp_path / "payload").read_bytes()) == (
        "settled",
        "0.43",
        PAYLOAD,
    )
    assert "no consistency proof" in run_lemark(*command, directory / "other", check=False).stderr


def test_python_verifier(shared_cluster, directory):
    verifier = lemark.Verifier.load_files(shared_cluster.genesis_path)
    evidence, own, other = ((directory / name).read_text("utf-8") for name in ("evidence", "own", "other"))
    assert lemark.verify_evidence(verifier, evidence, own).payload == PAYLOAD
    with pytest.raises(lemark.VerificationError, match="no consistency proof"):
        lemark.verify_evidence(verifier, evidence, other)


def test_browser_verifier(shared_cluster, directory, page):
    result = page.add_files(shared_cluster.genesis_path, directory / "evidence", directory / "own")
    page.driver.save_screenshot(str(directory / "page.png"))
    assert all(
        text in result for text in ("bank01 paid 0.43 EUR to bank02", PAYLOAD.decode(), "your checkpoint")
    )
    assert "no consistency proof" in page.add_files(directory / "other")


def test_third_party_gets_no_payload(shared_cluster, directory):
    receipt = shared_cluster.connect_client("bank01").get_status("disputed42").receipt
    for party in ("bank03", "operator"):
        with pytest.raises(lemark.PermissionDeniedError):
            shared_cluster.connect_client(party).get_payload(receipt)
