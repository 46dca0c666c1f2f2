"""Archives on a mock of S3 that applies rules of Amazon's service which the real test server lacks."""

import json
import ssl
import subprocess
import time
from datetime import datetime, timezone

import pytest

from lemark import Transfer
from support.governance import apply_change, generate_party_key, run_transfer
from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_archives_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import run_program, wait_until
from support.s3_mock import start_s3_cluster


def test_temporary_credentials_are_reloaded_on_a_locked_and_throttled_bucket(
    s3_mock, start_cluster, tmp_path
):
    path = tmp_path / "credentials.toml"
    path.write_text(
        'access_key_id = "id"\nsecret_access_key = "secret"\nsession_token = "first-token"\n'
    )
    archives = [
        {"url": f"{s3_mock.url}/bucket/{prefix}", "credentials_file": str(path)}
        for prefix in "ab"
    ]
    cluster = start_cluster(
        format_archives_option(*archives), replicas=1, settings=SMALL_HISTORY
    )
    client = cluster.connect_client("bank01")
    history = submit_history(client, "first", batch_count=7)
    wait_until_evicted(cluster)
    assert (
        cluster.get_metric("r0", "lemark_events_total", event="archive_step_failed")
        == 0
    )

    text = path.read_text()
    path.write_text(text[:30])
    wait_until(
        lambda: "previous credentials stay in use" in cluster.read_log("r0"),
        "r0 has read the cut file",
    )
    check_receipts(cluster, "r0", history)

    s3_mock.token = "second-token"
    path.write_text(text.replace("first-token", "second-token"))
    evicted_count = get_history_metric(cluster, "r0", "evicted_segments")
    history += submit_history(client, "second", batch_count=3)
    wait_until(
        lambda: get_history_metric(cluster, "r0", "evicted_segments") > evicted_count,
        "uploads resume",
    )
    check_receipts(cluster, "r0", history)


def test_credentials_follow_a_replaced_symbolic_link(s3_mock, start_cluster, tmp_path):
    link_path = tmp_path / "credentials.toml"

    def link_credentials(token):
        text = f'access_key_id = "id"\nsecret_access_key = "s"\nsession_token = "{token}"\n'
        (tmp_path / token).write_text(text)
        (tmp_path / "link").symlink_to(token)
        (tmp_path / "link").replace(link_path)

    link_credentials("expired-token")
    archives = [
        {"url": f"{s3_mock.url}/bucket/{prefix}", "credentials_file": str(link_path)} for prefix in "ab"
    ]
    cluster = start_cluster(format_archives_option(*archives), replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
    link_credentials(s3_mock.token)
    wait_until_evicted(cluster)


def test_one_bucket_under_two_names_counts_once(s3_mock, start_cluster, monkeypatch):
    """The credentials come from the environment."""
    paths = ("bucket/ledger", "alias/ledger")
    cluster = start_s3_cluster(
        s3_mock, start_cluster, monkeypatch, paths=paths, replicas=1, settings=SMALL_HISTORY
    )
    submit_history(cluster.connect_client("bank01"), "old")
    wait_until(
        lambda: "same storage as the archive" in cluster.read_log("r0"),
        "r0 reports the duplicate",
    )
    assert any(key.endswith(".frames") for key in list(s3_mock.objects))
    assert get_history_metric(cluster, "r0", "evicted_segments") == 0


def test_mistyped_empty_bucket_is_no_copy(s3_mock, start_cluster, monkeypatch):
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, settings=SMALL_HISTORY)
    cluster.stop_replica("r2")
    config_path = cluster.get_config_path("r2")
    config_path.write_text(config_path.read_text().replace("bucket/b", "bucket/mistyped"))
    cluster.start_replica("r2")
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
    wait_until_evicted(cluster, "r0", "r1")
    assert get_history_metric(cluster, "r2", "evicted_segments") == 0
    assert {key.split("/")[1] for key in list(s3_mock.objects) if key.startswith("mistyped/")} == {"claims"}


def adopt_archives(s3_mock, cluster):
    for prefix in "ab":
        url = f"{s3_mock.url}/bucket/{prefix}"
        run_program("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive", url)


def test_bucket_with_unrelated_objects_needs_adoption(s3_mock, start_cluster, monkeypatch):
    s3_mock.objects["builds/output.log"] = b"unrelated"
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
    wait_until(lambda: "builds/output.log" in cluster.read_log("r0"), "r0 refuses the bucket")
    assert list(s3_mock.objects) == ["builds/output.log"]
    adopt_archives(s3_mock, cluster)
    wait_until_evicted(cluster)


