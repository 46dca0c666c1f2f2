"""Every copy of an old segment is deleted, and no disaster recovery has signed that loss."""

import pytest

from support.known_issues import require_setup
from support.lost_segment import delete_segments, start_archived_ledger
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="the search waits for the deleted segment, unless a replica has not yet trimmed its log",
)
def test_flagged_payment_gets_a_report(start_cluster, archives, tmp_path):
    def send_payment(cluster, message_id, header, *options):
        sender = MessageSender(cluster, tmp_path)
        text = format_message(message_id, [sender.format_transaction(generate_uetr(), "T")], header)
        return sender.submit_path(sender.write_file(text), *options)

    def start_with_payment(*options, **keywords):
        cluster = start_cluster(*options, **keywords)
        result, statuses = send_payment(cluster, "M", "")
        require_setup(statuses and list_codes(statuses) == ["ACSC"], result.stderr)
        return cluster

    cluster = start_archived_ledger(start_with_payment, archives)
    delete_segments(archives, 1, 10)
    # A replica is unhealthy once its scrub has missed the segment, so this does not wait for health.
    for name in ("validator", *cluster.get_replica_names()):
        cluster.start_replica(name)
    cluster.run_command("balance", "--account", "bank02", "--currency", "EUR")
    result, statuses = send_payment(cluster, "N", POSSIBLE_DUPLICATE, "--timeout", 5)
    assert statuses, result.stderr
