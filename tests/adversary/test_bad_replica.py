"""r3 is `lemark-adversary`, with its valid key, among six `lemarkd`. adversary_test covers every attack."""

import json
import re
import shutil
import time
import tomllib
from contextlib import contextmanager
from pathlib import Path
from uuid import uuid4

import pytest
from attack_support import (
    Load,
    check_client_history,
    count_events,
    get_status,
    run_audit,
    start_adversary,
    transfer_leadership,
)

from support.history import SMALL_HISTORY, submit_history
from support.payments import create_transfers
from support.programs import run_lemark_json, run_program, wait_until
from support.recovery import prepare_recovery

REFUSALS = tomllib.loads(Path(__file__).with_name("attacks.toml").read_text())
# r3 is the first replica of its site, and so the relay and the nearest source of r4.
CORRECT_NAMES = ["r0", "r1", "r2", "r4", "r5", "r6"]
# The adversary keeps the lead on a busy machine. It must also certify the second log before a repeated
# co-signature, after a heartbeat interval, gets the certificate of the first as its answer.
FORK_SETTINGS = {"election_timeout_ms": 3000, "heartbeat_interval_ms": 700}


def alternate_leader(cluster):
    transfer_leadership(cluster, "r1" if get_status(cluster, "r0").role == "leader" else "r0")


@contextmanager
def replace_by_adversary(cluster, attacks):
    cluster.stop_replica("r3")
    cluster.expect_violation = True
    with start_adversary(cluster, "replica", "--replica", "r3", "--attack", ",".join(attacks)):
        wait_until(lambda: get_status(cluster, "r3").is_healthy, "the adversary has joined")
        yield


def trigger_refusals(cluster, attacks, assign_role):
    def is_refused(attack):
        return count_events(cluster, ["r3"], f"attempted_{attack}") and count_events(
            cluster, [*CORRECT_NAMES, "r3"], REFUSALS[attack]["counter"]
        )

    # Counters never fall, and reading all of them again would leave a loaded host few rounds.
    remaining_attacks = list(attacks)

    def are_all_refused():
        assign_role()
        while remaining_attacks and is_refused(remaining_attacks[0]):
            del remaining_attacks[0]
        return not remaining_attacks

    wait_until(are_all_refused, remaining_attacks)


def verify_traces(cluster):
    report = cluster.validate_traces()
    assert report["event_count"] > 0 and report["lost_event_count"] == 0, report
    assert all(entry["valid"] for entry in report["replicas"] if entry["id"] != "r3"), report


@pytest.mark.parametrize(
    "attack",
    ["alter_transfer", "alter_outcome", "forge_governance", "advance_ledger_time", "withhold_frames",
     "flood_with_forgeries"],
)
def test_a_leader_whose_entries_are_refused_loses_its_leadership(start_cluster, attack):
    cluster = start_cluster(replicas=7)
    event = "peer_throttled" if attack == "flood_with_forgeries" else "leader_distrusted"

    def is_leader_rejected():
        if count_events(cluster, CORRECT_NAMES, event) > 0:
            return True
        # A leader is distrusted at its third stall, and a timeout can end its term earlier.
        if REFUSALS[attack]["counter"] == "subscription_stalled":
            transfer_leadership(cluster, "r3")
        return False

    with replace_by_adversary(cluster, [attack]), check_client_history(cluster), Load(cluster) as load:
        trigger_refusals(cluster, [attack], lambda: transfer_leadership(cluster, "r3"))
        wait_until(is_leader_rejected, f"a replica counts {event}")
        cluster.wait_for_leader()
        load.wait_for_batches()
    load.verify_ledger(CORRECT_NAMES)
    verify_traces(cluster)


