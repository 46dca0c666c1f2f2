"""A creditor's proofs do not disclose other payments, and no other local user can read business data."""

import base64
import os
import re
import socket
import struct
from datetime import datetime, timezone

import pytest

from lemark import Operation, Transfer
from lemark.encoding import DIGEST_SIZE
from lemark.leaf import BODY_OFFSET, OUTCOME_OFFSET, Outcome
from lemark.merkle import hash_leaf, hash_node
from lemark.transfer import compute_transfer_digest, encode_transfer, sign_batch
from support.cluster import Cluster
from support.history import SMALL_HISTORY, format_directories_option, submit_history, wait_until_evicted
from support.programs import wait_until
from support.raw_client import RawClient

CREDITORS = ["bank03", "bank04", "bank02", "bank03", "bank04", "bank03"]
OWN_OFFSET = CREDITORS.index("bank02")


def create_batch(prefix):
    now = datetime.now(timezone.utc)
    return [
        Transfer(f"{prefix}-{offset}", "bank01", creditor, 100, "EUR", now)
        for offset, creditor in enumerate(CREDITORS)
    ]


def submit_file(cluster, transfers, directory):
    path = directory / "payments.csv"
    path.touch(0o600)
    path.write_text(
        "reference,created_at,debtor_account,creditor_account,amount,currency\n"
        + "".join(
            f"{row.reference},{row.created_at.isoformat()},bank01,{row.creditor_account},1,EUR\n"
            for row in transfers
        )
    )
    cluster.run_command("submit", path, "--member", "bank01")


def submit_with_python(cluster, transfers, _):
    cluster.connect_client("bank01").submit_transfers(transfers)


def submit_unsalted_batch(cluster, transfers):
    def submit_to_leader():
        client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
        encoded = [encode_transfer("bank01", transfer, transfer.created_at) for transfer in transfers]
        batch = sign_batch(client.configuration.origin, "bank01", client.key, encoded, format_version=1)
        return not client.submit_batches(batch)[0].HasField("error")

    wait_until(submit_to_leader, "the batch commits")


def export_evidence(cluster, reference, path):
    """Returns the decoded values of bank02's evidence file, by name."""
    lookup = "--as", "bank02", "--member", "bank01", "--reference", reference
    cluster.run_command("evidence", "export", *lookup, "--output", path)
    lines = map(str.split, path.read_text().splitlines()[1:])
    return {name: base64.b64decode(value) for name, value in lines}


def get_salt(receipt):
    _, _, creditor_sequence, detail = struct.unpack("<BQQq", receipt.leaf_bytes[OUTCOME_OFFSET:])
    transfer = receipt.transfer
    return (creditor_sequence - transfer.creditor_sequence + detail - transfer.detail) % 2**64


def guess_leaf_hash(receipt):
    """The hash for a correct guess of everything that the member signed and that execution gave."""
    transfer = receipt.transfer
    result = transfer.outcome, transfer.debtor_sequence, transfer.creditor_sequence, transfer.detail
    return hash_leaf(receipt.leaf_bytes[:OUTCOME_OFFSET] + struct.pack("<BQQq", *result))


@pytest.mark.parametrize("submit_batch", [submit_file, submit_with_python])
def test_evidence_confirms_no_guess_of_another_transfer(shared_cluster, tmp_path, submit_batch):
    transfers = create_batch(submit_batch.__name__)
    submit_batch(shared_cluster, transfers, tmp_path)
    evidence = export_evidence(shared_cluster, transfers[OWN_OFFSET].reference, tmp_path / "evidence")
    payer = shared_cluster.connect_client("bank01")
    receipts = [payer.get_status(transfer.reference).receipt for transfer in transfers]
    digests = [
        compute_transfer_digest(receipt.leaf_bytes[BODY_OFFSET : OUTCOME_OFFSET - DIGEST_SIZE])
        for receipt in receipts
    ]
    for guess in (*digests, *map(hash_node, digests, digests[1:])):
        assert guess not in evidence["authorization"]
    proof = set(map(base64.b64decode, re.findall(r"^\S{43}=$", evidence["receipt"].decode(), re.MULTILINE)))
    assert proof and proof.isdisjoint(map(guess_leaf_hash, receipts))


