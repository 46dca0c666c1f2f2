"""Governors resume the ledger on new replicas after a majority is gone for good."""

import shutil

import pytest

from support.governance import (
    apply_change,
    generate_replica_key,
    run_transfer,
    sign_proposal,
    verify_receipt_file,
)
from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_archives_option,
    submit_history,
    wait_until_evicted,
)
from support.programs import find_free_ports, run_lemark, run_lemark_json


def create_replica(cluster, name, site):
    """Returns the path of the public file."""
    peer_address, client_address, monitoring_address = (f"127.0.0.1:{port}" for port in find_free_ports(3))
    public_path = cluster.directory / f"{name}-public.toml"
    generate_replica_key(
        cluster.directory / "signers" / name, public_path, site, peer_address, client_address
    )
    template_lines = (
        cluster.get_config_path("r0").read_text().replace('r0"', f'{name}"').splitlines(keepends=True)
    )
    cluster.get_config_path(name).write_text(
        f'monitoring_listen_address = "{monitoring_address}"\n'
        + "".join(line for line in template_lines if not line.startswith("monitoring_listen_address"))
    )
    return public_path


def prepare_recovery(cluster, sources, names, *options):
    """Only the first new replica gets the salvaged log."""
    public_paths = [create_replica(cluster, name, f"site{index}") for index, name in enumerate(names)]
    return run_lemark(
        *(
            "recovery",
            "prepare",
            "--genesis",
            cluster.genesis_path,
            "--source",
            *sources,
            "--replica",
            *public_paths,
        ),
        *(
            "--data-directory",
            cluster.directory / "data" / names[0],
            "--output",
            cluster.directory / f"recovery-{names[0]}.toml",
        ),
        *options,
        check=False,
    )


def finish_recovery(cluster, first_name):
    return run_lemark(
        *(
            "recovery",
            "finish",
            cluster.directory / f"recovery-{first_name}.toml",
            "--genesis",
            cluster.genesis_path,
        ),
        *("--output", cluster.directory / "history.txt"),
        check=False,
    )


def recover_ledger(cluster, sources, names):
    report = cluster.validate_traces()
    assert report["valid"] and report["lost_event_count"] == 0, report
    (cluster.directory / "traces").rename(cluster.directory / f"traces-before-{names[0]}")
    (cluster.directory / "traces").mkdir()
    result = prepare_recovery(cluster, sources, names)
    assert "DISASTER RECOVERY" in result.stdout, result.stderr
    proposal_path = cluster.directory / f"recovery-{names[0]}.toml"
    sign_proposal(cluster, proposal_path, ["governor1"])
    assert "1 of the 2 required" in finish_recovery(cluster, names[0]).stderr
    sign_proposal(cluster, proposal_path, ["governor2"])
    assert finish_recovery(cluster, names[0]).returncode == 0
    old_names = set(cluster.get_replica_names())
    cluster.start_all()
    cluster.stopped_names.update(old_names)


def pay_once(cluster, reference, directory):
    run_transfer(
        cluster, "bank01", "bank02", "--reference", reference, "--receipt", directory / reference, check=True
    )


def get_balance(cluster):
    return cluster.run_json("balance", "--account", "bank02", "--currency", "EUR")["balance_minor"]


def wait_for_replication(cluster, name):
    """A linearizable read returns only once the replica has every receipted entry."""
    cluster.run_command("balance", "--account", "bank02", "--currency", "EUR", "--replica", name)


@pytest.mark.sanitizer
def test_recovery_keeps_what_any_surviving_disk_holds(start_cluster, tmp_path):
    cluster = start_cluster(replicas=5)
    data = cluster.directory / "data"
    pay_once(cluster, "first", tmp_path)
    apply_change(cluster, "--debit-cap", "bank03:EUR=1.00")
    wait_for_replication(cluster, "r3")
    cluster.stop_replica("r3")
    pay_once(cluster, "second", tmp_path)
    wait_for_replication(cluster, "r4")
    cluster.stop_replica("r4")
    pay_once(cluster, "lost", tmp_path)
    cluster.stop_all()
    for name in ("r0", "r1", "r2"):
        shutil.rmtree(data / name)

    recover_ledger(cluster, [data / "r3", data / "r4"], ["r5", "r6", "r7"])
    history_path = cluster.directory / "history.txt"
    assert get_balance(cluster) == 200
    for reference in ("first", "second"):
        assert "SETTLED" in verify_receipt_file(cluster, tmp_path / reference, history_path).stdout
    assert (
        "discarded by the disaster recovery"
        in verify_receipt_file(cluster, tmp_path / "lost", history_path).stderr
    )

    cluster.kill_replicas("r5")
    for reference in ("first", "second", "lost"):
        pay_once(cluster, reference, tmp_path)
        assert "SETTLED" in verify_receipt_file(cluster, tmp_path / reference, history_path).stdout
    assert get_balance(cluster) == 300
    cluster.stop_all()
    assert run_lemark_json("audit", "--genesis", cluster.genesis_path, data / "r6", data / "r7")["valid"]


def test_ledger_survives_a_second_recovery_and_restarts(cluster, tmp_path):
    data = cluster.directory / "data"
    for round_index, (survivor, names) in enumerate([("r1", ["r3", "r4", "r5"]), ("r4", ["r6", "r7", "r8"])]):
        pay_once(cluster, f"round{round_index}", tmp_path)
        wait_for_replication(cluster, survivor)
        cluster.stop_all()
        recover_ledger(cluster, [data / survivor], names)
    cluster.kill_replicas("r6", "r7", "r8")
    shutil.rmtree(data / "r6")
    for name in ("r6", "r7", "r8"):
        cluster.start_replica(name)
    cluster.wait_until_healthy()
    assert get_balance(cluster) == 200


def test_recovery_combines_an_archive_with_a_disk(start_cluster, tmp_path_factory):
    archives = [tmp_path_factory.mktemp("archive") for _ in range(2)]
    archives_option = format_archives_option(*({"directory": str(archive)} for archive in archives))
    cluster = start_cluster(archives_option, settings=SMALL_HISTORY)
    history = submit_history(cluster.connect_client("bank01"), "old")
    wait_until_evicted(cluster)
    history += submit_history(cluster.connect_client("bank01"), "new", batch_count=1)
    wait_for_replication(cluster, "r2")
    cluster.stop_all()

    disk = cluster.directory / "data/r2"
    assert "add the missing sources" in prepare_recovery(cluster, [disk], ["r10", "r11", "r12"]).stderr
    recover_ledger(cluster, [disk, archives[0]], ["r3", "r4", "r5"])
    assert get_balance(cluster) == len(history)
    check_receipts(cluster, "r5", history)
