"""Frames of format version 4 stored no key of a payment's TxId and date."""

import pytest

from support.cluster import Cluster
from support.key_import import wait_for_version_4
from support.known_issues import require_setup
from support.messages import MessageSender, format_message, generate_uetr, list_codes
from support.previous_release import REPLICA_NAMES, PreviousReleaseCluster, restart_processes
from support.programs import reserve_ports

pytestmark = pytest.mark.own_assertion


@pytest.fixture
def cluster(tmp_path):
    """Its processes run release 1.3.0."""
    cluster = Cluster(tmp_path / "cluster")
    with reserve_ports(3 * len(REPLICA_NAMES) + 2) as ports:
        layout = ("--replicas", len(REPLICA_NAMES), "--members", 2, "--base-port", ports[0])
        try:
            PreviousReleaseCluster(cluster.directory, "1.3.0").start_all(*layout)
            yield cluster
        finally:
            cluster.tear_down()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing makes the resend need a search")
def test_unflagged_resend_of_a_payment_of_release_130_is_refused(cluster, tmp_path):
    def send_payment(sending_cluster, message_id):
        sender = MessageSender(sending_cluster, tmp_path)
        transaction = sender.format_transaction(generate_uetr(), "T")
        return list_codes(sender.send_text(format_message(message_id, [transaction])))

    codes = send_payment(PreviousReleaseCluster(cluster.directory, "1.3.0"), "M")
    require_setup(codes == ["ACSC"], codes)
    restart_processes(cluster, "validator", *REPLICA_NAMES)
    wait_for_version_4(cluster)
    assert send_payment(cluster, "N") == ["AM05"]
