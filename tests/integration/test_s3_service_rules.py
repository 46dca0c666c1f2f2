"""Archives on a mock of S3 that applies rules of Amazon's service which the real test server lacks."""

import base64
import hashlib
import itertools
import re
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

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


class RequestHandler(BaseHTTPRequestHandler):
    """Has Object Lock, requires the current session token, and throttles. All buckets are one."""

    def log_message(self, *arguments):
        pass

    def build_response(self, body):
        url = urllib.parse.urlsplit(self.path)
        key, objects = url.path[1:].partition("/")[2], self.server.objects
        signed_headers = re.search(
            r"SignedHeaders=([^,]+)", self.headers["Authorization"]
        )[1]
        if (
            self.headers["x-amz-security-token"] != self.server.token
            or "security-token" not in signed_headers
        ):
            return 400, "ExpiredToken"
        if (
            next(
                self.server.counters.setdefault(
                    (self.command, self.path), itertools.count()
                )
            )
            % 8
            < 2
        ):
            return 503, "SlowDown"
        if self.command == "PUT":
            if (
                self.headers["Content-MD5"]
                != base64.b64encode(hashlib.md5(body).digest()).decode()
            ):
                return 400, "InvalidRequest"
            objects[key] = body
            return 200, b""
        if url.query:
            prefix = dict(urllib.parse.parse_qsl(url.query))["prefix"]
            keys = sorted(key for key in list(objects) if key.startswith(prefix))
            contents = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in keys)
            return 200, f"<ListBucketResult>{contents}</ListBucketResult>".encode()
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        return (
            (206, objects[key][first : last + 1])
            if key in objects
            else (404, "NoSuchKey")
        )

    def do_GET(self):
        status, body = self.build_response(
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
        )
        if status >= 400:
            body = f"<Error><Code>{body}</Code></Error>".encode()
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_GET
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True


@pytest.fixture
def s3_mock():
    with ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler) as server:
        server.objects, server.counters, server.token = {}, {}, "first-token"
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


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


def test_one_bucket_under_two_names_counts_once(s3_mock, start_cluster, monkeypatch):
    """The credentials come from the environment."""
    for name, value in {
        "ACCESS_KEY_ID": "id",
        "SECRET_ACCESS_KEY": "s",
        "SESSION_TOKEN": s3_mock.token,
    }.items():
        monkeypatch.setenv(f"AWS_{name}", value)
    archives = [
        {"url": f"{s3_mock.url}/{bucket}/ledger"} for bucket in ("bucket", "alias")
    ]
    cluster = start_cluster(
        format_archives_option(*archives), replicas=1, settings=SMALL_HISTORY
    )
    submit_history(cluster.connect_client("bank01"), "old")
    wait_until(
        lambda: "same storage as the archive" in cluster.read_log("r0"),
        "r0 reports the duplicate",
    )
    assert any(key.endswith(".frames") for key in list(s3_mock.objects))
    assert get_history_metric(cluster, "r0", "evicted_segments") == 0
