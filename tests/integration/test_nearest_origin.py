"""The gateway and the Python client use the nearest replica, leave it while it is paused, and return."""

from contextlib import ExitStack

import pytest

from lemark import Transfer
from support.client_proxy import start_client_proxies
from support.gateway import Gateway
from support.programs import wait_until


@pytest.mark.parametrize("interface", ["gateway", "python"])
def test_transfers_go_to_the_nearest_healthy_replica(cluster, tmp_path, interface):
    client = cluster.connect_client("bank01")
    with ExitStack() as stack:
        proxies = start_client_proxies(stack, cluster)
        cluster.wait_until_healthy()
        nearest = next(name for name in proxies if name != cluster.wait_for_leader())
        for name, proxy in proxies.items():
            proxy.delay_seconds = 0 if name == nearest else 0.02
        gateway = Gateway(cluster, "bank01", tmp_path / "token") if interface == "gateway" else None
        references = []

        def is_answered_by_nearest():
            count = cluster.get_metric(nearest, "lemark_receipted_transfers_total")
            submit_transfer()
            return cluster.get_metric(nearest, "lemark_receipted_transfers_total") > count

        def submit_transfer():
            references.append(reference := f"payment-{len(references)}")
            if gateway is None:
                assert client.submit_transfer(Transfer(reference, "bank01", "bank02", 100, "EUR")).is_settled
                return
            body = {"reference": reference, "creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
            assert gateway.send_request("POST", "/v1/transfers", body)[1]["outcome"] == "settled"

        wait_until(lambda: all(is_answered_by_nearest() for _ in range(20)), "the nearest replica answers")
        cluster.pause_replica(nearest)
        for _ in range(3):
            submit_transfer()
        cluster.resume_replica(nearest)
        wait_until(lambda: all(is_answered_by_nearest() for _ in range(20)), "the client has returned")
        assert client.get_balance("bank01", "EUR").balance_minor == -100 * len(references)
        cluster.stop_all()
