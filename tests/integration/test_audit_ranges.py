"""`lemark audit` from a saved result or a certified snapshot, and in parallel ranges."""

import base64
from types import SimpleNamespace

import pytest

from support.audit import copy_directory, flip_byte, run_audit, submit_archived_history
from support.fixtures import create_cluster_factory
from support.governance import apply_change, run_transfer
from support.history import SMALL_HISTORY, format_directories_option
from support.programs import run_lemark


@pytest.fixture(scope="module")
def ledger(tmp_path_factory):
    """Has copies of r0 and of an archive at three ages, and the saved result of an audit of the first."""
    root = tmp_path_factory.mktemp("ages")
    archives = [tmp_path_factory.mktemp("archive") for _ in range(2)]
    with create_cluster_factory(tmp_path_factory) as start_cluster:
        cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
        ledger = SimpleNamespace(cluster=cluster, root=root, disks=[], archives=[], result=root / "result")
        for age in range(3):
            cluster.start_all()
            run_transfer(cluster, "bank01", "bank02", "--receipt", root / f"receipt{age}", check=True)
            apply_change(cluster, "--debit-cap", f"bank03:EUR={age + 1}.00")
            submit_archived_history(cluster, f"age{age}")
            cluster.run_command("balance", "--account", "bank02", "--currency", "EUR", "--replica", "r0")
            cluster.stop_all()
            ledger.disks.append(copy_directory(cluster.directory / "data/r0", root / f"disk{age}"))
            ledger.archives.append(copy_directory(archives[0], root / f"archive{age}"))
        ledger.key_option = ("--key", cluster.directory / "keys/auditor.pem")
        assert audit_age(ledger, 0, *ledger.key_option, "--save-result", ledger.result)["valid"]
        yield ledger


def audit_age(ledger, age, *options):
    return run_audit(ledger.cluster, ledger.disks[age], "--archive", ledger.archives[age], *options)


def expect_refusal(ledger, message, *options):
    arguments = ("--genesis", ledger.cluster.genesis_path, ledger.disks[2], "--archive", ledger.archives[2])
    result = run_lemark("audit", *arguments, *options, check=False)
    assert result.returncode != 0 and "VALID" not in result.stdout and message in result.stderr, result


def list_objects(archive, pattern, first_index, last_index):
    """The archived objects that hold only entries in the range."""
    paths = sorted(archive.glob(f"0*/{pattern}"))
    ranges = {path: [int(part) for part in path.name.split("-")[:2]] for path in paths}
    return [path for path, (first, last) in ranges.items() if first_index <= first and last <= last_index]


def test_resumed_audits_need_no_earlier_entry(ledger, tmp_path):
    result = copy_directory(ledger.result, tmp_path / "result")
    first_indexes = [1]
    for age in (1, 2):
        [expected] = audit_age(ledger, age)["directories"]
        first_indexes.append(audit_age(ledger, age, "--resume", result, "--signer", "auditor")["first_index"])
        archive = copy_directory(ledger.archives[age], tmp_path / "archive")
        for path in list_objects(archive, "*-*", 1, first_indexes[-1] - 1):
            path.write_text("unreadable")
        arguments = (ledger.disks[age], archive, "--archive", archive)
        assert not run_audit(ledger.cluster, *arguments)["valid"]
        report = run_audit(
            *(ledger.cluster, *arguments, *ledger.key_option, "--resume", result, "--save-result", result),
            *("--receipts", ledger.root / f"receipt{age}"),
        )
        assert (report["problems"], report["first_verified_index"], report["receipt_count"]) == ([], 1, 1)
        assert report["directories"][0]["commit_index"] == expected["commit_index"]
        assert 480 < report["directories"][0]["transfer_count"] < expected["transfer_count"]
    assert first_indexes == sorted(set(first_indexes))
    audit_age(ledger, 2, *ledger.key_option, "--save-result", tmp_path / "whole")
    assert (result / "result").read_text() == (tmp_path / "whole/result").read_text()
    assert {path.name for path in result.glob("state/*")} == {
        path.name for path in tmp_path.glob("whole/state/*")
    }


def test_resumed_audit_exposes_an_older_ledger_and_vouches_for_no_earlier_receipt(ledger, tmp_path):
    audit_age(ledger, 2, *ledger.key_option, "--save-result", tmp_path)
    options = (*ledger.key_option, "--resume", tmp_path, "--save-result", tmp_path)
    saved_text = (tmp_path / "result").read_text()
    messages = [problem["message"] for problem in audit_age(ledger, 1, *options)["problems"]]
    assert "no checkpoint continues" in messages[0] and "the ledger ends before that" in messages[1]
    assert (tmp_path / "result").read_text() == saved_text
    [problem] = audit_age(ledger, 2, *options, "--receipts", ledger.root / "receipt0")["problems"]
    assert "cannot check it" in problem["message"]


