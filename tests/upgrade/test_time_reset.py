"""A ledger whose time is a year ahead is upgraded, which must not confirm that time."""

import time
from datetime import timedelta

from lemark import Verifier
from support.fake_clock import FakeClock
from support.governance import apply_change, propose_change, reset_ledger_time, run_transfer
from support.payments import get_current_time
from support.previous_release import REPLICA_NAMES, PreviousReleaseCluster, start_release_cluster
from support.programs import run_lemark, wait_until
from support.recovery import sign_recovery


def run_payment(cluster, reference, created_at, *options):
    options += ("--reference", reference, "--created-at", created_at.isoformat(), "--timeout", 10)
    return run_transfer(cluster, "bank01", "bank02", *options).returncode


def restart_replicas(cluster):
    for name in REPLICA_NAMES:
        cluster.stop_replica(name)
        cluster.start_replica(name)
    cluster.wait_for_leader()


def move_ledger_time_ahead(old, tmp_path):
    clock = FakeClock(tmp_path / "clock_offset")
    for name in REPLICA_NAMES:
        old.stop_replica(name)
        clock.start_replica(old, name)
    old.wait_until_healthy()
    clock.set_offset("+365d")
    options = ("--from", "bank01", "--to", "bank02", "--amount", "1.00", "--currency", "EUR")
    old.run_command("transfer", *options, env=clock.environment)
    clock.set_offset("+0")


def test_previous_release_can_still_reset_the_time_and_nothing_pays_twice(tmp_path):
    with start_release_cluster(tmp_path / "cluster") as new:
        old, created_at = PreviousReleaseCluster(new.directory), get_current_time()
        assert run_payment(old, "settled", created_at) == 0
        move_ledger_time_ahead(old, tmp_path)

        restart_replicas(new)
        wait_until(lambda: "new transfers expire" in new.fetch_page("r0", "/healthz")[1], "r0 says why")
        path = propose_change(new, "--reset-ledger-time", get_current_time().isoformat())
        assert "under release 1.2.0" in new.run_command("governance", "submit", path, check=False).stderr

        restart_replicas(old)
        expired_time = get_current_time()
        assert run_payment(old, "expired", expired_time) != 0
        reset_time = get_current_time() + timedelta(seconds=20)
        apply_change(old, "--reset-ledger-time", reset_time.isoformat())
        time.sleep(max(0, reset_time.timestamp() - time.time()))
        restart_replicas(new)
        wait_until(lambda: new.get_metric("r0", "lemark_format_version") == 5, "version 5 is active")
        assert run_payment(new, "new", get_current_time(), "--receipt", tmp_path / "new.receipt") == 0
        verifier = Verifier.load_files(new.genesis_path, new.directory / "history.txt")
        assert verifier.verify_receipt((tmp_path / "new.receipt").read_text()).is_settled
        assert run_payment(new, "settled", created_at) == 0
        assert run_payment(new, "expired", expired_time) != 0
        assert new.run_json("balance", "--account", "bank02", "--currency", "EUR")["balance_minor"] == 300
        new.wait_until_healthy()
        new.stop_all()
        run_lemark("audit", "--genesis", new.genesis_path, new.directory / "data")


def test_time_is_reset_after_a_recovery_from_the_previous_release(tmp_path):
    with start_release_cluster(tmp_path / "cluster") as new:
        old = PreviousReleaseCluster(new.directory)
        assert run_payment(old, "settled", get_current_time()) == 0
        move_ledger_time_ahead(old, tmp_path)
        expired_time = get_current_time()
        new.stop_all()
        sign_recovery(new, [new.directory / "data" / name for name in REPLICA_NAMES], ["r3", "r4", "r5"])
        for name in ("validator", "r3", "r4", "r5"):
            new.start_replica(name)
        new.wait_for_leader()
        path = propose_change(new, "--reset-ledger-time", expired_time.isoformat())
        assert "a time that follows it" in new.run_command("governance", "submit", path, check=False).stderr
        reset_ledger_time(new)
        assert run_payment(new, "new", get_current_time()) == 0
        wait_until(lambda: new.get_metric("r3", "lemark_format_version") == 5, "version 5 is active")
        assert run_payment(new, "expired", expired_time) != 0
