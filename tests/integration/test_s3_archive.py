"""Archives on a real S3 server."""

import shutil
import signal
from xml.etree import ElementTree

import pytest

from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_archives_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import wait_until
from support.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, run_s3_server


def write_credentials(path, secret_access_key):
    path.write_text(f'access_key_id = "{ACCESS_KEY_ID}"\nsecret_access_key = "{secret_access_key}"\n')


@pytest.fixture
def s3_server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3"), "ledger") as server:
        yield server


def test_history_moves_to_s3_and_survives_its_faults(s3_server, start_cluster, tmp_path):
    credentials_path = tmp_path / "credentials.toml"
    write_credentials(credentials_path, "wrong-secret-key")
    archives = [
        {
            "url": f"{s3_server.url}/ledger/{prefix}",
            "credentials_file": str(credentials_path),
            "timeout_seconds": 2,
        }
        for prefix in ("first", "second/nested")
    ]
    cluster = start_cluster(format_archives_option(*archives), settings=SMALL_HISTORY)
    client = cluster.connect_client("bank01")
    history = submit_history(client, "old")

    # A refused upload deletes nothing.
    wait_until(lambda: "SignatureDoesNotMatch" in cluster.read_log("r0"), "r0 reports the refusal")
    assert get_history_metric(cluster, "r0", "evicted_segments") == 0
    assert "wrong-secret-key" not in cluster.read_log("r0")
    write_credentials(credentials_path, SECRET_ACCESS_KEY)
    cluster.stop_all()
    cluster.start_all()
    wait_until_evicted(cluster)
    check_receipts(cluster, "r0", history)

    # A stalled server delays no write.
    s3_server.process.send_signal(signal.SIGSTOP)
    history += submit_history(client, "stalled", batch_count=3)
    wait_until(lambda: cluster.get_metric("r0", "lemark_has_archive_error"), "r0 reports the timeout")
    s3_server.process.send_signal(signal.SIGCONT)
    wait_until_evicted(cluster)

    # Wrong bytes are never served, and are repaired from the other archive.
    listing = ElementTree.fromstring(s3_server.send_request("GET", "ledger?list-type=2&prefix=first"))
    path = "ledger/" + next(key.text for key in listing.iterfind(".//{*}Key") if key.text.endswith(".index"))
    expected = s3_server.send_request("GET", path)
    assert s3_server.send_request("PUT", path, "x" * len(expected)) is not None
    check_receipts(cluster, "r1", history)
    wait_until(lambda: s3_server.send_request("GET", path) == expected, "the object is repaired")

    # Without its catalog, and with no peer running, a replica rebuilds its history from the archive.
    cluster.stop_all()
    shutil.rmtree(cluster.directory / "data/r2/history")
    cluster.start_replica("r2")
    wait_until(lambda: f"of history from {s3_server.url}" in cluster.read_log("r2"), "r2 reads the archive")
    cluster.start_all()
    check_receipts(cluster, "r2", history)
