"""The release of format version 2 has recorded only a hash of each transaction's identifiers."""

from contextlib import ExitStack
from datetime import timedelta

import pytest

from support.cluster import Cluster
from support.governance import run_transfer
from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    create_other_host,
    format_message,
    generate_uetr,
    list_codes,
    read_entries,
)
from support.payments import get_current_time
from support.previous_release import PreviousReleaseCluster, build_previous_release
from support.programs import reserve_ports
from support.recovery import back_up_replica, recover_ledger


def test_original_without_an_entry_and_its_resend_with_a_new_identifier_pay_once(tmp_path):
    build_previous_release(2)
    old_cluster, new_cluster = PreviousReleaseCluster(tmp_path / "cluster", 2), Cluster(tmp_path / "cluster")
    with reserve_ports(11) as ports, ExitStack() as stack:
        stack.callback(new_cluster.tear_down)
        old_cluster.start_all("--replicas", 3, "--members", 4, "--base-port", ports[0])
        old, new = MessageSender(old_cluster, tmp_path), MessageSender(new_cluster, tmp_path)
        original = old.format_transaction(generate_uetr())
        old.send_text(format_message("M", [original], created_at=get_current_time() - timedelta(days=30)))
        for transaction in (new.format_transaction(generate_uetr(), "gained"), original):
            new.send_text(format_message("M", [transaction]))
        assert new.get_paid_minor() == 100


@pytest.mark.parametrize("instruction_ids", [("", ""), ("I1", "I2")], ids=["equal", "other_instruction_id"])
def test_flagged_resend_does_not_get_the_receipt_of_a_sibling(cluster, tmp_path, instruction_ids):
    build_previous_release(2)
    old = MessageSender(PreviousReleaseCluster(cluster.directory, 2), tmp_path)
    new = MessageSender(cluster, tmp_path)
    settled, unsent = (new.format_transaction(generate_uetr(), "", item) for item in instruction_ids)
    old.send_text(format_message("M", [settled, unsent], created_at=get_current_time() - timedelta(days=30)))
    old.send_text(format_message("M", [settled]))
    statuses = new.send_text(format_message("M", [unsent], POSSIBLE_DUPLICATE))
    assert (list_codes(statuses), new.get_paid_minor()) == (["ACSC"], 200)


def test_revoked_original_of_the_release_does_not_pay_beside_its_resend(cluster, tmp_path):
    build_previous_release(2)
    new, other = (MessageSender(host, tmp_path) for host in (cluster, create_other_host(cluster)))
    run_transfer(cluster, "bank01", "bank03", check=True)
    index = read_entries(cluster.connect_client("bank01"))[-1].index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", index)
    original, resend = ([new.format_transaction(generate_uetr(), instruction_id="I")] for _ in range(2))
    text = format_message("M", original)
    MessageSender(PreviousReleaseCluster(cluster.directory, 2), tmp_path).send_text(text)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    other.send_text(format_message("N", resend, POSSIBLE_DUPLICATE))
    assert (list_codes(new.send_text(text)), new.get_paid_minor()) == (["AM05"], 100)
