"""A forgery that its receivers refuse breaks no rule, but the validator's report names its sender."""

from attack_support import get_status, start_adversary, transfer_leadership

from support.governance import run_transfer
from support.programs import wait_until
from support.traces import fetch_final_status, fetch_status


def list_senders(report):
    return {refusal["sender"] for refusal in report["refused_messages"]}


def test_report_names_the_sender_of_refused_forgeries(cluster):
    assert list_senders(fetch_final_status(cluster)) == set()
    cluster.stop_replica("r1")
    cluster.expect_violation = True

    def is_forgery_reported():
        transfer_leadership(cluster, "r0")
        run_transfer(cluster, "bank01", "bank02")
        return list_senders(fetch_status(cluster))

    with start_adversary(cluster, "replica", "--replica", "r1", "--attack", "forge_cosignature"):
        wait_until(lambda: get_status(cluster, "r1").is_healthy, "the adversary has joined")
        wait_until(is_forgery_reported, "a peer has refused a co-signature of r1")
    cluster.stop_replica("validator")
    cluster.start_replica("validator")
    assert list_senders(fetch_status(cluster)) == {"r1"}
    assert "r1 sent forged or malformed" in cluster.run_command("validator", "status", check=False).stdout
    assert cluster.get_metric("validator", "lemark_validator_refused_messages_total") > 0
    cluster.stop_all()
    assert list_senders(cluster.validate_traces()) == {"r1"}
