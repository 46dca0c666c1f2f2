"""Programs keep working with an old CPU, a full log pipe, idle connections and too few file descriptors."""

import configparser
import fcntl
import os
import platform
import resource
import socket
import subprocess
import tomllib
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from support.gateway import Gateway
from support.governance import run_transfer
from support.payments import CSV_HEADER, format_pacs008, get_current_time, load_bics
from support.programs import BIN_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from support.raw_input import open_connections


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the CPU models are those of x86-64")
@pytest.mark.parametrize(
    "cpu_model", ["qemu64", "Westmere", "SandyBridge", "Haswell", "max,-aes", "max,-pclmulqdq"]
)
def test_payloads_are_hashed_on_cpu_without_extensions(shared_cluster, tmp_path, cpu_model):
    created_at = get_current_time().isoformat()
    rows = (
        f"{tmp_path.name}-{index},{created_at},bank01,bank02,1,EUR,{'a' * 1000}\n" for index in range(200)
    )
    (tmp_path / "payments.csv").write_text(CSV_HEADER.replace("\n", ",payload\n") + "".join(rows))
    command = [BIN_DIRECTORY / "lemark", "submit", "payments.csv", "--member", "bank01"]
    options = ["--output-directory", "output", "--directory", shared_cluster.directory]
    subprocess.run(
        ["qemu-x86_64", "-cpu", cpu_model, *command, *options],
        cwd=tmp_path,
        timeout=TIMEOUT_SECONDS,
        check=True,
    )


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the CPU models are those of x86-64")
@pytest.mark.parametrize(("cpu_model", "backend"), [("qemu64", "scalar"), ("Haswell", "avx2")])
def test_signatures_are_verified_on_cpu_without_ifma(cpu_model, backend):
    test_filter = "--gtest_filter=KnownKeysTest.*:Ed25519VerifierTest.*Order*"
    output = subprocess.check_output(
        ["qemu-x86_64", "-cpu", cpu_model, BIN_DIRECTORY / "crypto_test", test_filter],
        timeout=TIMEOUT_SECONDS,
        text=True,
    )
    assert f"OK ] Ed25519VerifierTest.RefusesSmallOrderKey/{backend}" in output
    assert "SKIPPED ] Ed25519VerifierTest.RefusesSmallOrderKey/ifma" in output


@pytest.mark.parametrize(
    "path", sorted(SOURCE_DIRECTORY.glob("packaging/systemd/*.service")), ids=lambda path: path.name
)
def test_systemd_unit_has_no_start_limit(path):
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read(path)
    assert unit["Unit"]["StartLimitIntervalSec"] == "0" and unit["Service"]["Restart"] == "on-failure"


def test_full_standard_error_does_not_block_the_gateway(shared_cluster, tmp_path):
    gateway = Gateway(shared_cluster, "bank01", tmp_path / "token")
    pipe_bytes = fcntl.fcntl(gateway.process.stderr, fcntl.F_SETPIPE_SZ, 4096)
    bics = load_bics(shared_cluster)
    document = format_pacs008(bics["bank01"], bics["bank02"], {"past-date": "1.00"}).replace(
        "<SttlmInf>", "<IntrBkSttlmDt>2020-01-01</IntrBkSttlmDt><SttlmInf>"
    )
    for _ in range(pipe_bytes // 50):
        assert gateway.send_request("POST", "/v1/transfers", document, "application/xml")[0] == 200
    assert gateway.process.stderr.readline().startswith("warning: line 2: IntrBkSttlmDt")


def create_socket_pair():
    return [end.detach() for end in socket.socketpair()]


@pytest.mark.parametrize("create_channel", [os.pipe, create_socket_pair])
def test_full_log_channel_blocks_neither_replica_nor_validator(start_cluster, create_channel):
    cluster = start_cluster(replicas=1)
    commands = [
        Path(f"/proc/{cluster.get_pid(name)}/cmdline").read_text().split("\0")[:-1]
        for name in ("validator", "r0")
    ]
    cluster.stop_all()
    with ExitStack() as stack:
        read_end, write_end = create_channel()
        for descriptor in (read_end, write_end):
            stack.callback(os.close, descriptor)
        os.set_blocking(write_end, False)
        with suppress(BlockingIOError):
            while True:
                os.write(write_end, b"\n" * 4096)
        os.set_blocking(write_end, True)
        processes = []
        for command in commands:
            processes.append(
                stack.enter_context(subprocess.Popen(command, stdout=write_end, stderr=write_end))
            )
            stack.callback(processes[-1].kill)
        run_transfer(cluster, "bank01", "bank02", "--timeout", TIMEOUT_SECONDS, check=True)
        wait_until(
            lambda: cluster.run_command("validator", "status", check=False).returncode == 0,
            "the validator answers",
        )

        os.read(read_end, 1 << 24)
        for process in reversed(processes):
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == 0
        assert b"log lines, because the output was full" in os.read(read_end, 1 << 24)


def get_monitoring_address(cluster, name):
    return tomllib.loads(cluster.get_config_path(name).read_text())["monitoring_listen_address"]


def test_idle_connections_do_not_lock_out_monitoring(shared_cluster):
    descriptor_directory = f"/proc/{shared_cluster.get_pid('r0')}/fd"
    descriptor_count = len(os.listdir(descriptor_directory))
    with ExitStack() as stack:
        open_connections(stack, get_monitoring_address(shared_cluster, "r0"), 600)
        assert shared_cluster.fetch_page("r0", "/metrics")[0] == 200
        assert len(os.listdir(descriptor_directory)) < descriptor_count + 200


def test_peer_and_monitoring_ports_accept_after_descriptor_exhaustion(cluster):
    name, peer_name = sorted(set(cluster.get_replica_names()) - {cluster.wait_for_leader()})
    cluster.stop_replica(peer_name)
    limits = resource.prlimit(cluster.get_pid(name), resource.RLIMIT_NOFILE)
    resource.prlimit(cluster.get_pid(name), resource.RLIMIT_NOFILE, (3, limits[1]))
    with ExitStack() as stack:
        open_connections(stack, get_monitoring_address(cluster, name), 3)
        cluster.start_replica(peer_name)
        wait_until(lambda: "Too many open files" in cluster.read_log(name), f"{name} has no free descriptor")
    resource.prlimit(cluster.get_pid(name), resource.RLIMIT_NOFILE, limits)

    (third_name,) = set(cluster.get_replica_names()) - {name, peer_name}
    cluster.stop_replica(third_name)
    run_transfer(cluster, "bank01", "bank02", "--timeout", TIMEOUT_SECONDS, check=True)
    assert cluster.fetch_page(name, "/metrics")[0] == 200