def test_new_ledger_has_salts_although_a_replica_never_connects(tmp_path, request):
    cluster = Cluster(tmp_path / "cluster")
    request.addfinalizer(cluster.tear_down)
    # The port is in use, so this creates the cluster but starts no replica.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        setting = f"peer_listen_address=127.0.0.1:{listener.getsockname()[1]}"
        assert cluster.run_command("cluster", "up", "--replicas", 3, "--set", setting, check=False).returncode
        cluster.stop_all()
    for name in ("r0", "r1"):
        config_path = cluster.get_config_path(name)
        config_path.write_text(re.sub("peer_listen_address.*", "", config_path.read_text()))
        cluster.start_replica(name)
    answers = cluster.connect_client("bank01").submit_transfers(create_batch("founding"))
    assert all(get_salt(answer.receipt) for answer in answers)


def test_every_kind_of_leaf_of_an_unsalted_batch_has_its_own_salt(cluster):
    transfers = create_batch("unsalted")
    now = transfers[0].created_at
    transfers += [
        Transfer(transfers[0].reference, "bank01", "bank04", 7, "EUR", now),
        Transfer("rejected", "bank01", "nobody", 7, "EUR", now),
        Transfer("opening", "bank01/customer", "", 0, "EUR", now, operation=Operation.OPEN_ACCOUNT),
        Transfer("closing", "bank01", "", 0, "EUR", now, operation=Operation.CLOSE_STATEMENT),
    ]
    submit_unsalted_batch(cluster, transfers)
    wait_until(
        lambda: any(
            cluster.get_metric(name, "lemark_events_total", event="unsalted_batch_admitted")
            for name in cluster.get_replica_names()
        ),
        "the unsalted batch is counted",
    )
    # The retry is a salted batch in another order, and gets the same entries.
    payer = cluster.connect_client("bank01")
    receipts = [answer.receipt for answer in reversed(payer.submit_transfers(transfers[::-1]))]
    first_index = receipts[0].index
    assert [receipt.index - first_index for receipt in receipts] == list(range(len(transfers)))

    assert len({get_salt(receipt) for receipt in receipts} - {0}) == len(transfers)
    results = [receipt.transfer for receipt in receipts[len(CREDITORS) - 1 :]]
    assert [(result.outcome, result.creditor_sequence, result.detail) for result in results] == [
        (Outcome.SETTLED, 3, 0),
        (Outcome.DUPLICATE, 0, first_index),
        (Outcome.UNKNOWN_ACCOUNT, 0, 0),
        (Outcome.SETTLED, 0, 0),
        (Outcome.SETTLED, 0, -100 * len(CREDITORS)),
    ]
    report = cluster.run_json("status", "--member", "bank01", "--reference", "closing")
    assert (report["creditor_sequence"], report["balance_minor"]) == (0, -100 * len(CREDITORS))


@pytest.fixture
def permissive_umask():
    previous_umask = os.umask(0)
    yield
    os.umask(previous_umask)


def list_shared_paths(*directories):
    return [path for directory in directories for path in directory.rglob("*") if path.stat().st_mode & 0o077]


def test_only_the_owner_can_access_business_data(permissive_umask, start_cluster, tmp_path, archives):
    archives_option = format_directories_option(archives)
    cluster = start_cluster(archives_option, replicas=1, settings=SMALL_HISTORY)
    transfers = create_batch("private")
    submit_file(cluster, transfers, tmp_path)
    export_evidence(cluster, transfers[OWN_OFFSET].reference, tmp_path / "evidence")
    for command in (
        "transfer --from bank01 --to bank02 --amount 1 --currency EUR --receipt receipt",
        "statement export --account bank02 --currency EUR --output statement --csv csv --camt053 camt053",
        "watch --member bank02 --no-follow --cursor-file cursor",
        "bench --rate 50 --duration 0.1 --accounts 4 --record record",
    ):
        cluster.run_command(*command.split(), cwd=tmp_path)
    submit_history(cluster.connect_client("bank01"), "history")
    wait_until_evicted(cluster)
    cluster.stop_all()
    assert list_shared_paths(cluster.directory, tmp_path, *archives) == [cluster.genesis_path]


def test_replica_restricts_its_existing_directories(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    cluster.stop_all()
    directories = [cluster.directory / "data/r0", cluster.directory / "traces/r0"]
    unrelated_path = tmp_path / "unrelated"
    unrelated_path.touch()
    for path in (unrelated_path, *directories, *directories[0].rglob("*"), *directories[1].rglob("*")):
        path.chmod(0o755 if path.is_dir() else 0o644)
    link_path = directories[0] / "link"
    link_path.symlink_to(unrelated_path)
    cluster.start_all()
    cluster.stop_all()
    link_path.unlink()
    assert list_shared_paths(cluster.directory, tmp_path) == [cluster.genesis_path, unrelated_path]
