"""The live validator and `lemark trace` against running clusters."""

import json
import os
import re
import shutil
import signal
import struct
import subprocess
import tomllib
from html.parser import HTMLParser

import grpc
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lemark import load_signing_key
from lemark.keys import create_party_certificate, create_trust_anchor, format_signing_key, get_public_key
from support.governance import apply_change, generate_party_key
from support.power_loss import drop_unsynced_trace
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, run_lemark, run_lemark_json, wait_until
from support.raw_client import CHANNEL_OPTIONS
from support.traces import declare_trace_loss, fetch_status, index_replicas, list_segments, run_load

ANCHOR_SLOT_OFFSETS = (512, 536)
SEAL_BYTES = 71
SEGMENT_BYTES = 4 << 20


def assert_partial(report):
    assert (report["verdict"], report["valid"], report["violations"]) == ("partial", False, []), report


def list_events_before_last_save(cluster, name):
    """Returns the events before the last raise_mark that a save_signer follows."""
    output = run_lemark("trace", "dump", cluster.directory / "traces" / name).stdout
    return output[: output.rindex("raise_mark", 0, output.rindex("save_signer"))].splitlines()[:-1]


def stop_replicas_and_fetch_status(cluster):
    for name in cluster.get_replica_names():
        cluster.stop_replica(name)
    return fetch_status(cluster)


@pytest.fixture(scope="module")
def finished_directory(shared_cluster):
    """The directory of a stopped cluster in which r0 has two segments."""
    run_load(shared_cluster)
    shared_cluster.kill_replicas("r0")
    shared_cluster.start_all()
    run_load(shared_cluster)
    shared_cluster.stop_all()
    return shared_cluster.directory


@pytest.fixture
def traces(finished_directory, tmp_path):
    shutil.copy(finished_directory / "genesis.toml", tmp_path)
    shutil.copytree(finished_directory / "signers", tmp_path / "signers")
    return shutil.copytree(finished_directory / "traces", tmp_path / "traces")


@pytest.mark.sanitizer
def test_validator_goes_on_without_a_paused_or_killed_leader(cluster):
    for stop_replica, restart_replica in [
        (cluster.pause_replica, cluster.resume_replica),
        (cluster.kill_replicas, cluster.start_replica),
    ]:
        leader = cluster.wait_for_leader()
        stop_replica(leader)
        index_before = fetch_status(cluster)["certified_index"]
        run_load(cluster)
        status = fetch_status(cluster)
        assert status["certified_index"] > index_before and not status["violations"]
        assert cluster.get_metric("validator", "lemark_validator_replica_silent", replica=leader) == 1
        restart_replica(leader)
        wait_until(lambda: not index_replicas(fetch_status(cluster))[leader]["silent"], f"{leader} streams")
        cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_metric("validator", "lemark_validator_valid") == 1, "the verdict is valid")


def test_killed_validator_delays_nothing_and_misses_no_event(cluster):
    run_load(cluster)
    cluster.stop_replica("validator")
    cluster.start_replica("validator")
    run_load(cluster)
    cluster.kill_replicas("validator")
    cluster.run_command("transfer", "--from", "bank01", "--to", "bank02", "--amount", 1, "--currency", "EUR")
    cluster.start_replica("validator")
    wait_until(
        lambda: not any(replica["silent"] for replica in fetch_status(cluster)["replicas"]), "all stream"
    )
    live, offline = stop_replicas_and_fetch_status(cluster), cluster.validate_traces()
    assert live["valid"] and offline["valid"] and offline["checkpoint_event_count"] == 0
    assert (live["event_count"], live["certified_index"]) == (
        offline["event_count"],
        offline["certified_index"],
    )


def test_validated_segments_are_pruned_and_the_checkpoint_covers_them(start_cluster):
    cluster = start_cluster(replicas=3, settings={"trace_retention_bytes": 0})
    traces = cluster.directory / "traces"
    first_segment = list_segments(traces / "r0")[0]
    cluster.stop_replica("r0")
    cluster.start_all()
    run_load(cluster)
    wait_until(lambda: not first_segment.exists(), "the first segment is pruned")
    cluster.stop_all()
    report = cluster.validate_traces()
    assert report["valid"] and report["event_count"] >= report["checkpoint_event_count"] > 0

    checkpoint_path = traces / "validator" / "checkpoint"
    checkpoint = checkpoint_path.read_bytes()
    checkpoint_path.write_bytes(checkpoint[:1000] + bytes([checkpoint[1000] ^ 1]) + checkpoint[1001:])
    assert "no valid signature" in cluster.validate_traces()["error"]
    checkpoint_path.unlink()
    assert "no validator checkpoint covers it" in cluster.validate_traces()["violations"][0]["condition"]
    checkpoint_path.write_bytes(checkpoint)


