"""The C++ client takes its own upload for a replica's silence."""

import base64
import os
from contextlib import ExitStack

import pytest

from support.client_proxy import start_client_proxies
from support.payments import CSV_HEADER, get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no timeout grows with the size of a batch")
def test_large_file_settles_over_a_slow_link(cluster, tmp_path):
    path, created_at = tmp_path / "payments.csv", get_current_time().isoformat()
    rows = [
        f"salary{index},{created_at},bank01,bank02,0.01,EUR,{base64.b32encode(os.urandom(600)).decode()}\n"
        for index in range(1000)
    ]
    path.write_text(CSV_HEADER.rstrip() + ",payload\n" + "".join(rows))
    with ExitStack() as stack:
        proxies = start_client_proxies(stack, cluster)
        cluster.wait_until_healthy()
        # The link carries the file in 7 s.
        for proxy in proxies.values():
            proxy.bytes_per_second, proxy.link_lock = 150_000, proxies["r0"].link_lock
        result = cluster.run_command("submit", path, "--member", "bank01", "--timeout", 15, check=False)
        assert result.returncode == 0, result.stderr
