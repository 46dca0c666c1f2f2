"""A member's delegated keys share one set of limits."""

import grpc
import pytest

import lemark
from support.governance import generate_party_key
from support.known_issues import require_setup
from support.programs import wait_until
from support.raw_client import RawClient

pytestmark = pytest.mark.own_assertion
MAX_FEED_STREAM_COUNT = 16


def connect_delegated_key(cluster, output_directory, name):
    key_path, public_path = generate_party_key(output_directory, "member", name, name)
    cluster.run_command("key", "add", public_path, "--member", "bank01", "--roles", "read")
    client = RawClient(cluster, "r0", "bank01", lemark.load_signing_key(key_path))
    wait_until(lambda: not client.start_call("ListKeys", member="bank01").exception(), "r0 has the key")
    return client


def is_accepted(feed_stream):
    try:
        next(feed_stream)
    except grpc.RpcError as error:
        require_setup(error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED, error)
        return False
    return True


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the limits are not per key")
def test_one_delegated_key_cannot_exhaust_the_limits_of_another(cluster, tmp_path):
    stolen, kept = (connect_delegated_key(cluster, tmp_path, name) for name in ("stolen", "kept"))
    streams = [stolen.open_feed_stream(member="bank01") for _ in range(MAX_FEED_STREAM_COUNT)]
    require_setup(any([is_accepted(stream) for stream in streams]), "the stolen key has no stream")
    owner = RawClient(cluster, "r0", "bank01")
    require_setup(is_accepted(owner.open_feed_stream(member="bank01")), "the configuration key is refused")
    assert is_accepted(kept.open_feed_stream(member="bank01"))
