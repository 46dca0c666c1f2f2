"""`lemark-adversary` reaches only the cluster that its test started."""

import re
import select
import socket
import tomllib
from contextlib import ExitStack

import pytest
from attack_support import Load, count_events, start_adversary, transfer_leadership

from support.programs import TIMEOUT_SECONDS, run_program, wait_until

# The `disk` position shares the checks and opens no socket, so it is safe with any address.
DISK_ARGUMENTS = ("disk", "--attack", "edit_time")


def list_addresses(cluster):
    """The peer addresses, and then the validator's."""
    replicas = tomllib.loads(cluster.genesis_path.read_text())["replicas"]
    config = tomllib.loads(cluster.get_config_path("r0").read_text())
    return [*(replica["peer_address"] for replica in replicas), config["validator_address"]]


def get_refusal(*arguments):
    result = run_program("lemark-adversary", *arguments, check=False)
    assert result.returncode != 0 and not result.stdout
    return result.stderr


def test_the_default_is_no_target_and_only_loopback_addresses(cluster):
    assert "[--directory,--config] is required" in get_refusal(*DISK_ARGUMENTS)
    assert "requires --replica" in get_refusal(*DISK_ARGUMENTS, "--directory", cluster.directory)
    original = cluster.get_config_path("r0")
    path = original.with_name("edited.toml")
    for host in ("localhost", "0.0.0.0"):
        path.write_text(re.sub(r"(validator_address = .)127\.0\.0\.1", rf"\g<1>{host}", original.read_text()))
        assert "is not a loopback address" in get_refusal(*DISK_ARGUMENTS, "--config", path)


def test_an_allowed_address_is_one_ip_address_and_port(cluster):
    hosts = ("0.0.0.0", "[::]", "*", "127.0.0.0/8", "localhost")
    for address in (*(f"{host}:1" for host in hosts), "127.0.0.1", "127.0.0.1:1-9"):
        options = ("--config", cluster.get_config_path("r0"), "--allow-address", address)
        assert re.search("of one host|is not host:port", get_refusal(*DISK_ARGUMENTS, *options)), address


@pytest.mark.parametrize("position", [("replica", "--attack", "alter_transfer"), ("network",)])
def test_a_missing_address_or_key_is_refused_before_any_connection(cluster, position):
    cluster.stop_all()
    addresses = list_addresses(cluster)
    arguments = (*position, "--config", cluster.get_config_path("r0"), "--allow-address")
    with ExitStack() as stack:
        ports = [int(address.split(":")[1]) for address in addresses[1:]]
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", port))) for port in ports]
        for missing in addresses if position == ("network",) else addresses[1:]:
            others = ",".join(address for address in addresses if address != missing)
            assert f"{missing} is not in --allow-address" in get_refusal(*arguments, others)
        signers = cluster.directory / "signers"
        (signers / "r1/key.pem").replace(signers / "r0/key.pem")
        assert "is not the key of r0" in get_refusal(*arguments, ",".join(addresses))
        assert select.select(listeners, [], [], 0)[0] == []


def test_a_bad_replica_runs_from_its_config_and_contacts_no_later_peer_outside_the_list(start_cluster):
    cluster = start_cluster(replicas=5)
    cluster.stop_replica("r3")
    cluster.expect_violation = True
    addresses = ",".join(list_addresses(cluster))
    options = ("--config", cluster.get_config_path("r3"), "--allow-address", addresses)
    with start_adversary(cluster, "replica", *options, "--attack", "alter_transfer"), Load(cluster) as load:

        def has_lost_leadership():
            transfer_leadership(cluster, "r3")
            return count_events(cluster, ["r0", "r1", "r2", "r4"], "leader_distrusted")

        wait_until(has_lost_leadership, "the followers refuse the adversary's entries")
        cluster.stopped_names.add("r4")
        cluster.run_command("cluster", "replace", "--replica", "r4", "--timeout", TIMEOUT_SECONDS)
        wait_until(
            lambda: "no control connection to r5" in cluster.read_log("adversary"), "the adversary omits r5"
        )
        load.wait_for_batches()