@pytest.mark.parametrize("client", ["python", "cpp"])
@pytest.mark.parametrize("attack", ["ignore_clients", "refuse_clients", "serve_only_forwarded_batches"])
def test_a_client_settles_although_the_leader_does_not_serve_it(start_cluster, attack, client):
    cluster = start_cluster(replicas=7)
    with replace_by_adversary(cluster, [attack]):

        def has_settled_under_attack():
            transfer_leadership(cluster, "r3")
            if client == "python":
                (transfer,) = create_transfers(uuid4().hex, 1)
                answer = cluster.connect_client("bank01").submit_transfer(transfer)
                assert answer.receipt.is_settled
            else:
                options = ("--from", "bank01", "--to", "bank02", "--amount", "1", "--currency", "EUR")
                assert cluster.run_json("transfer", *options, "--timeout", 100)["outcome"] == "settled"
            return count_events(cluster, CORRECT_NAMES, REFUSALS[attack]["counter"])

        wait_until(has_settled_under_attack, f"a transfer settles despite {attack}")
    cluster.stop_all()
    verify_traces(cluster)


def test_a_peer_that_floods_the_leader_is_throttled(start_cluster):
    cluster = start_cluster(replicas=7)
    attacks = ["flood_with_requests"]
    with replace_by_adversary(cluster, attacks), check_client_history(cluster), Load(cluster) as load:
        trigger_refusals(cluster, attacks, lambda: transfer_leadership(cluster, "r0"))
        load.wait_for_batches()
    load.verify_ledger(CORRECT_NAMES)
    verify_traces(cluster)


def test_every_attack_of_a_follower_at_once(start_cluster):
    """No replica refuses the attacks on a client's reference checks, so they have tests of their own."""
    names = json.loads(run_program("lemark-adversary", "list").stdout)["follower"]
    attacks = [name for name in names if REFUSALS[name]["counter"] != "client.receipt"]
    cluster = start_cluster(replicas=7)
    with replace_by_adversary(cluster, attacks), check_client_history(cluster), Load(cluster) as load:

        def start_new_term():
            alternate_leader(cluster)
            # A new leader ignores claims of a higher term for two election timeouts.
            time.sleep(1)

        trigger_refusals(cluster, attacks, start_new_term)
        load.wait_for_batches()
    load.verify_ledger(CORRECT_NAMES)
    verify_traces(cluster)


@pytest.mark.parametrize("attack", ["forge_proposal", "alter_relayed_frame"])
def test_a_site_leaves_a_relay_that_forges_frames(start_cluster, attack):
    cluster = start_cluster(replicas=7, settings={"max_direct_bytes_per_second": 0})
    with replace_by_adversary(cluster, [attack]), check_client_history(cluster), Load(cluster) as load:

        def start_new_term():
            alternate_leader(cluster)
            load.wait_for_batches()

        trigger_refusals(cluster, [attack], start_new_term)
        last_index = load.receipts[-1].leaf.transaction_id.log_index
        wait_until(
            lambda: get_status(cluster, "r4").commit_index > last_index, "r4 commits without its relay"
        )
    load.verify_ledger(CORRECT_NAMES)
    verify_traces(cluster)


def test_a_replica_recovers_beside_a_source_that_forges_snapshots_and_history(start_cluster):
    attacks = ["forge_snapshot", "alter_history"]
    cluster = start_cluster(replicas=7, settings=SMALL_HISTORY)
    with replace_by_adversary(cluster, attacks):
        with Load(cluster) as load:
            load.wait_for_batches(30)

        def recover_from_empty_disk():
            transfer_leadership(cluster, "r0")
            cluster.stop_replica("r4")
            shutil.rmtree(cluster.directory / "data/r4")
            cluster.start_replica("r4")
            cluster.wait_until_healthy("r4")

        trigger_refusals(cluster, attacks, recover_from_empty_disk)
    load.verify_ledger(CORRECT_NAMES)
    verify_traces(cluster)


def test_the_ledger_resumes_after_a_leader_has_split_the_others_into_pairs(start_cluster):
    cluster = start_cluster(replicas=7)
    attacks = ["split_into_pairs"]
    with replace_by_adversary(cluster, attacks), check_client_history(cluster), Load(cluster) as load:
        trigger_refusals(cluster, attacks, lambda: transfer_leadership(cluster, "r3"))
        load.wait_for_batches()
    load.verify_ledger(CORRECT_NAMES)
    verify_traces(cluster)