def test_tampered_result_is_refused(ledger, tmp_path):
    result = copy_directory(ledger.result, tmp_path / "result")
    options = (*ledger.key_option, "--resume", result)
    expect_refusal(ledger, "whose result to trust", "--resume", result)
    expect_refusal(ledger, "not an auditor", "--resume", result, "--signer", "bank01")
    other_key = ledger.cluster.directory / "keys/bank01.pem"
    expect_refusal(ledger, "signed with another key", "--resume", result, "--key", other_key)
    for path in (result / "state").iterdir():
        flip_byte(path)
        expect_refusal(ledger, "does not match its digest", *options)
        flip_byte(path)
    text = (result / "result").read_text()
    encoded = text.split()[1]
    content = base64.b64decode(encoded)
    for offset in range(0, len(content), 8):
        edited = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        (result / "result").write_text(text.replace(encoded, base64.b64encode(edited).decode()))
        expect_refusal(ledger, "was altered", *options)


def test_result_of_another_ledger_is_refused(ledger, cluster, tmp_path):
    cluster.stop_all()
    options = (cluster.directory / "data", *ledger.key_option)
    assert run_audit(cluster, *options, "--save-result", tmp_path / "result")["valid"]
    assert run_audit(cluster, *options, "--resume", tmp_path / "result")["valid"]
    expect_refusal(ledger, "another ledger", *ledger.key_option, "--resume", tmp_path / "result")


def test_result_replaces_no_other_files(ledger, tmp_path):
    expect_refusal(ledger, "not the directory", *ledger.key_option, "--save-result", ledger.disks[0])
    (tmp_path / "result").write_text("notes")
    expect_refusal(ledger, "holds no audit's result", *ledger.key_option, "--save-result", tmp_path)


@pytest.mark.parametrize("option", ["--from-snapshot", "--to-snapshot", "--split-at"])
def test_tampered_snapshot_is_refused(ledger, tmp_path, option):
    snapshots = copy_directory(ledger.disks[0] / "snapshots", tmp_path / "snapshots")
    audit_age(ledger, 2, "--to-snapshot", snapshots, *ledger.key_option, "--save-result", tmp_path / "result")
    pieces = [snapshots / "pieces" / path.name for path in (tmp_path / "result/state").iterdir()]
    assert len(pieces) >= 5
    for path in (snapshots / "certified", *pieces):
        flip_byte(path)
        expect_refusal(ledger, f"{option} {snapshots}: ", option, snapshots)
        flip_byte(path)


def test_ranges_between_snapshots_add_up_to_the_whole_audit(ledger, tmp_path):
    [expected] = audit_age(ledger, 2)["directories"]
    report = audit_age(ledger, 2, "--split-at", *ledger.disks)
    assert report["valid"] and report["directories"] == [{**expected, "range_count": 4}]

    first = audit_age(ledger, 2, "--to-snapshot", ledger.disks[0])
    second = audit_age(
        *(ledger, 2, "--from-snapshot", ledger.disks[0], "--to-snapshot", ledger.disks[1]),
        *(*ledger.key_option, "--save-result", tmp_path),
    )
    third = audit_age(ledger, 2, *ledger.key_option, "--resume", tmp_path)
    assert first["valid"] and second["valid"] and third["valid"]
    assert third["first_verified_index"] == second["first_index"] == first["directories"][0]["last_index"] + 1
    counts = [part["directories"][0]["transfer_count"] for part in (first, second, third)]
    assert min(counts) > 0 and sum(counts) == expected["transfer_count"]


@pytest.mark.parametrize("damage", ["edit_frames", "remove_frames", "edit_index"])
def test_every_mode_finds_a_tampered_archive(ledger, tmp_path, damage):
    archive = copy_directory(ledger.archives[2], tmp_path / "archive")
    first_index = audit_age(ledger, 0)["directories"][0]["last_index"] + 1
    paths = list_objects(archive, f"*.{damage.split('_')[1]}", first_index, first_index + 400)
    for path in paths:
        path.unlink() if damage == "remove_frames" else flip_byte(path)
    arguments = (ledger.cluster, ledger.disks[2], archive, "--archive", archive)
    expected = run_audit(*arguments)["problems"]
    assert paths and expected
    for options in (
        ("--resume", ledger.result, *ledger.key_option),
        ("--from-snapshot", ledger.disks[0]),
        ("--split-at", *ledger.disks),
    ):
        assert run_audit(*arguments, *options)["problems"][0] == expected[0]
