"""Limits of keys on a PKCS#11 token."""

import pytest

from support.fake_clock import FakeClock
from support.programs import BIN_DIRECTORY, run_lemark
from support.soft_token import MODULE_PATH, SoftToken

pytestmark = pytest.mark.own_assertion


def has_succeeded(result, known_failure):
    assert result.returncode == 0 or known_failure in result.stderr, result.stderr
    return result.returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The client's clock dates its certificate")
def test_member_with_a_token_connects_while_its_clock_is_two_hours_behind(cluster, tmp_path, monkeypatch):
    config_path = SoftToken(tmp_path / "hsm", monkeypatch).rotate_key(cluster, "member", "bank01")
    environment = FakeClock(tmp_path / "offset", "-2h").environment
    options = ("--config", config_path, "--account", "bank01", "--currency", "EUR", "--timeout", 10)
    run_lemark("balance", *options)
    result = run_lemark("balance", *options, check=False, env=environment)
    # The error names only the last attempt's failure, which the deadline can cause before the handshake ends.
    assert has_succeeded(result, "timed out after 10 s")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A proposal's signature covers no digest")
def test_token_with_a_message_limit_freezes_its_member(start_cluster, tmp_path, monkeypatch):
    token = SoftToken(tmp_path / "hsm", monkeypatch)
    config_path = token.rotate_key(start_cluster(members=40), "member", "bank01")
    mock_path = str(BIN_DIRECTORY / "libslow_token.so")
    config_path.write_text(config_path.read_text().replace(MODULE_PATH, mock_path))
    monkeypatch.setenv("SLOW_TOKEN_MAX_MESSAGE_BYTES", "2048")
    result = run_lemark("governance", "freeze", "--config", config_path, check=False)
    assert has_succeeded(result, "The data is too long")
