"""Governors sign no disaster recovery whose time is ahead of their own clocks."""

import re
from datetime import timedelta

from support.fake_clock import FakeClock
from support.governance import run_transfer
from support.payments import get_current_time
from support.recovery import finish_recovery, prepare_recovery, recover_ledger


def stop_after_transfer(cluster):
    """Returns the sources for a recovery."""
    run_transfer(cluster, "bank01", "bank02", check=True)
    sources = [cluster.directory / "data" / cluster.wait_for_leader()]
    cluster.stop_all()
    return sources


def test_recovery_with_a_future_time_gets_no_signature(cluster, tmp_path):
    sources = stop_after_transfer(cluster)
    fast_clock = FakeClock(tmp_path / "clock_offset", "+10d").environment
    now = get_current_time()
    cases = {
        "r10": (fast_clock, []),
        "r11": (fast_clock, ["--ledger-time", now.isoformat()]),  # The first term still has that clock.
        "r12": (None, ["--ledger-time", (now + timedelta(minutes=10)).isoformat()]),
    }
    for name, (environment, options) in cases.items():
        options += ["--allow-site-majority"]
        prepare_recovery(cluster, sources, [name], *options, env=environment).check_returncode()
        path = cluster.directory / f"recovery-{name}.toml"
        unsigned_text = path.read_text()
        result = cluster.run_command("governance", "sign", path, "--as", "governor1", check=False)
        assert result.returncode != 0 and "is ahead of this host's clock" in result.stderr
        assert path.read_text() == unsigned_text
        assert "0 of the 2 required" in finish_recovery(cluster, name).stderr
        for refused_path in (cluster.get_config_path(name), cluster.directory / f"{name}-public.toml"):
            refused_path.unlink()

    recover_ledger(cluster, sources, ["r3", "r4", "r5"])
    run_transfer(cluster, "bank01", "bank02", check=True)


def test_proposal_digest_covers_the_recovery_time(cluster):
    prepare_recovery(cluster, stop_after_transfer(cluster), ["r3", "r4", "r5"]).check_returncode()
    path = cluster.directory / "recovery-r3.toml"
    original = cluster.run_json("governance", "sign", path, "--dry-run")
    assert f'recovery_time = "{original["recovery_time"]}"' in path.read_text()
    path.write_text(re.sub(r'recovery_time = "\d{4}', 'recovery_time = "2020', path.read_text()))
    assert cluster.run_json("governance", "sign", path, "--dry-run")["digest"] != original["digest"]
