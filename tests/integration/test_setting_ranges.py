"""A cluster works with every integer setting of packaging/lemarkd.toml at either end of its range."""

import os
import re
from itertools import islice

import pytest

from support.history import check_receipts, format_directories_option
from support.payments import create_transfers
from support.programs import SOURCE_DIRECTORY, run_program


def list_integer_settings():
    names, prefix = [], ""
    for line in (SOURCE_DIRECTORY / "packaging/lemarkd.toml").read_text().splitlines():
        if match := re.fullmatch(r"\[(\w+)]", line):
            prefix = match[1] + "."
        elif match := re.fullmatch(r"#(\w+) = \d+", line):
            names.append(prefix + match[1])
    return names


SETTING_NAMES = list_integer_settings()
NAME_GROUPS = {"all": SETTING_NAMES}
if os.environ.get("LEMARK_TEST_EACH_SETTING"):
    NAME_GROUPS |= {name: [name] for name in SETTING_NAMES}


def check_settings(cluster, settings):
    """Returns the error message of `lemarkd check`."""
    path = cluster.get_config_path("r0")
    required_lines = re.findall(r"^(?:replica|genesis|\w+_directory) = .*\n", path.read_text(), re.MULTILINE)
    path = path.with_name("probe.conf")
    path.write_text(
        "".join(required_lines) + "".join(f"{name} = {value}\n" for name, value in settings.items())
    )
    return run_program("lemarkd", "check", "--config", path, check=False).stderr


@pytest.fixture(scope="module")
def ranges(shared_cluster):
    pattern = re.compile(r"outside the range (?P<min>\d+) to (?P<max>\d+)")
    return {name: pattern.search(check_settings(shared_cluster, {name: -1})) for name in SETTING_NAMES}


@pytest.mark.parametrize("end", ["min", "max"])
@pytest.mark.parametrize("group", NAME_GROUPS)
def test_cluster_works_at_end_of_range(start_cluster, ranges, archives, group, end):
    settings = {name: int(ranges[name][end]) for name in NAME_GROUPS[group]}
    if end == "max":
        settings.pop("min_available_disk_bytes", None)  # Its purpose is to refuse writes.
    if group == "heartbeat_interval_ms" and end == "max":
        settings["election_timeout_ms"] = 3 * settings[group]
    if group == "election_timeout_ms" and end == "min":
        settings["heartbeat_interval_ms"] = settings[group] // 3
    cluster = start_cluster(format_directories_option(archives), settings=settings)
    client, history = cluster.connect_client("bank01"), []

    def submit_batch(transfer_count, payload_bytes=0):
        transfers = create_transfers(f"{len(history)}-", transfer_count, payload=os.urandom(payload_bytes))
        answers = client.submit_transfers(transfers)
        assert all(answer.is_settled for answer in answers)
        history.extend(zip(transfers, (answer.receipt for answer in answers)))

    submit_batch(1100)
    leader = cluster.wait_for_leader()
    cluster.kill_replicas(leader)
    submit_batch(40, payload_bytes=60 << 10)
    for _ in range(5):
        submit_batch(30)
    cluster.start_replica(leader)
    cluster.wait_until_healthy()

    check_receipts(cluster, leader, history, stride=600)
    feed = islice(cluster.connect_client("bank02").watch_transfers(), len(history))
    assert [receipt.index for receipt in feed] == sorted(receipt.index for _, receipt in history)
    balance = cluster.run_json("balance", "--account", "bank02", "--currency", "EUR", "--replica", leader)
    assert balance["balance_minor"] == sum(transfer.amount_minor for transfer, _ in history)


@pytest.mark.parametrize("name, value", [("heartbeat_interval_ms", 51), ("checkpoint_interval_ms", 751)])
def test_interval_that_would_cause_elections_is_refused(shared_cluster, name, value):
    message = check_settings(shared_cluster, {name: value, "election_timeout_ms": 150})
    assert name in message and "election_timeout_ms" in message
    assert check_settings(shared_cluster, {name: value - 1, "election_timeout_ms": 150}) == ""
