"""`lemark cluster`, and the start-up checks of lemarkd."""

import os
import re
import shutil
import signal
import socket
import tomllib

import pytest

from support.programs import SOURCE_DIRECTORY, run_lemark, run_program


def test_up_is_idempotent_and_down_keeps_the_ledger(start_cluster):
    cluster = start_cluster(replicas=7)
    replicas = cluster.get_replicas()
    assert [replica["site"] for replica in replicas.values()] == ["site1"] * 3 + ["site2"] * 2 + ["site3"] * 2
    assert sorted(replica["role"] for replica in replicas.values()) == ["follower"] * 6 + ["leader"]
    assert cluster.run_json("cluster", "status")["validator"]["verdict"] != "down"
    cluster.run_command(*"transfer --from bank01 --to bank02 --amount 12.50 --currency EUR".split())

    cluster.start_all()
    assert [cluster.get_pid(name) for name in replicas] == [replica["pid"] for replica in replicas.values()]
    for arguments, message in [
        ("up --replicas 5", "the existing cluster has 7"),
        ("up --set read_timeout_ms=9", "needs a stopped cluster"),
        ("start --replica r0", "already running"),
        ("start --replica r9", "no replica r9"),
    ]:
        assert message in cluster.run_command("cluster", *arguments.split(), check=False).stderr

    cluster.stop_all()
    assert {(replica["role"], replica["pid"]) for replica in cluster.get_replicas().values()} == {
        ("down", None)
    }
    cluster.start_all(settings={"log_format": "text"})
    assert cluster.run_json("balance", "--account", "bank02", "--currency", "EUR")["balance_minor"] == 1250
    assert " r0 info: " in cluster.read_log("r0")


def test_up_refuses_bad_input_and_leaves_nothing(tmp_path):
    result = run_lemark("cluster", "up", "--directory", tmp_path, "--set", "election_timeout=1", check=False)
    assert result.returncode == 1 and "election_timeout" in result.stderr
    assert not list(tmp_path.iterdir())
    (tmp_path / "notes.txt").write_text("keep")
    assert "neither empty" in run_lemark("cluster", "up", "--directory", tmp_path, check=False).stderr
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


def test_start_reports_why_the_replica_exited(cluster):
    host, port = cluster.get_replicas()["r0"]["peer_address"].split(":")
    cluster.stop_replica("r0")
    with socket.create_server((host, int(port))):
        result = cluster.run_command("cluster", "start", "--replica", "r0", check=False)
    assert result.returncode == 1 and f"cannot listen on {host}:{port}" in result.stderr
    cluster.allow_unconfirmed_tails = True
    shutil.rmtree(cluster.directory / "signers/r0")
    assert "lemark keygen" in cluster.run_command("cluster", "start", "--replica", "r0", check=False).stderr


def test_start_works_immediately_after_kill(cluster):
    for name in ("r0", "r1", "r2"):
        os.kill(cluster.get_pid(name), signal.SIGKILL)
        cluster.start_replica(name)
    cluster.wait_until_healthy()


def test_second_process_cannot_use_the_same_directories(shared_cluster):
    result = run_program("lemarkd", "--config", shared_cluster.get_config_path("r0"), check=False)
    assert result.returncode == 1 and "another process is using" in result.stderr


def check_config(cluster, text):
    path = cluster.directory / "config" / "edited.toml"
    path.write_text(text)
    return run_program("lemarkd", "check", "--config", path, check=False)


@pytest.mark.parametrize(
    ("key", "value", "cause"),
    [
        ("electon_timeout_ms", "500", "unknown"),
        ("election_timeout_ms", '"500"', "integer"),
        ("election_timeout_ms", "50", "3 times heartbeat_interval_ms"),
        ("segment_bytes", "-1", "4096"),
        ("client_listen_address", '"localhost"', "host:port"),
        ("log_level", '"loud"', "not one of"),
        ("replica", '"r9"', "r9"),
        ("genesis", '"absent.toml"', "absent.toml"),
        ("signer_directory", '"../data/r0/signer"', "outside data_directory"),
        ("signer_directory", '"../signers/r1"', "not the key of r0"),
        ("tls_key", '"key.pem"', "tls_certificate"),
    ],
)
def test_wrong_config_names_key_and_cause(shared_cluster, key, value, cause):
    text = re.sub(f"(?m)^{key} = .*\n", "", shared_cluster.get_config_path("r0").read_text())
    result = check_config(shared_cluster, f"{key} = {value}\n{text}")
    assert result.returncode == 1 and cause in result.stderr
    assert key in result.stderr or key == "tls_key"


def test_sample_config_has_every_key_and_loads(shared_cluster):
    sample = (SOURCE_DIRECTORY / "packaging/lemarkd.toml").read_text()
    source = "".join(path.read_text() for path in SOURCE_DIRECTORY.glob("src/server/*_config.cc"))
    keys = set(re.findall(r'(?:read_\w+\(\w+,|\.get_\w+\(|\.has_key\()\s*"(\w+)"', source))
    assert [key for key in keys if not re.search(rf"\b{key}\b", sample)] == []

    text = re.sub(r"(?m)^#(?!tls_|configuration_history)(\w+ = )", r"\1", sample)
    for key, value in tomllib.loads(shared_cluster.get_config_path("r0").read_text()).items():
        text = re.sub(f"(?m)^{key} = .*", f'{key} = "{value}"', text)
    result = check_config(shared_cluster, text)
    assert result.returncode == 0, result.stderr
