"""The pages that a C++ client cancels on its own slow link still occupy that link."""

from contextlib import ExitStack

import pytest

from support.client_proxy import limit_member_link
from support.gateway import Gateway
from support.payments import CSV_HEADER, get_current_time


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="cancelled pages share the link")
def test_page_is_read_at_256_kbit_per_second(start_cluster, tmp_path):
    """The link carries the pages of two replicas in about 23 s, and the timeout is 30 s."""
    cluster = start_cluster(replicas=7, settings={"segment_bytes": 1 << 20})
    path, now = tmp_path / "payments.csv", get_current_time().isoformat()
    rows = (f"INV-{index},{now},bank01,bank02,0.01,EUR\n" for index in range(1800))
    path.write_text(CSV_HEADER + "".join(rows))
    cluster.run_command("submit", path, "--member", "bank01")
    with ExitStack() as stack:
        limit_member_link(stack, cluster, 32_000)
        gateway = Gateway(cluster, "bank02", tmp_path / "token")
        status, page = gateway.send_request("GET", "/v1/incoming-payments?cursor=0&limit=2048")
        assert status == 200, page
