"""Two of the three sources of ledger time are wrong: the clocks, the elapsed time and the members' times."""

import time
from datetime import timedelta

import pytest

from support.clock_steps import restart_with_fake_clock, step_ledger_time
from support.fake_clock import FakeClock
from support.governance import run_transfer
from support.known_issues import require_setup
from support.messages import MessageSender, format_message, generate_uetr, list_codes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a start forgets the time that has elapsed")
def test_payments_continue_after_a_majority_of_an_idle_ledger_restarts_with_slow_clocks(cluster):
    clock = restart_with_fake_clock(cluster, ["r0", "r1"])
    cluster.run_command("replica", "transfer-leadership", "--to", "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    clock.set_offset("-1h")
    time.sleep(15)
    for name in ("r1", "r0"):
        cluster.stop_replica(name)
    for name in ("r0", "r1"):
        clock.start_replica(cluster, name)
    cluster.wait_until_healthy()
    cluster.run_command("replica", "transfer-leadership", "--to", "r0")
    assert run_transfer(cluster, "bank01", "bank02", "--timeout", 3).returncode == 0


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first frame takes the time of the clocks")
def test_ledger_that_is_created_with_wrong_clocks_settles_after_their_correction(start_cluster, tmp_path):
    clock = FakeClock(tmp_path / "clock_offset", "+10d")
    with pytest.MonkeyPatch.context() as patch:
        for name, value in clock.environment.items():
            patch.setenv(name, value)
        cluster = start_cluster(replicas=1)
    clock.set_offset("+0")
    assert run_transfer(cluster, "bank01", "bank02", "--timeout", 3).returncode == 0


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its deadline is compared with ledger time")
def test_instant_payment_settles_after_the_clocks_step_forward(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    step_ledger_time(cluster, restart_with_fake_clock(cluster, ["r0"]), timedelta(seconds=30))
    sender = MessageSender(cluster, tmp_path)
    instrument = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"
    transaction = sender.format_transaction(generate_uetr()).replace("</PmtId>", f"</PmtId>{instrument}")
    codes = list_codes(sender.send_text(format_message("M", [transaction])))
    require_setup(codes in (["ACSC"], ["AB03"]), codes)
    assert codes == ["ACSC"]
