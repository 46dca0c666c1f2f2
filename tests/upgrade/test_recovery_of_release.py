"""The audit and a disaster recovery start from the snapshots and archives of the previous release."""

from contextlib import ExitStack

from support import programs
from support.audit import copy_directory, run_audit, submit_archived_history
from support.cluster import Cluster
from support.history import SMALL_HISTORY, check_receipts, format_directories_option
from support.previous_release import PreviousReleaseCluster, build_previous_release
from support.programs import reserve_ports
from support.recovery import recover_ledger


def test_audits_resume_across_a_recovery_from_the_previous_release(tmp_path, archives):
    build_previous_release()
    old, new = PreviousReleaseCluster(tmp_path / "cluster"), Cluster(tmp_path / "cluster")
    data_directory, result = new.directory / "data", tmp_path / "result"
    options = ("--archive", archives[0], "--key", new.directory / "keys/auditor.pem", "--save-result", result)
    with reserve_ports(11) as ports, ExitStack() as stack:
        stack.callback(new.tear_down)
        layout = ("--replicas", 3, "--members", 2, "--base-port", ports[0])
        old.start_all(*layout, format_directories_option(archives), settings=SMALL_HISTORY)
        history = submit_archived_history(new, "first")
        old.stop_all()
        snapshots = copy_directory(data_directory / "r0/snapshots", tmp_path / "snapshots")
        assert run_audit(new, data_directory, *options)["problems"] == []
        old.start_all()
        history += submit_archived_history(new, "second")
        old.run_command("balance", "--account", "bank02", "--currency", "EUR", "--replica", "r1")
        old.stop_all()

        output = recover_ledger(new, [data_directory / "r1", archives[1]], ["r3", "r4", "r5"]).stdout
        assert "Copied the snapshot" in output and "stay in the archives" in output
        history += submit_archived_history(new, "third", "r3", "r4", "r5")
        assert new.connect_client("bank02").get_balance("bank02", "EUR").balance_minor == len(history)
        check_receipts(new, "r5", history)
        new.stop_all()
        report = run_audit(new, data_directory / "r5", *options, "--resume", result)
        assert report["problems"] == [] and report["first_index"] > 1
        report = run_audit(new, data_directory / "r5", *options, "--split-at", snapshots)
        assert report["problems"] == [] and report["directories"][0]["range_count"] == 2


def test_ledger_that_the_previous_release_recovered_twice_opens_and_audits(tmp_path, archives, monkeypatch):
    old, new = PreviousReleaseCluster(tmp_path / "cluster"), Cluster(tmp_path / "cluster")
    with reserve_ports(11) as ports, ExitStack() as stack:
        stack.callback(new.tear_down)
        layout = ("--replicas", 3, "--members", 2, "--base-port", ports[0])
        old.start_all(*layout, format_directories_option(archives), settings=SMALL_HISTORY)
        history = submit_archived_history(new, "first")
        new.stop_all()
        sources = [new.directory / "data/r0", copy_directory(archives[0], tmp_path / "backup")]
        for names in (["r3", "r4", "r5"], ["r6", "r7", "r8"]):
            with monkeypatch.context() as patch:
                patch.setattr(programs, "BIN_DIRECTORY", old.bin_directory)
                recover_ledger(new, sources, names)
            last_history = submit_archived_history(new, names[0], *names)
            new.stop_all()
        new.start_all()
        check_receipts(new, "r8", history[:200] + last_history)
        new.stop_all()

        report = run_audit(new, new.directory / "data", "--archive", archives[0])
        assert report["problems"] == [] and "unknown_recoveries" not in report
        assert "r3-0-0" in {transfer["reference"] for transfer in report["lost_transfers"]}
        sources = [new.directory / "data" / name for name in ("r3", "r6", "r7", "r8")]
        recover_ledger(new, [*sources, archives[0]], ["r9", "r10", "r11"])
        check_receipts(new, "r11", last_history)