def test_pruned_traces_are_checked_from_the_next_restart_without_a_checkpoint(start_cluster):
    cluster = start_cluster(replicas=3)
    names, traces = cluster.get_replica_names(), cluster.directory / "traces"
    run_load(cluster)
    cluster.stop_all()
    first_files = {path: path.read_bytes() for name in names for path in list_segments(traces / name)}
    cluster.start_all()
    run_load(cluster)
    cluster.stop_replica("validator")
    for path in (*first_files, traces / "validator/checkpoint"):
        path.unlink()
    address = tomllib.loads(cluster.get_config_path("validator").read_text())["listen_address"]
    command = [BIN_DIRECTORY / "lemark", "validator", "run", "--accept-pruned", "--listen", address]
    command += ["--genesis", cluster.genesis_path, "--key", cluster.directory / "keys/validator.pem"]
    with subprocess.Popen([*command, "--state-directory", cluster.directory / "new_validator"]) as validator:
        try:
            status_command = ("validator", "status", "--current-period")
            wait_until(
                lambda: cluster.run_command(*status_command, check=False).returncode == 0
                and all(replica["event_count"] for replica in fetch_status(cluster)["replicas"]),
                "the current period is valid",
            )
            assert_partial(stop_replicas_and_fetch_status(cluster))
        finally:
            validator.terminate()
    assert cluster.validate_traces()["verdict"] == "invalid"
    report = run_lemark_json("trace", "validate", traces, "--accept-pruned", "--current-period")
    assert [period["verdict"] for period in report["periods"]][:1] == ["partial"], report
    assert report["periods"][-1]["verdict"] == "valid" and report["periods"][-1]["event_count"] > 0
    for path, content in first_files.items():
        path.write_bytes(content)


@pytest.mark.parametrize("is_validator_running", [True, False])
def test_power_loss_on_all_replicas_keeps_the_verdict(cluster, is_validator_running):
    cluster.allow_lost_events = True
    names = cluster.get_replica_names()
    if not is_validator_running:
        cluster.stop_replica("validator")
    run_load(cluster)
    cluster.run_command("transfer", "--from", "bank01", "--to", "bank02", "--amount", 1, "--currency", "EUR")
    cluster.kill_replicas(*names)
    saved_events = {name: list_events_before_last_save(cluster, name) for name in names}
    for name in names:
        drop_unsynced_trace(cluster, name)
    cluster.start_all()
    run_load(cluster)
    for report in (stop_replicas_and_fetch_status(cluster), cluster.validate_traces()):
        assert report["verdict"] == "valid" and report["valid"], report
        windows = [(window["replica"], window["bounded"]) for window in report["lost_windows"]]
        assert windows == [(name, True) for name in names]
    for name, events in saved_events.items():
        assert list_events_before_last_save(cluster, name)[: len(events)] == events
    assert "answers to clients in that tail are unknown" in cluster.run_command("validator", "status").stdout


def test_host_that_removes_synced_steps_in_a_feigned_power_loss_loses_the_verdict(cluster):
    """The files are those of a restored trace volume, so nobody is charged."""
    cluster.allow_lost_events = True
    cluster.stop_replica("validator")
    run_load(cluster)
    cluster.kill_replicas("r1")
    drop_unsynced_trace(cluster, "r1", extra_bytes=SEAL_BYTES + 1)
    cluster.start_all()
    for report in (stop_replicas_and_fetch_status(cluster), cluster.validate_traces()):
        assert_partial(report)
        windows = [(window["replica"], window["bounded"]) for window in report["lost_windows"]]
        assert windows == [("r1", False)]