def test_the_ledger_resumes_when_the_replica_that_was_down_during_a_split_returns(start_cluster):
    cluster = start_cluster(replicas=7)
    cluster.stop_replica("r6")
    with replace_by_adversary(cluster, ["split_into_pairs"]), Load(cluster) as load:

        def has_split():
            transfer_leadership(cluster, "r3")
            return count_events(cluster, ["r3"], "attempted_split_into_pairs")

        wait_until(has_split, "r3 has sent several logs")
        cluster.start_replica("r6")
        load.wait_for_batches()
    load.verify_ledger(CORRECT_NAMES)
    verify_traces(cluster)


@pytest.mark.parametrize(
    "attack", ["flood_uncommitted_frames", "extend_relayed_tail", "deny_certified_branch"]
)
def test_an_attack_on_frames_is_attempted_although_blocks_are_shared(start_cluster, attack):
    settings = {"min_sharing_bytes_per_second": 0, "max_direct_bytes_per_second": 0}
    # If three peers get one forged log, one key can fork seven voters, but not eight.
    cluster = start_cluster(replicas=8 if attack == "deny_certified_branch" else 7, settings=settings)
    with replace_by_adversary(cluster, [attack]), Load(cluster) as load:

        def is_attempted():
            if attack == "extend_relayed_tail":
                alternate_leader(cluster)
            else:
                transfer_leadership(cluster, "r3")
            load.wait_for_batches()
            return count_events(cluster, ["r3"], f"attempted_{attack}")

        wait_until(is_attempted, f"r3 has attempted {attack}")
        load.wait_for_batches()
    load.verify_ledger([name for name in cluster.get_replica_names() if name != "r3"])
    verify_traces(cluster)


def test_a_key_holder_cannot_fork_eight_voters(start_cluster):
    cluster = start_cluster(replicas=8)
    correct_names = [*CORRECT_NAMES, "r7"]
    with replace_by_adversary(cluster, ["split_in_half"]), Load(cluster) as load:

        def has_certified_a_second_log():
            transfer_leadership(cluster, "r3")
            return count_events(cluster, ["r3"], "forged_checkpoint_certified") > 0

        wait_until(has_certified_a_second_log, "four replicas have co-signed the second log")
        load.wait_for_batches()
    load.verify_ledger(correct_names)
    verify_traces(cluster)


def test_eight_voters_survive_the_loss_of_their_largest_site(start_cluster):
    cluster = start_cluster(replicas=8)
    replicas = run_lemark_json("genesis", "show", cluster.genesis_path)["replicas"]
    lost_names = [name for name, replica in replicas.items() if replica["site"] == "site1"]
    assert lost_names == ["r0", "r1", "r2"]
    with Load(cluster) as load:
        load.wait_for_batches()
        cluster.kill_replicas(*lost_names)
        load.wait_for_batches()
    load.verify_ledger(sorted(replicas.keys() - lost_names))


def test_the_audit_names_only_the_replica_that_splits_the_others_three_and_three(start_cluster):
    cluster = start_cluster(replicas=7, settings=FORK_SETTINGS)
    # The forged certificates would hide the fork if they stopped the audit.
    with replace_by_adversary(cluster, ["forge_embedded_certificate", "split_in_half"]), Load(
        cluster, expects_fork=True
    ) as load:

        def has_forked():
            transfer_leadership(cluster, "r3")
            return count_events(cluster, CORRECT_NAMES, "fork_detected") == len(CORRECT_NAMES)

        wait_until(has_forked, "both halves have committed")
    assert count_events(cluster, CORRECT_NAMES, "branch_abandoned") == 0
    cluster.stop_all()

    data = cluster.directory / "data"
    for names in (["r0", "r4"], CORRECT_NAMES, [*CORRECT_NAMES, "r3"]):
        audit = run_audit(cluster, *(data / name for name in names))
        assert audit["culprits"] == ["r3"], audit
        assert not any("suspects" in problem for problem in audit["problems"]), audit
        assert any("have committed different entries" in problem["message"] for problem in audit["problems"])
    assert run_audit(cluster, data / "r0", data / "r1", data / "r2")["valid"]
    # The client's origin can be in either half. Its receipts must contradict the other one.
    receipts = load.save_receipts()
    assert not all(run_audit(cluster, data / name, "--receipts", receipts)["valid"] for name in ("r0", "r4"))
    assert cluster.validate_traces()["verdict"] == "invalid"
    verify_traces(cluster)