def test_bucket_whose_objects_expire_is_no_copy(s3_mock, start_cluster, monkeypatch):
    s3_mock.extra_headers["x-amz-expiration"] = 'expiry-date="Fri, 01 Jan 2100 00:00:00 GMT", rule-id="all"'
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
    wait_until(lambda: "lifecycle rule" in cluster.read_log("r0"), "r0 refuses the bucket")
    assert get_history_metric(cluster, "r0", "evicted_segments") == 0
    s3_mock.extra_headers.clear()
    wait_until_evicted(cluster)


def test_bucket_in_which_only_large_objects_expire_is_no_copy(s3_mock, start_cluster, monkeypatch):
    s3_mock.expiring_suffix = ".frames"
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
    wait_until(
        lambda: "lifecycle rule" in cluster.read_log("r0")
        or get_history_metric(cluster, "r0", "evicted_segments"),
        "r0 has tried to evict",
    )
    assert get_history_metric(cluster, "r0", "evicted_segments") == 0
    s3_mock.expiring_suffix = None
    wait_until_evicted(cluster)


@pytest.mark.parametrize("directory", ["identity", "generations"])
def test_marker_whose_write_may_have_been_applied_is_not_written_again(
    s3_mock, start_cluster, monkeypatch, directory
):
    """A second write could be overtaken by the first, which would change the recorded Last-Modified."""
    s3_mock.gateway_timeout_pattern = f"^a/{directory}/"
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
    wait_until(lambda: s3_mock.gateway_timeout_pattern is None, "a marker's write has got status 504")

    def list_markers():
        return [key for key in list(s3_mock.objects) if key.startswith(f"a/{directory}/")]

    wait_until(lambda: len(list_markers()) > 1 or s3_mock.write_counts[list_markers()[0]] > 1, "a next write")
    wait_until_evicted(cluster)
    assert {count for key, count in list(s3_mock.write_counts.items()) if f"/{directory}/" in key} == {1}


def test_copy_of_a_bucket_needs_adoption(s3_mock, start_cluster, monkeypatch):
    s3_mock.extra_headers["Last-Modified"] = "Mon, 01 Jan 2024 00:00:00 GMT"
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    client = cluster.connect_client("bank01")
    submit_history(client, "original", batch_count=7)
    wait_until_evicted(cluster)
    s3_mock.extra_headers["Last-Modified"] = "Tue, 02 Jan 2024 00:00:00 GMT"
    submit_history(client, "copy", batch_count=4)
    wait_until(lambda: "only a copy" in cluster.read_log("r0"), "r0 refuses the copy")
    adopt_archives(s3_mock, cluster)
    wait_until_evicted(cluster)


def test_original_bucket_is_refused_after_an_eviction_to_its_replica(s3_mock, start_cluster, monkeypatch):
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "original", batch_count=7)
    wait_until_evicted(cluster)
    cluster.stop_all()
    original_objects = dict(s3_mock.objects)
    cluster.start_all()
    submit_history(cluster.connect_client("bank01"), "replica", batch_count=4)
    wait_until_evicted(cluster)
    cluster.stop_all()
    s3_mock.objects = dict(original_objects)
    cluster.start_all()
    submit_history(cluster.connect_client("bank01"), "failback", batch_count=4)
    wait_until(lambda: "adopt-archive" in cluster.read_log("r0"), "r0 refuses the original")
    assert s3_mock.objects == original_objects


def test_empty_listing_pages_and_request_timeouts_are_no_failure(s3_mock, start_cluster, monkeypatch):
    s3_mock.has_empty_first_page, s3_mock.throttling_response = True, (400, "RequestTimeout")
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
    wait_until_evicted(cluster)
    assert cluster.get_metric("r0", "lemark_events_total", event="archive_step_failed") == 0


def test_feed_reads_a_few_objects_per_archived_segment(s3_mock, start_cluster, monkeypatch):
    settings = SMALL_HISTORY | {"history.segment_entry_count": 2048, "history.scrub_interval_ms": 3_600_000}
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=settings)
    client, now = cluster.connect_client("bank01"), datetime.now(timezone.utc)
    transfers = [
        Transfer(f"r{number}", "bank01", "bank02" if number % 40 else "bank03", 1, "EUR", now)
        for number in range(9000)
    ]
    for offset in range(0, len(transfers), 500):
        client.submit_transfers(transfers[offset : offset + 500])
    wait_until_evicted(cluster)
    for member, expected in (("bank03", transfers[::40]), ("bank04", [])):
        s3_mock.read_keys.clear()
        output = cluster.run_command("watch", "--member", member, "--no-follow", "--json").stdout
        references = [json.loads(line)["reference"] for line in output.splitlines()]
        assert sorted(references) == sorted(transfer.reference for transfer in expected)
        # Markers and manifests are also read in the background.
        index_read_count = sum(key.endswith(".index") for key in s3_mock.read_keys)
        assert 0 < index_read_count <= 5 * get_history_metric(cluster, "r0", "segments")