def test_tail_lost_with_the_signers_backups_is_reported_and_rebuilt(cluster):
    cluster.allow_lost_events = True
    cluster.stop_replica("validator")
    leader = cluster.wait_for_leader()
    anchor_path = cluster.directory / "signers" / leader / "trace-anchor"
    (segment,) = list_segments(cluster.directory / "traces" / leader)
    # The disk as it would be if no later write had reached it. write_bytes keeps the files' identities.
    contents = {path: path.read_bytes() for path in (anchor_path, segment)}
    run_load(cluster)
    cluster.kill_replicas(*cluster.get_replica_names())
    for path, content in contents.items():
        path.write_bytes(content)
    anchor_path.with_name("state").unlink()
    cluster.start_all()
    cluster.wait_until_healthy()
    run_load(cluster)
    for report in (stop_replicas_and_fetch_status(cluster), cluster.validate_traces()):
        assert_partial(report)
        assert report["lost_event_count"] > 0 and report["rebuilt_step_count"] > 0, report
        assert [window["replica"] for window in report["lost_windows"]] == [leader]
        assert [replica["id"] for replica in report["replicas"] if not replica["valid"]] == [leader]
        assert report["current_period"]["verdict"] == "valid", report
        assert 0 < report["current_period"]["event_count"] < report["event_count"]
    assert cluster.run_command("validator", "status", check=False).returncode == 3
    cluster.run_command("validator", "status", "--current-period")
    assert cluster.get_metric("validator", "lemark_validator_current_period_valid") == 1
    cluster.run_command("validator", "status", "--allow-partial")
    for name, value in {"valid": 0, "violations": 0, "lost_windows": 1, "replica_charged": 0}.items():
        assert cluster.get_metric("validator", f"lemark_validator_{name}") == value
    assert cluster.fetch_page("validator", "/health")[0] == 200


@pytest.mark.parametrize("anchor_edit", ["delete", "replace", "overwrite"])
def test_host_that_rolls_back_the_trace_and_edits_the_anchor_is_charged(cluster, anchor_edit):
    cluster.expect_violation = True
    cluster.stop_replica("validator")
    anchor_path = cluster.directory / "signers/r1/trace-anchor"
    (segment,) = list_segments(cluster.directory / "traces/r1")
    old_anchor, old_segment = anchor_path.read_bytes(), segment.read_bytes()
    run_load(cluster)
    # Each further commit needs the co-signature of r1.
    cluster.stop_replica("r2")
    run_load(cluster)
    cluster.kill_replicas("r1")
    segment.write_bytes(old_segment)
    if anchor_edit != "overwrite":
        anchor_path.unlink()
    if anchor_edit != "delete":
        anchor_path.write_bytes(old_anchor)
    cluster.start_all()
    for report in (stop_replicas_and_fetch_status(cluster), cluster.validate_traces()):
        assert [violation["charged_replica"] for violation in report["violations"]] == ["r1"], report


def test_replica_returns_without_its_trace_its_anchor_and_its_signer_state(cluster):
    cluster.allow_lost_events = True
    run_load(cluster)
    cluster.kill_replicas("r1")
    declare_trace_loss(cluster, "r1")
    cluster.start_all()
    run_load(cluster)
    assert_partial(stop_replicas_and_fetch_status(cluster))


