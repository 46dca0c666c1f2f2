"""Member feeds, through `lemark watch` and the Python client."""

import json
import re
import subprocess
from datetime import datetime, timezone
from itertools import islice

import pytest

import lemark
from lemark.feed import SequenceChecker
from support.payments import create_transfers
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS


def watch_until_end(cluster, member, *options):
    result = cluster.run_command("watch", "--member", member, "--no-follow", "--json", *options)
    return [json.loads(line) for line in result.stdout.splitlines()]


def list_references(entries):
    return [entry["reference"] for entry in entries]


@pytest.mark.sanitizer
def test_feed_has_exactly_the_members_entries(cluster, tmp_path):
    first_client, second_client = cluster.connect_client("bank01"), cluster.connect_client("bank02")
    first_client.submit_transfers(
        [
            *create_transfers("in", 2),
            *create_transfers("unrelated", 2, creditor="bank03"),
            *create_transfers("rejected", 1, creditor="bank02/absent"),
            *create_transfers("yen", 1, currency="JPY"),
        ]
    )
    second_client.submit_transfers(
        create_transfers("out", 1, "bank02", "bank01") + create_transfers("refused", 1, "bank02", "nobody")
    )
    entries = watch_until_end(cluster, "bank02")
    assert list_references(entries) == ["in0", "in1", "yen0", "out0", "refused0"]
    verifier = lemark.Verifier.load_files(cluster.genesis_path)
    assert all(verifier.verify_receipt(entry["receipt"]).index == entry["cursor"] for entry in entries)
    assert list_references(
        watch_until_end(cluster, "bank02", "--incoming", "--cursor", entries[0]["cursor"])
    ) == ["in1", "yen0"]
    assert list_references(
        watch_until_end(cluster, "bank02", "--account", "bank02", "--currency", "JPY", "--as", "auditor")
    ) == ["yen0"]
    for party in ("bank03", "operator"):
        assert (
            "may not" in cluster.run_command("watch", "--member", "bank02", "--as", party, check=False).stderr
        )

    cursor_options = ["--cursor-file", tmp_path / "cursor", "--from-now"]
    assert watch_until_end(cluster, "bank02", *cursor_options) == []
    first_client.submit_transfers(create_transfers("later", 3))
    assert list_references(watch_until_end(cluster, "bank02", *cursor_options, "--count", 1)) == ["later0"]
    assert list_references(watch_until_end(cluster, "bank02", *cursor_options)) == ["later1", "later2"]


def test_feeds_have_no_gap_or_repeat_across_failovers_and_a_stalled_consumer_blocks_nobody(start_cluster):
    cluster = start_cluster(settings={"history.segment_entry_count": 1024})
    client = cluster.connect_client("bank01")
    # Nothing reads the pipe of this process until the end, so it stalls after a few entries.
    process = cluster.start_command(
        "watch", "--member", "bank02", "--json", "--count", 3000, "--timeout", 120
    )
    python_feed = cluster.connect_client("bank02").watch_transfers(incoming_only=True)
    expected_references, python_references = [], []
    for prefix in "abc":
        leader = cluster.wait_for_leader()
        interleaved = zip(
            create_transfers(prefix, 1000), create_transfers(f"other {prefix}", 1000, creditor="bank03")
        )
        futures = [client.submit_transfer_async(transfer) for pair in interleaved for transfer in pair]
        cluster.kill_replicas(leader)
        python_references += [receipt.transfer.reference for receipt in islice(python_feed, 1000)]
        receipts = sorted(
            (future.result().receipt for future in futures[::2]), key=lambda receipt: receipt.index
        )
        expected_references += [receipt.transfer.reference for receipt in receipts]
        cluster.start_replica(leader)
        cluster.wait_until_healthy()
    assert python_references == expected_references
    assert list_references(map(json.loads, process.stdout)) == expected_references
    assert process.wait() == 0


def test_backlog_of_varying_density_is_read_in_order_while_the_ledger_grows(start_cluster, tmp_path):
    cluster = start_cluster(settings={"history.segment_entry_count": 4096})
    created_at = datetime.now(timezone.utc)
    strides = [2] * 4000 + [500] * 6000 + [1] * 5000 + [3] * 5000
    transfers = [
        lemark.Transfer(f"r{index}", "bank01", "bank03" if index % stride else "bank02", 1, "EUR", created_at)
        for index, stride in enumerate(strides)
    ]
    answers = cluster.connect_client("bank01").submit_transfers(transfers)
    expected_indexes = sorted(
        answer.receipt.index for answer in answers if answer.receipt.transfer.creditor_account == "bank02"
    )
    cluster.start_command("bench", "--members", "bank03,bank04", "--accounts", 4, "--duration", 600)
    for options in ([], ["--account", "bank02", "--currency", "EUR"]):
        assert [entry["cursor"] for entry in watch_until_end(cluster, "bank02", *options)] == expected_indexes
    report = cluster.run_json(
        "statement", "export", "--account", "bank02", "--currency", "EUR", "--output", tmp_path / "statement"
    )
    assert report["entry_count"] == len(expected_indexes)


def test_omitted_entry_is_detected(cluster):
    answers = cluster.connect_client("bank01").submit_transfers(create_transfers("a", 3))
    checker = SequenceChecker("bank02")
    checker.check_entry(answers[0].receipt)
    with pytest.raises(
        lemark.VerificationError,
        match=f"sequence 3 follows 1; read again from cursor {answers[0].receipt.index}",
    ):
        checker.check_entry(answers[2].receipt)


def test_output_is_synced_before_its_cursor(cluster, tmp_path):
    tracer = ["strace", "--output", tmp_path / "calls", "--trace", "/^(write|fdatasync|fsync|rename.*)$"]
    if subprocess.run([*tracer, "true"]).returncode != 0:
        pytest.skip("this host does not permit ptrace")
    cluster.connect_client("bank01").submit_transfers(create_transfers("in", 2))
    options = ["--directory", cluster.directory, "--member", "bank02", "--cursor-file", tmp_path / "cursor"]
    with (tmp_path / "output").open("w") as output:
        command = [*tracer, BIN_DIRECTORY / "lemark", "watch", "--no-follow", *options]
        subprocess.run(command, stdout=output, check=True, timeout=TIMEOUT_SECONDS)
    pattern = r'^(write(?=\(1,)|fdatasync(?=\(1\))|rename(?=.*/cursor"))'
    calls = re.findall(pattern, (tmp_path / "calls").read_text(), re.MULTILINE)
    assert "write" in calls and calls[-2:] == ["fdatasync", "rename"]
