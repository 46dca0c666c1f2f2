"""An earlier release writes no markers, and its replicas do not know them."""

from datetime import timedelta

import pytest

from support.messages import MessageSender, create_other_host, format_message, generate_uetr, list_codes
from support.payments import get_current_time, wait_for_window_to_pass
from support.previous_release import PreviousReleaseCluster, start_release_cluster


@pytest.mark.parametrize("format_version", [1, 2])
def test_resend_from_another_host_pays_once_on_the_ledger_of_a_release(tmp_path, format_version):
    options = ("--duplicate-window", 10)
    with start_release_cluster(tmp_path / "cluster", format_version, *options) as cluster:
        old = MessageSender(PreviousReleaseCluster(cluster.directory, format_version), tmp_path)
        first, second = (MessageSender(create_other_host(cluster), tmp_path) for _ in range(2))

        def send_payment(sender, message_id, uetr=None, **options):
            transaction = sender.format_transaction(uetr or generate_uetr(), message_id)
            return list_codes(sender.send_text(format_message(message_id, [transaction], **options)))

        uetrs = {message_id: generate_uetr() for message_id in ("unsent", "late")}
        created_at = get_current_time() - timedelta(days=30)
        for message_id, uetr in uetrs.items():
            assert send_payment(first, message_id, uetr, created_at=created_at) == ["DT01"]
        for message_id in ("old", "late"):
            assert send_payment(old, message_id) == ["ACSC"]
        wait_for_window_to_pass(cluster)
        assert send_payment(second, "unsent") == ["ACSC"]
        for message_id in ("old", "late", "unsent"):
            for sender in (first, second):
                assert send_payment(sender, message_id, uetrs.get(message_id)) == ["ACSC replay"]
        assert first.get_paid_minor() == 300
