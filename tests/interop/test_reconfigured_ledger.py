"""Clients and verifiers follow a new replica and a rotated key, with old entries only in the archives."""

import shutil
from itertools import islice

import lemark
from support.governance import apply_change, generate_party_key
from support.history import SMALL_HISTORY, format_directories_option, submit_history, wait_until_evicted
from support.payments import create_transfers
from support.programs import run_lemark_json


def test_feeds_statements_and_evidence_need_only_genesis(start_cluster, archives, tmp_path, page):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    genesis_path = shutil.copy(cluster.genesis_path, tmp_path)
    creditor = cluster.connect_client("bank02")
    old_history = submit_history(cluster.connect_client("bank01"), "old")
    wait_until_evicted(cluster)

    cluster.stopped_names.add("r0")
    cluster.run_command("cluster", "replace", "--replica", "r0", "--timeout", 120)
    key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
    configuration_number = apply_change(cluster, "--rotate-key", public_path)
    with lemark.Client(
        lemark.Verifier.load_files(genesis_path), "bank01", lemark.load_signing_key(key_path), 120
    ) as payer:
        assert payer.submit_transfers(create_transfers("new", 1))[0].is_settled
        assert payer.configuration.number == configuration_number

    references = [
        receipt.transfer.reference for receipt in islice(creditor.watch_transfers(), len(old_history) + 1)
    ]
    assert references == [transfer.reference for transfer, _ in old_history] + ["new0"]
    path = tmp_path / "statement"
    cluster.run_command("statement", "export", "--account", "bank02", "--currency", "EUR", "--output", path)
    assert run_lemark_json("statement", "verify", path, "--genesis", genesis_path)["entry_count"] == len(
        references
    )
    path = tmp_path / "evidence"
    for reference in (references[0], references[-1]):
        cluster.run_command(
            "evidence",
            "export",
            "--as",
            "bank02",
            "--member",
            "bank01",
            "--reference",
            reference,
            "--output",
            path,
        )
        assert (
            run_lemark_json("evidence", "verify", path, "--genesis", genesis_path)["reference"] == reference
        )
        assert lemark.verify_evidence(
            lemark.Verifier.load_files(genesis_path), path.read_text()
        ).receipt.is_settled
        assert "signed by the key of bank01" in page.add_files(genesis_path, path)
