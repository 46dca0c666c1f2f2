"""A mock of S3 that applies rules of Amazon's service which the real test server lacks."""

import base64
import hashlib
import itertools
import re
import threading
import time
import urllib.parse
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from support.history import format_archives_option


class RequestHandler(BaseHTTPRequestHandler):
    """Has Object Lock, requires the current session token, and throttles. All buckets are one."""

    def setup(self):
        if self.server.tls_context:
            self.request = self.server.tls_context.wrap_socket(self.request, server_side=True)
        super().setup()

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
            # A replica repeats no marker's write that may have been applied, and reports a failed step.
            is_marker_write = self.command == "PUT" and re.search("/(identity|generations)/", key)
            return (503, "SlowDown") if is_marker_write else self.server.throttling_response
        if self.command == "PUT":
            if (
                self.headers["Content-MD5"]
                != base64.b64encode(hashlib.md5(body).digest()).decode()
            ):
                return 400, "InvalidRequest"
            self.server.write_counts[key] += 1
            objects[key] = body
            if self.server.gateway_timeout_pattern and re.search(self.server.gateway_timeout_pattern, key):
                self.server.gateway_timeout_pattern = None
                return 504, "GatewayTimeout"
            return 200, b""
        if url.query == "lifecycle=":
            return self.server.lifecycle_response
        if url.query:
            return 200, self.build_listing(dict(urllib.parse.parse_qsl(url.query)))
        self.server.read_keys.append(key)
        time.sleep(self.server.read_delay_seconds)
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        return (
            (206, objects[key][first : last + 1])
            if key in objects
            else (404, "NoSuchKey")
        )

    def build_listing(self, query):
        if self.server.has_empty_first_page and "continuation-token" not in query:
            content = "<IsTruncated>true</IsTruncated><NextContinuationToken>a+b=</NextContinuationToken>"
        else:
            assert query.get("continuation-token", "a+b=") == "a+b="
            keys = sorted(key for key in list(self.server.objects) if key.startswith(query.get("prefix", "")))
            content = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in keys)
        return f"<ListBucketResult>{content}</ListBucketResult>".encode()

    def do_GET(self):
        status, body = self.build_response(
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
        )
        if isinstance(body, str):
            body = f"<Error><Code>{body}</Code></Error>".encode()
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        for name, value in list(self.server.extra_headers.items()):
            self.send_header(name, value)
        if self.server.expiring_suffix and self.path.endswith(self.server.expiring_suffix):
            self.send_header("x-amz-expiration", 'expiry-date="Fri, 01 Jan 2100 00:00:00 GMT", rule-id="big"')
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_GET
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True


@pytest.fixture
def s3_mock():
    with ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler) as server:
        server.objects, server.counters, server.token = {}, {}, "first-token"
        server.read_keys, server.extra_headers, server.has_empty_first_page = [], {}, False
        # The next PUT whose key matches the pattern is applied, and answered with status 504.
        server.gateway_timeout_pattern, server.write_counts = None, Counter()
        server.expiring_suffix = None  # A lifecycle rule selects the keys that end with it.
        server.lifecycle_response = 404, "NoSuchLifecycleConfiguration"
        server.read_delay_seconds, server.tls_context = 0, None
        server.throttling_response = 503, "SlowDown"
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def start_s3_cluster(s3_mock, start_cluster, monkeypatch, **options):
    credentials = {"ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "s", "SESSION_TOKEN": s3_mock.token}
    for name, value in credentials.items():
        monkeypatch.setenv(f"AWS_{name}", value)
    archives = [{"url": f"{s3_mock.url}/{path}"} for path in options.pop("paths", ("bucket/a", "bucket/b"))]
    return start_cluster(format_archives_option(*archives), **options)
