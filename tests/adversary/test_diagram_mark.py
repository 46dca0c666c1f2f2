"""The diagram of a violation marks the step of the charged sender."""

from attack_support import count_events, get_status, start_adversary, transfer_leadership

from support.governance import run_transfer
from support.programs import run_lemark, wait_until


def list_marks_after_fork(cluster, diagram_path):
    def has_forked():
        transfer_leadership(cluster, "r1")
        run_transfer(cluster, "bank01", "bank02", "--timeout=2")
        return count_events(cluster, ["r0", "r2"], "fork_detected") > 0

    cluster.stop_replica("r1")
    cluster.expect_violation = True
    with start_adversary(cluster, "replica", "--replica", "r1", "--attack", "split_in_half"):
        wait_until(lambda: get_status(cluster, "r1").is_healthy, "the adversary has joined")
        wait_until(has_forked, "both logs have certificates")
    cluster.stop_all()
    run_lemark("trace", "validate", cluster.directory / "traces", "--diagram", diagram_path, check=False)
    return [text.split("</g>")[0] for text in diagram_path.read_text().split('<g class="illegal">')[1:]]


def test_diagram_marks_the_step_that_sent_the_unexplained_message(start_cluster, tmp_path):
    # Timing decides whether the validator still retains the cited step, without which it is not drawn.
    for _ in range(3):
        cluster = start_cluster(settings={"election_timeout_ms": 2000})
        marks = list_marks_after_fork(cluster, tmp_path / "violation.html")
        if any("append_frame" in mark for mark in marks):
            return
    raise AssertionError(f"no mark of 3 runs is an append_frame step; the last run has {marks}")