@pytest.mark.parametrize("options", [(), ("--allow-partial",)])
def test_bench_fails_if_a_tail_is_lost_during_its_run(cluster, options):
    cluster.allow_lost_events = True
    name = min(set(cluster.get_replica_names()) - {cluster.wait_for_leader()})
    load = ("--rate", 300, "--duration", 5, "--accounts", 4, "--timeout", TIMEOUT_SECONDS)
    bench = cluster.start_command("bench", *load, "--json", *options)
    wait_until(lambda: " offered, " in bench.stderr.readline(), "the run has started")
    os.kill(bench.pid, signal.SIGSTOP)
    cluster.kill_replicas(name)
    declare_trace_loss(cluster, name)
    cluster.start_all()
    wait_until(lambda: fetch_status(cluster)["lost_windows"], "the validator reports the window")
    os.kill(bench.pid, signal.SIGCONT)
    report = json.loads(bench.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert (report["validator_verdict"], report["validator_lost_window_count"]) == ("partial", 1)
    assert any("trace tails were lost" in failure for failure in report["failures"]) == (not options)


def test_kill_between_a_record_and_its_anchor_leaves_the_trace_valid(cluster):
    cluster.stop_replica("validator")
    cluster.kill_replicas(*cluster.get_replica_names())
    cluster.start_replica("r0")
    cluster.kill_replicas("r0")
    # The anchor's older slot describes the trace without its last record.
    with (cluster.directory / "signers/r0/trace-anchor").open("r+b") as file:
        content = file.read()
        newest_offset = max(ANCHOR_SLOT_OFFSETS, key=lambda offset: struct.unpack_from("<Q", content, offset))
        os.pwrite(file.fileno(), bytes(8), newest_offset)
    assert cluster.validate_traces()["verdict"] == "valid"
    cluster.start_all()
    run_load(cluster)
    assert stop_replicas_and_fetch_status(cluster)["verdict"] == "valid"


def test_unstreamed_events_of_a_dead_replica_count_as_lost_once_it_is_replaced(cluster):
    cluster.stop_replica("validator")
    run_load(cluster)
    name = cluster.wait_for_leader()
    cluster.kill_replicas(name)
    cluster.start_replica("validator")
    wait_until(lambda: fetch_status(cluster)["verdict"] == "incomplete", f"the events of {name} are awaited")
    cluster.run_command("cluster", "replace", "--replica", name, "--timeout", TIMEOUT_SECONDS)
    wait_until(lambda: fetch_status(cluster)["verdict"] == "partial", f"the events of {name} are lost")
    assert name in {window["replica"] for window in fetch_status(cluster)["lost_windows"]}


def test_live_verdict_is_invalid_after_an_edit_of_a_trace_that_was_not_streamed(cluster):
    cluster.expect_violation = True
    cluster.stop_replica("validator")
    run_load(cluster)
    with list_segments(cluster.directory / "traces" / "r2")[-1].open("r+b") as file:
        offset = len(file.read().rstrip(b"\0")) - 100
        os.pwrite(file.fileno(), b"edited", offset)
    cluster.start_replica("validator")
    wait_until(lambda: fetch_status(cluster)["verdict"] == "invalid", "the edit is found")
    for _ in range(2):
        validity = {name: replica["valid"] for name, replica in index_replicas(fetch_status(cluster)).items()}
        assert validity == {"r0": True, "r1": True, "r2": False}
        assert cluster.fetch_page("validator", "/health")[0] == 503
        cluster.stop_replica("validator")
        cluster.start_replica("validator")


def test_only_replicas_stream_and_only_parties_ask_for_the_status(cluster):
    keys_directory = cluster.directory / "keys"
    validator_key = get_public_key(load_signing_key(keys_directory / "validator.pem"))
    address = tomllib.loads(cluster.get_config_path("validator").read_text())["listen_address"]
    for key, method in [
        (load_signing_key(keys_directory / "bank01.pem"), "StreamTrace"),
        (Ed25519PrivateKey.generate(), "GetValidatorStatus"),
    ]:
        credentials = grpc.ssl_channel_credentials(
            create_trust_anchor(validator_key), format_signing_key(key), create_party_certificate(key)
        )
        with grpc.secure_channel(address, credentials, CHANNEL_OPTIONS) as channel:
            with pytest.raises(grpc.RpcError) as error:
                channel.unary_unary(f"/lemark.v1.Validator/{method}")(b"", TIMEOUT_SECONDS)
        assert error.value.code() == grpc.StatusCode.PERMISSION_DENIED


def test_only_the_anchors_confirm_the_ends_of_the_traces(traces, finished_directory):
    shutil.rmtree(traces.with_name("signers"))
    assert_partial(run_lemark_json("trace", "validate", traces, "--allow-partial"))
    arguments = ("trace", "validate", traces, "--signers", finished_directory / "signers")
    assert run_lemark_json(*arguments)["verdict"] == "valid"
    # Without its closing seal, the segment looks like that of a killed process.
    segment = list_segments(traces / "r1")[-1]
    segment.write_bytes(segment.read_bytes()[:-SEAL_BYTES].ljust(SEGMENT_BYTES, b"\0"))
    assert_partial(run_lemark_json("trace", "validate", traces, "--allow-partial"))
    (violation,) = run_lemark_json(*arguments, check=False)["violations"]
    assert violation["replica"] == "r1" and "do not reach it" in violation["condition"]


@pytest.mark.parametrize("program", ["lemark", "lemarkd"])
def test_shipped_programs_hold_no_mutant(program):
    assert b"LEMARK_MUTANT" not in (BIN_DIRECTORY / program).read_bytes()


def test_traces_validate_and_dump(traces):
    report = run_lemark_json("trace", "validate", traces)
    assert report["valid"] and report["authenticated"] and report["events_per_second"] > 0
    assert (report["lost_event_count"], report["unsealed_event_count"]) == (0, 0)
    assert len(run_lemark("trace", "dump", traces).stdout.splitlines()) == report["event_count"]
    lines = run_lemark("trace", "dump", traces / "r0", "--step", "restart", "--json").stdout.splitlines()
    assert [json.loads(line)["stamp"]["sequence"] for line in lines] == [1, 1]
    assert "the steps are restart, " in run_lemark("trace", "dump", traces, "--step", "x", check=False).stderr


def flip_byte(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def swap_directories(first, second):
    temporary = first.rename(first.with_name("temporary"))
    second.rename(first)
    temporary.rename(second)


DAMAGES = {
    "flipped bit": lambda segments: flip_byte(segments[0]),
    "truncated": lambda segments: os.truncate(segments[1], segments[1].stat().st_size // 2),
    "garbage": lambda segments: segments[1].write_bytes(b"garbage" * 100),
    "emptied": lambda segments: segments[1].write_bytes(b""),
    "first dropped": lambda segments: segments[0].unlink(),
    "last dropped": lambda segments: segments[1].unlink(),
    "all dropped": lambda segments: shutil.rmtree(segments[0].parent),
    "replayed": lambda segments: shutil.copy(segments[0], segments[0].with_name(f"{10**12:020}.trace")),
    "another replica's": lambda segments: swap_directories(segments[0].parent, segments[0].parents[1] / "r1"),
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_trace_is_never_valid(traces, damage):
    shutil.rmtree(traces / "validator")
    # The seals and the other traces must suffice.
    shutil.rmtree(traces.with_name("signers"))
    DAMAGES[damage](list_segments(traces / "r0"))
    result = run_lemark("trace", "validate", traces, "--json", check=False)
    report = json.loads(result.stdout)
    assert result.returncode == 1 and not report["valid"]
    assert [index_replicas(report)[name]["verdict"] for name in ("r0", "r2")] == ["invalid", "partial"]


def test_traces_of_another_ledger_are_rejected(traces, cluster):
    report = run_lemark_json("trace", "validate", traces, "--genesis", cluster.genesis_path, check=False)
    assert "not the replica's key" in report["violations"][0]["condition"]


def test_traces_are_not_valid_unless_genesis_pins_their_keys(traces, tmp_path):
    (tmp_path / "genesis.toml").unlink()
    report = run_lemark_json("trace", "validate", traces, "--allow-partial")
    assert_partial(report)
    assert not report["authenticated"] and report["current_period"]["verdict"] == "partial"
    (tmp_path / "history.txt").touch()
    result = run_lemark("trace", "validate", traces, "--history", tmp_path / "history.txt", check=False)
    assert result.returncode == 1 and "genesis.toml" in result.stderr


def test_no_key_signs_a_checkpoint_if_genesis_names_no_validator(traces, tmp_path):
    list_segments(traces / "r0")[0].unlink()
    genesis_path = tmp_path / "genesis.toml"
    genesis_path.write_text(re.sub(r"\[\[validators?\]\][^\[]*", "", genesis_path.read_text()))
    report = run_lemark_json("trace", "validate", traces, check=False)
    assert "no valid signature by a validator" in report.get("error", ""), report


def test_lost_machine_is_accepted_only_if_named(traces):
    shutil.rmtree(traces / "r1")
    arguments = ("trace", "validate", traces)
    assert run_lemark(*arguments, "--allow-partial", check=False).returncode == 1
    assert run_lemark(*arguments, "--lost", "r1", check=False).returncode == 3
    report = run_lemark_json(*arguments, "--lost", "r1", "--allow-partial")
    assert_partial(report)
    assert {window["replica"] for window in report["lost_windows"]} == {"r1"}


class ClassCollector(HTMLParser):
    def __init__(self):
        super().__init__()
        self.classes = []

    def handle_starttag(self, tag, attributes):
        self.classes.append(dict(attributes).get("class"))


def test_violation_is_explained_and_drawn(traces, tmp_path):
    shutil.rmtree(traces / "r0")
    result = run_lemark("trace", "validate", traces, "--diagram", tmp_path / "violation.html", check=False)
    assert "charged to r0" in result.stdout and "preceding steps" in result.stdout
    collector = ClassCollector()
    collector.feed((tmp_path / "violation.html").read_text())
    assert (collector.classes.count("timeline"), collector.classes.count("illegal")) == (2, 1)
    page = (tmp_path / "violation.html").read_text()
    illegal_x = page.split('<g class="illegal">')[1].split('cx="')[1].split('"')[0]
    assert f'x="{illegal_x}" y="30">r0<' in page
    assert page.index("r0 sent a message") < page.index("illegal step") and illegal_x == "40"


def test_streaming_resumes_after_a_rotation_of_the_validator_key(cluster, tmp_path):
    run_load(cluster)
    old_event_count = fetch_status(cluster)["event_count"]
    key_path, public_path = generate_party_key(tmp_path, "validator", "validator")
    apply_change(cluster, "--rotate-key", public_path)
    for name in cluster.get_replica_names():
        wait_until(lambda: "has replaced its key" in cluster.read_log(name), f"{name} closes its stream")
    cluster.stop_replica("validator")
    assert cluster.run_command("cluster", "start", "--replica", "validator", check=False).returncode != 0
    shutil.copy(key_path, cluster.directory / "keys" / "validator.pem")
    cluster.start_replica("validator")
    cluster.stop_replica("r0")
    cluster.start_replica("r0")
    run_load(cluster)
    report = stop_replicas_and_fetch_status(cluster)
    assert report["valid"] and report["event_count"] > old_event_count, report
