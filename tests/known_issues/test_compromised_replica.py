"""What one replica can do with its key, or its host with the trace. `lemark-adversary` is that replica."""

from contextlib import contextmanager

from contextlib import suppress

import pytest

from adversary.attack_support import count_events, get_status, run_audit, start_adversary, transfer_leadership
from support.governance import run_transfer
from support.power_loss import drop_unsynced_trace
from support.programs import run_lemark, wait_until
from support.raw_client import RawClient
from support.traces import record_read_events

pytestmark = pytest.mark.own_assertion


@contextmanager
def replace_by_adversary(cluster, name, attack):
    cluster.stop_replica(name)
    cluster.expect_violation = True
    with start_adversary(cluster, "replica", "--replica", name, "--attack", attack):
        wait_until(lambda: get_status(cluster, name).is_healthy, "the adversary has joined")
        yield


def count_fork_proofs(cluster):
    return len(list(cluster.directory.glob("signers/*/fork-proof")))


def split_followers(cluster, name):
    """Returns once `name` has led, and has certified checkpoints of two logs."""

    def has_forked():
        if count_fork_proofs(cluster):
            return True
        with suppress(AssertionError):  # A fork proof can stop the replicas meanwhile.
            transfer_leadership(cluster, name)
        run_transfer(cluster, "bank01", "bank02", "--timeout=2")
        return count_events(cluster, [name], "forged_checkpoint_certified") > 10

    wait_until(has_forked, "both logs have certificates")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two majorities can overlap in one replica")
def test_one_key_holder_cannot_fork_an_odd_number_of_voters(start_cluster):
    cluster = start_cluster(settings={"election_timeout_ms": 2000})
    with replace_by_adversary(cluster, "r1", "split_in_half"):
        split_followers(cluster, "r1")
    cluster.stop_all()
    audit = run_audit(cluster, cluster.directory / "data/r0", cluster.directory / "data/r2")
    assert count_fork_proofs(cluster) == 0
    assert not any("have committed different entries" in problem["message"] for problem in audit["problems"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no certificate covers a pending ID")
def test_pending_id_of_one_replica_is_in_the_ledger(cluster):
    with replace_by_adversary(cluster, "r1", "report_false_pending"):
        client = RawClient(cluster, "r1", "bank01")
        with client.channel:
            responses = client.open_stream([client.sign_transfer("pending")])
            claimed_indexes = [run.first_id.index for run in next(responses).pending]
        last_index = max(cluster.get_metric(name, "lemark_last_index") for name in ("r0", "r2"))
    assert max(claimed_indexes, default=0) < last_index + 1000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the trace records an answer to a client")
def test_host_cannot_hide_answers_by_feigning_a_power_loss(cluster):
    cluster.allow_lost_events = True
    cluster.stop_replica("validator")

    def count_answers():
        arguments = ("trace", "dump", cluster.directory / "traces/r1", "--step", "answer_query")
        return len(run_lemark(*arguments).stdout.splitlines())

    def are_answers_hidden():
        """False also if a sync has covered them."""
        expected_count = count_answers() + 100
        record_read_events(cluster, "r1", 100)
        cluster.kill_replicas("r1")
        drop_unsynced_trace(cluster, "r1")
        cluster.start_replica("r1")
        cluster.wait_until_healthy()
        return count_answers() < expected_count

    wait_until(are_answers_hidden, "the trace lacks an answer")
    cluster.stop_all()
    assert cluster.validate_traces()["verdict"] != "valid"


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="a log that the stopped replica may have co-signed is not abandoned; the split depends on timing",
)
def test_majority_resumes_after_a_split_while_another_replica_is_down(start_cluster):
    cluster = start_cluster(replicas=7)
    cluster.stop_replica("r6")
    with replace_by_adversary(cluster, "r3", "split_into_pairs"):

        def has_split():
            transfer_leadership(cluster, "r3")
            run_transfer(cluster, "bank01", "bank02", "--timeout=2")
            return count_events(cluster, ["r3"], "attempted_split_into_pairs")

        wait_until(has_split, "r3 has sent several logs")
    assert run_transfer(cluster, "bank01", "bank02", "--timeout=15").returncode == 0
