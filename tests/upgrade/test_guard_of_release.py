"""Beside a log of format version 2, release 1.2.0 left links and a directory that stop release 1.0.0."""

import shutil
import subprocess

from support.audit import copy_directory, run_audit
from support.cluster import Cluster
from support.previous_release import get_release_program
from support.programs import BIN_DIRECTORY, SOURCE_DIRECTORY, find_free_ports, run_program, wait_until


def write_config(cluster):
    lines = ['replica = "r0"', 'genesis = "genesis.toml"', 'data_directory = "data/r0"']
    lines += [f'{kind}_directory = "{kind}s/r0"' for kind in ("signer", "trace")]
    for kind, port in zip(("peer", "client", "monitoring"), find_free_ports(3)):
        lines.append(f'{kind}_listen_address = "127.0.0.1:{port}"')
    path = cluster.directory / "r0.toml"
    path.write_text("\n".join(lines))
    return path


def run_until(program, config_path, condition):
    with subprocess.Popen([program, "--config", config_path], stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("serves clients" in line for line in process.stderr)
            wait_until(condition, "the guard exists")
        finally:
            process.terminate()
        process.communicate()


def test_guard_of_version_2_passes_the_audit_and_is_replaced(tmp_path):
    cluster = Cluster(shutil.copytree(SOURCE_DIRECTORY / "tests/fixtures/v2", tmp_path / "stored"))
    config_path = write_config(cluster)
    directory, signer_directory = cluster.directory / "data/r0", cluster.directory / "signers/r0"
    run_until(get_release_program(), config_path, (directory / "not-for-lemark-1.0.0").is_dir)
    assert (signer_directory / "identity").is_symlink()

    snapshots = copy_directory(directory / "snapshots", tmp_path / "snapshots")
    assert run_audit(cluster, directory, "--from-snapshot", snapshots)["problems"] == []
    key_options = ("--key", cluster.directory / "keys/auditor.pem")
    assert run_audit(cluster, directory, *key_options, "--save-result", tmp_path / "result")["valid"]
    assert run_audit(cluster, directory, *key_options, "--resume", tmp_path / "result")["problems"] == []
    report = run_audit(cluster, directory)
    assert len(report["directories"]) == 1 and report["problems"] == report["warnings"] == []

    shutil.copytree(signer_directory, cluster.directory / "other", symlinks=True)
    mistaken_path = config_path.with_name("mistaken.toml")
    mistaken_path.write_text(config_path.read_text().replace("data/r0", "other"))
    assert "is a signer_directory" in run_program("lemarkd", "--config", mistaken_path, check=False).stderr

    run_until(BIN_DIRECTORY / "lemarkd", config_path, (signer_directory / "trace-anchor.tmp/README").exists)
    assert not any(path.is_symlink() for path in signer_directory.iterdir())
    assert b"of format version 3" in (signer_directory / "identity").read_bytes()