def test_the_other_sides_snapshot_is_not_reported_as_corrupt_memory(start_cluster):
    cluster = start_cluster(replicas=7, settings={**FORK_SETTINGS, "snapshot_interval_entry_count": 50})
    with replace_by_adversary(cluster, ["split_in_half"]), Load(cluster, expects_fork=True):

        def has_forked():
            transfer_leadership(cluster, "r3")
            return count_events(cluster, CORRECT_NAMES, "fork_detected") == len(CORRECT_NAMES)

        wait_until(has_forked, "both halves have committed")
    for name in CORRECT_NAMES:
        assert cluster.get_metric(name, "lemark_memory_reloads_total") == 0, name


def test_the_diagram_and_a_bundle_of_running_replicas_show_the_step_of_a_leader_that_forks(
    start_cluster, tmp_path
):
    cluster = start_cluster(replicas=7, settings=FORK_SETTINGS)
    with replace_by_adversary(cluster, ["split_in_half"]), Load(cluster, expects_fork=True):

        def has_forked():
            transfer_leadership(cluster, "r3")
            return count_events(cluster, CORRECT_NAMES, "fork_detected") == len(CORRECT_NAMES)

        wait_until(has_forked, "both halves have committed")
        cluster.run_command("incident", "collect", "--output", tmp_path / "bundle")
    diagram_path = tmp_path / "violation.html"
    options = (tmp_path / "bundle/traces", "--diagram", diagram_path)
    report = run_lemark_json("trace", "validate", *options, check=False)
    assert [violation["charged_replica"] for violation in report["violations"]] == ["r3"]
    page = diagram_path.read_text()
    assert page.count('<g class="illegal">') == 1
    # The validator may have discarded the cited step, which is then not drawn.
    for stamp in re.findall(r" from r3 (\S+)", report["violations"][0]["event"]):
        assert page.count(f"<title>{stamp} ") == page.count(f'<g class="illegal"><title>{stamp} ')


def test_recovery_stops_at_a_fork_on_a_disk_that_ends_before_the_snapshot(start_cluster):
    cluster = start_cluster(replicas=7, settings={**FORK_SETTINGS, "snapshot_interval_entry_count": 500})
    data = cluster.directory / "data"
    with replace_by_adversary(cluster, ["split_in_half"]):
        with Load(cluster, expects_fork=True):

            def has_forked():
                transfer_leadership(cluster, "r3")
                return count_events(cluster, CORRECT_NAMES, "fork_detected") == len(CORRECT_NAMES)

            wait_until(has_forked, "both halves have committed")
    # An operator overrides the stop, so that one half continues.
    cluster.stop_all()
    for path in cluster.directory.glob("signers/*/fork-proof"):
        path.unlink()
    for name in ("r0", "r1", "r2", "r3"):
        cluster.start_replica(name)
    client = cluster.connect_client("bank01")
    submit_history(client, "later", batch_count=30)
    proof_path = data / "r0/snapshots/certified"
    wait_until(proof_path.exists, "r0 has a snapshot")
    earlier_proof = proof_path.read_bytes()

    def has_later_snapshot():
        submit_history(client, str(uuid4()), batch_count=4)
        return proof_path.read_bytes() != earlier_proof

    wait_until(has_later_snapshot, "r0 has a snapshot after the end of r4")
    cluster.stop_all()

    result = prepare_recovery(cluster, [data / "r0", data / "r4"], ["r7", "r8", "r9"])
    assert result.returncode != 0 and "lacks the certified checkpoint" in result.stderr, result