def test_feed_of_a_new_member_starts_at_its_admission(s3_mock, start_cluster, monkeypatch):
    settings = SMALL_HISTORY | {"history.scrub_interval_ms": 3_600_000}
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=settings)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
    _, public_path = generate_party_key(cluster.directory / "keys", "member", "newbank")
    apply_change(cluster, "--add", public_path)
    run_transfer(cluster, "bank01", "newbank", check=True)
    wait_until_evicted(cluster)
    # The certification of the first segment also reads its index.
    wait_until(lambda: get_history_metric(cluster, "r0", "certified_index") > 0, "it is certified")

    def has_idle_archives():
        s3_mock.read_keys.clear()
        time.sleep(3)
        return not any(key.endswith(".index") for key in s3_mock.read_keys)

    wait_until(has_idle_archives, "no background job reads an index")
    output = cluster.run_command("watch", "--member", "newbank", "--no-follow", "--json").stdout
    assert [json.loads(line)["creditor_account"] for line in output.splitlines()] == ["newbank"]
    assert [key for key in s3_mock.read_keys if f"/{1:020}-" in key and key.endswith(".index")] == []


def test_upgrade_fills_a_bucket_whose_server_sends_no_last_modified(s3_mock, start_cluster, monkeypatch):
    settings = SMALL_HISTORY | {"history.scrub_interval_ms": 3_600_000}
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=settings)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=20)
    wait_until_evicted(cluster)
    # The certification and the check of logged segments would also copy the first segment.
    wait_until(lambda: get_history_metric(cluster, "r0", "certified_index") >= 400, "it is certified")
    log_directory = cluster.directory / "data/r0/log"
    wait_until(lambda: min(int(path.stem) for path in log_directory.glob("*.log")) > 400, "it is trimmed")
    cluster.stop_replica("r0")
    # The earlier releases record the markers without these lines.
    path = cluster.directory / "signers/r0/archives"
    path.write_text("".join(line for line in path.read_text().splitlines(True) if not line.startswith("=")))
    key = min(key for key in s3_mock.objects if key.startswith("b/0") and key.endswith(".frames"))
    del s3_mock.objects[key]
    cluster.start_replica("r0")
    wait_until(lambda: key in s3_mock.objects, "the bucket is filled", 30)


def test_bucket_with_a_private_authority_and_errors_of_status_200(s3_mock, start_cluster, tmp_path):
    request = "req -x509 -newkey ed25519 -nodes -subj /CN=s3 -addext subjectAltName=IP:127.0.0.1"
    command = ["openssl", *request.split(), "-keyout", "key.pem", "-out", "ca.pem"]
    subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
    s3_mock.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    s3_mock.tls_context.load_cert_chain(tmp_path / "ca.pem", tmp_path / "key.pem")
    path = tmp_path / "credentials.toml"
    path.write_text('access_key_id = "id"\nsecret_access_key = "s"\nsession_token = "first-token"\n')
    url = s3_mock.url.replace("http:", "https:")
    settings = {"credentials_file": str(path), "ca_file": str(tmp_path / "ca.pem")}
    archives = [{"url": f"{url}/bucket/{prefix}", **settings} for prefix in "ab"]
    cluster = start_cluster(format_archives_option(*archives), replicas=1, settings=SMALL_HISTORY)
    client = cluster.connect_client("bank01")
    history = submit_history(client, "first", batch_count=7)
    wait_until_evicted(cluster)

    s3_mock.throttling_response = 200, "InternalError"
    check_receipts(cluster, "r0", history)
    segment_count = get_history_metric(cluster, "r0", "segments")
    history += submit_history(client, "second", batch_count=7)
    wait_until(lambda: get_history_metric(cluster, "r0", "segments") > segment_count, "a segment is sealed")
    wait_until_evicted(cluster)
    check_receipts(cluster, "r0", history)
    assert cluster.get_metric("r0", "lemark_events_total", event="archive_step_failed") == 0
