"""A clock step has put the previous release's ledger time a year ahead. An upgrade and a reset repair it."""

import time
from contextlib import ExitStack
from datetime import datetime, timezone

from lemark import Verifier
from support.cluster import Cluster
from support.fake_clock import FakeClock
from support.governance import reset_ledger_time, run_transfer
from support.previous_release import PreviousReleaseCluster, build_previous_release
from support.programs import reserve_ports, run_lemark, wait_until

REPLICA_NAMES = ("r0", "r1", "r2")


def pay(cluster, reference, created_at, *options):
    identity_options = ("--reference", reference, "--created-at", created_at.isoformat())
    return run_transfer(cluster, "bank01", "bank02", *identity_options, *options)


def test_reset_resumes_payments_and_pays_nothing_twice(tmp_path):
    build_previous_release()
    old, new = PreviousReleaseCluster(tmp_path / "cluster"), Cluster(tmp_path / "cluster")
    with reserve_ports(3 * len(REPLICA_NAMES) + 2) as ports, ExitStack() as stack:
        stack.callback(new.tear_down)
        old.start_all("--replicas", len(REPLICA_NAMES), "--members", 2, "--base-port", ports[0])
        created_at = datetime.now(timezone.utc)
        assert pay(old, "settled", created_at).returncode == 0
        clock = FakeClock(tmp_path / "clock_offset")
        for name in REPLICA_NAMES:
            old.stop_replica(name)
            clock.start_replica(old, name)
        old.wait_until_healthy()
        clock.set_offset("+365d")
        assert pay(old, "expired", created_at).returncode != 0
        clock.set_offset("+0")

        for name in ("validator", *REPLICA_NAMES):
            new.stop_replica(name)
            new.start_replica(name)
        wait_until(
            lambda: "new transfers expire" in new.fetch_page("r0", "/healthz")[1], "r0 names the cause"
        )
        wait_until(
            lambda: all(new.get_metric(name, "lemark_format_version") > 1 for name in REPLICA_NAMES),
            "the upgrade is complete",
        )
        assert pay(new, "also expired", datetime.now(timezone.utc)).returncode != 0

        time.sleep(max(0, reset_ledger_time(new).timestamp() - time.time()))
        receipt_path = tmp_path / "new.receipt"
        assert pay(new, "new", datetime.now(timezone.utc), "--receipt", receipt_path).returncode == 0
        assert pay(new, "settled", created_at).returncode == 0
        assert pay(new, "expired", created_at).returncode != 0
        assert new.run_json("balance", "--account", "bank02", "--currency", "EUR")["balance_minor"] == 200
        new.wait_until_healthy()
        verifier = Verifier.load_files(new.genesis_path, new.directory / "history.txt")
        assert verifier.verify_receipt(receipt_path.read_text()).is_settled
        new.stop_all()
        run_lemark("audit", "--genesis", new.genesis_path, new.directory / "data")
