"""A retry finds an original that another client stored in any spelling, whatever its origin knows."""

import shutil
import time
import uuid
from contextlib import suppress
from datetime import datetime, timezone

import pytest

from lemark import Status, Transfer, UnavailableError
from lemark.encoding import to_microseconds
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1 import ledger_pb2
from support.gateway import Gateway
from support.governance import run_transfer
from support.history import (
    SMALL_HISTORY,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.ledger_stages import LEDGER_STAGES, create_stage_factory, finish_upgrade
from support.limited_link import LimitedLink
from support.previous_release import PreviousReleaseCluster
from support.programs import BIN_DIRECTORY, wait_until
from support.raw_client import RawClient

pytestmark = pytest.mark.parametrize("stage", LEDGER_STAGES)


@pytest.fixture
def start_cluster(stage, start_cluster, tmp_path):
    with create_stage_factory(stage, start_cluster, tmp_path / "cluster") as factory:
        yield factory


def create_uuid():
    return "abcdef" + str(uuid.uuid4())[6:]


def create_transfer(spelling, created_at):
    return Transfer(spelling, "bank01", "bank02", 100, "EUR", created_at)


def create_request(client, spellings, created_at, check="NONE", request_id=0):
    encoded = [encode_transfer("bank01", create_transfer(text, created_at), created_at) for text in spellings]
    batch = sign_batch(client.configuration.origin, "bank01", client.key, encoded)
    checks = [check] * len(spellings)
    return ledger_pb2.SubmitRequest(request_id=request_id, batch=batch, forward=True, reference_checks=checks)


def submit_at_replica(cluster, name, spellings, created_at, check="NONE"):
    client = RawClient(cluster, name, "bank01")
    return list(client.send_requests([create_request(client, spellings, created_at, check)]))[-1]


def store_originals(cluster, spellings):
    """Returns their created_at."""
    created_at = datetime.now(timezone.utc)
    assert submit_at_replica(cluster, cluster.wait_for_leader(), spellings, created_at).receipts
    return created_at


def list_irregular_spellings():
    """The last two are a 17th pattern and a UUID in mixed case."""
    reference = create_uuid()
    return [f"INVOICE-{width}".ljust(width) for width in range(20, 37)] + ["ABC" + reference[3:]]


def assert_release_command_replays(cluster, reference, created_at):
    options = ("--reference", reference, *(("--created-at", created_at.isoformat()) if created_at else ()))
    result = run_transfer(PreviousReleaseCluster(cluster.directory), "bank01", "bank02", *options, check=True)
    assert "REPLAY" in result.stdout


def assert_retries_are_replays(cluster, stage, spellings, created_at):
    client = cluster.connect_client("bank01")
    payment_count = cluster.connect_client("bank02").get_balance("bank02", "EUR").sequence
    for spelling in spellings:
        reference = spelling.strip() if spelling.startswith("INVOICE") else spelling.lower()
        check = "SPELLINGS" if spelling.startswith("INVOICE") else "ANY_AGE"
        for name in cluster.get_replica_names():
            assert not submit_at_replica(cluster, name, [reference], created_at, check).receipts
        for stored_time in (created_at, None):
            assert_release_command_replays(cluster, reference, stored_time)
            if stage == "mixed":
                continue  # This release's clients get `unavailable` until format version 4 is active.
            answer = client.submit_transfer(create_transfer(reference, stored_time))
            assert answer.is_replay and answer.receipt.transfer.reference == spelling
            options = ("--reference", reference, "--created-at", created_at.isoformat())
            assert "REPLAY" in run_transfer(cluster, "bank01", "bank02", *options, check=True).stdout
        assert client.get_status(reference, created_at).status == Status.COMMITTED
    assert cluster.connect_client("bank02").get_balance("bank02", "EUR").sequence == payment_count


def rename_archives(archives, old_suffix, new_suffix):
    for archive in archives:
        archive.with_suffix(old_suffix).rename(archive.with_suffix(new_suffix))


def test_mixed_case_and_a_17th_pattern_are_found(cluster, stage):
    spellings = list_irregular_spellings()
    created_at = store_originals(cluster, spellings)
    finish_upgrade(cluster, stage)
    assert_retries_are_replays(cluster, stage, spellings[-2:], created_at)


@pytest.mark.parametrize("check", ["SPELLINGS", "ANY_AGE"])
def test_original_that_the_origin_has_not_committed_is_found(cluster, stage, check):
    finish_upgrade(cluster, stage)
    for position, name in enumerate(cluster.get_replica_names()):
        client, created_at = RawClient(cluster, name, "bank01"), datetime.now(timezone.utc)
        reference = create_uuid()
        request = create_request(client, [" " * (position + 1) + reference], created_at)
        request.further_requests.append(create_request(client, [reference], created_at, check, request_id=1))
        responses = [response for response in client.send_requests([request]) if response.is_final]
        assert {item.request_id: bool(item.receipts) for item in responses} == {0: True, 1: False}


@pytest.mark.parametrize("fault", ["edited_file", "removed_file", "empty_disk"])
def test_replica_without_its_spellings_takes_no_retry_for_new(start_cluster, stage, archives, fault):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    spellings = list_irregular_spellings()
    created_at = store_originals(cluster, spellings)
    finish_upgrade(cluster, stage)
    submit_history(cluster.connect_client("bank01"), "later")
    wait_until_evicted(cluster)
    wait_until(lambda: get_history_metric(cluster, "r2", "certified_index") > 200, "a catalog is certified")
    cluster.stop_replica("r2")
    path = cluster.directory / "data/r2/history/spellings"
    if fault == "empty_disk":
        shutil.rmtree(cluster.directory / "data/r2")
    elif fault == "removed_file":
        path.unlink()
    else:
        path.write_bytes(path.read_bytes()[:-1] + b"?")
    if fault != "empty_disk":
        rename_archives(archives, "", ".offline")
    cluster.start_replica("r2")
    if fault != "empty_disk":
        expected_health = "ok" if stage == "new" else "scanning the spellings"
        wait_until(lambda: expected_health in cluster.fetch_page("r2", "/healthz")[1], "r2 has started")
        for spelling in (spellings[0], spellings[-2]):
            assert not submit_at_replica(cluster, "r2", [spelling.strip()], created_at, "SPELLINGS").receipts
        rename_archives(archives, ".offline", "")
    cluster.wait_until_healthy()
    assert_retries_are_replays(cluster, stage, spellings[-2:], created_at)
    wait_until(lambda: get_history_metric(cluster, "r2", "unscanned_entries") == 0, "r2 has read all leaves")
    response = submit_at_replica(cluster, "r2", [spellings[-2].strip()], created_at, "SPELLINGS")
    assert [used.spelling for used in response.used_references] == [spellings[-2]]


def test_wiped_leader_denies_no_original_during_an_archive_outage(start_cluster, stage, archives):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    created_at = store_originals(cluster, ["rent "])
    finish_upgrade(cluster, stage)
    submit_history(cluster.connect_client("bank01"), "later")
    wait_until_evicted(cluster)
    wait_until(lambda: not [*cluster.directory.glob(f"data/*/log/{1:020}.log")], "the first logs are removed")
    cluster.stop_replica("r2")
    shutil.rmtree(cluster.directory / "data/r2")
    rename_archives(archives, "", ".offline")
    cluster.start_replica("r2")
    client = RawClient(cluster, "r2", "bank01")
    query = {"member": "bank01", "reference": "rent", "created_at": to_microseconds(created_at)}

    # r2 gives up its sources after a few seconds, and only then counts as lacking history for good.
    for _ in range(10):
        cluster.run_command("replica", "transfer-leadership", "--to", "r2", check=False)
        assert not submit_at_replica(cluster, "r2", ["rent"], created_at, "SPELLINGS").receipts
        call = client.start_call("GetStatus", reference=query, any_spelling=True)
        assert call.exception() or call.result().status == ledger_pb2.GetStatusResponse.COMMITTED
        time.sleep(1)
    rename_archives(archives, ".offline", "")
    cluster.wait_until_healthy()


def test_possible_use_of_the_own_spelling_hides_no_other(start_cluster, stage, archives):
    window_seconds = 8
    cluster = start_cluster(
        format_directories_option(archives), "--duplicate-window", window_seconds, settings=SMALL_HISTORY
    )
    client, reference = cluster.connect_client("bank01"), create_uuid()
    created_at = store_originals(cluster, [reference.upper()])
    finish_upgrade(cluster, stage)
    submit_history(client, "old")
    time.sleep(window_seconds + 1)
    submit_history(client, "recent")
    wait_until_evicted(cluster)
    cluster.stop_replica("r2")
    rename_archives(archives, "", ".offline")
    cluster.start_replica("r2")
    used_references = wait_until(
        lambda: submit_at_replica(cluster, "r2", [reference], created_at, "ANY_AGE").used_references,
        "r2 checks the batch",
    )
    # A permanent key has no spelling, and covers all of them.
    assert [used.spelling for used in used_references] == [reference.upper() if stage == "mixed" else ""]
    rename_archives(archives, ".offline", "")
    assert_release_command_replays(cluster, reference, datetime.now(timezone.utc))
    if stage != "mixed":
        assert client.submit_transfer(create_transfer(reference, datetime.now(timezone.utc))).is_replay


@pytest.mark.parametrize("is_query_padded", [False, True])
def test_status_stays_committed_during_a_reuse_in_another_spelling(start_cluster, stage, is_query_padded):
    window_seconds = 5
    cluster = start_cluster("--duplicate-window", window_seconds, settings={"election_timeout_ms": 1000})
    references = [f"rent-{index}" for index in range(5)]
    with LimitedLink() as link:
        for name in cluster.get_replica_names():
            link.limit_input(cluster, name)
        cluster.wait_until_healthy()
        store_originals(cluster, [reference + " " for reference in references])
        finish_upgrade(cluster, stage)
        time.sleep(window_seconds + 1)
        store_originals(cluster, ["advances-ledger-time"])
        client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
        # A reuse that is appended during a query's barrier is still uncommitted at its end.
        link.delay_seconds = 0.03
        for reference in references:
            query = {"member": "bank01", "reference": reference + " " * is_query_padded}
            calls = []
            for index in range(20):
                calls.append(client.start_call("GetStatus", reference=query, any_spelling=True))
                if index == 10:
                    request = create_request(client, [reference], datetime.now(timezone.utc))
                    responses = client.send_requests([request])
                time.sleep(0.01)
            assert list(responses)[-1].receipts
            assert {call.result().status for call in calls} == {ledger_pb2.GetStatusResponse.COMMITTED}


@pytest.mark.parametrize("uses_gateway", [False, True], ids=["python", "gateway"])
@pytest.mark.parametrize(
    "old_formats, retry_format",
    [(["{} ", "{}"], "{} "), (["{} ", " {}"], "{}"), (["{}"], " {}")],
    ids=["same_spelling", "normalized_spelling", "third_spelling"],
)
def test_retry_of_a_pending_reuse_pays_once(
    start_cluster, stage, tmp_path, monkeypatch, old_formats, retry_format, uses_gateway
):
    """The reuse has a trailing space, and the latest committed use has another spelling."""
    window_seconds, slow_sync_path = 5, tmp_path / "slow-sync"
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(BIN_DIRECTORY / "libslow_sync.so"))
        patch.setenv("LEMARK_SLOW_SYNC_FILE", str(slow_sync_path))
        cluster = start_cluster("--duplicate-window", window_seconds, settings={"election_timeout_ms": 1000})
        references = [f"rent-{index}" for index in range(5)]
        for old_format in old_formats:
            store_originals(cluster, [old_format.format(reference) for reference in references])
        finish_upgrade(cluster, stage)
    time.sleep(window_seconds + 1)
    store_originals(cluster, ["advances-ledger-time"])
    raw_client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    client, gateway = cluster.connect_client("bank01"), Gateway(cluster, "bank01", tmp_path / "token")
    old_payment_count = client.get_balance("bank01", "EUR").sequence
    slow_sync_path.touch()
    for reference in references:
        created_at, spelling = datetime.now(timezone.utc), retry_format.format(reference)
        responses = raw_client.send_requests([create_request(raw_client, [reference + " "], created_at)])
        if stage == "upgraded" and old_formats != ["{}"]:  # A key import makes a padded reference permanent.
            assert next(responses).error.code == ledger_pb2.SubmitError.INVALID_ARGUMENT
            return
        assert next(responses).pending
        if stage == "mixed":
            # This release's clients do not look up the spelling, and must not pay meanwhile.
            with suppress(UnavailableError):
                new_client = cluster.connect_client("bank01", timeout=1)
                new_client.submit_transfer(create_transfer(spelling, created_at))
            assert_release_command_replays(cluster, spelling, created_at)
        elif uses_gateway:
            body = {"creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
            body |= {"reference": spelling, "created_at": created_at.isoformat()}
            status, answer = gateway.send_request("POST", "/v1/transfers", body)
            assert status == 200, answer
        else:
            assert client.submit_transfer(create_transfer(spelling, created_at)).is_settled
        assert list(responses)[-1].receipts
    slow_sync_path.unlink()
    assert client.get_balance("bank01", "EUR").sequence == old_payment_count + len(references)
