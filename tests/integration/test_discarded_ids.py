"""The transaction ID of every entry that a disaster recovery has discarded is invalid."""

import itertools
import re
import shutil

from lemark import Status, Verifier
from lemark.v1 import ledger_pb2
from support.governance import sign_proposal
from support.history import submit_history
from support.raw_client import RawClient
from support.recovery import back_up_replica, finish_recovery, prepare_recovery, recover_ledger

TERM_OFFSET_COUNT = 1 << 26


def test_replicas_answer_invalid_for_the_first_discarded_id(cluster, tmp_path):
    client = cluster.connect_client("bank01")
    kept = submit_history(client, "kept", batch_count=1)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept[-1][1].index)
    submit_history(client, "lost", batch_count=1)
    cluster.stop_all()
    output = recover_ledger(cluster, [backup], ["r3", "r4", "r5"]).stdout
    term, index = map(int, re.search(r"after checkpoint (\d+)\.(\d+)", output).groups())
    client = RawClient(cluster, "r3", "bank01", history_path=cluster.directory / "history.txt")
    call = client.start_call("GetStatus", transaction_id=ledger_pb2.TransactionId(term=term, index=index))
    assert call.result().status == ledger_pb2.GetStatusResponse.INVALID


def prepare_until(cluster, backup, names, is_last_offset):
    """Repeats a recovery with new keys until `is_last_offset` accepts its term's offset, and starts it."""
    history_path = cluster.directory / "history.txt"
    (cluster.directory / "traces").rename(cluster.directory / f"traces-before-{names[0]}")
    (cluster.directory / "traces").mkdir()
    known_path = cluster.directory / f"history-before-{names[0]}.txt"
    known_path.write_text(history_path.read_text() if history_path.exists() else "lemark/history/v1\n")
    while True:
        history_path.unlink(missing_ok=True)
        prepare_recovery(cluster, [backup], names, "--history", known_path).check_returncode()
        proposal_path = cluster.directory / f"recovery-{names[0]}.toml"
        sign_proposal(cluster, proposal_path)
        finish_recovery(cluster, names[0]).check_returncode()
        digest = Verifier.load_files(cluster.genesis_path, history_path).configuration.compute_digest()
        if is_last_offset(int.from_bytes(digest[:8], "big") % TERM_OFFSET_COUNT / TERM_OFFSET_COUNT):
            break
        proposal_path.unlink()
        shutil.rmtree(cluster.directory / "data" / names[0])
        for name in names:
            shutil.rmtree(cluster.directory / "signers" / name)
            (cluster.directory / f"{name}-public.toml").unlink()
    old_names = set(cluster.get_replica_names())
    cluster.start_all()
    cluster.stopped_names.update(old_names - set(names))


def test_ids_of_a_discarded_recovery_are_invalid(cluster, tmp_path):
    kept = submit_history(cluster.connect_client("bank01"), "kept", batch_count=1)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept[-1][1].index)
    cluster.stop_all()
    prepare_until(cluster, backup, ["r3", "r4", "r5"], lambda offset: 0.5 < offset < 0.85)
    lost = submit_history(cluster.connect_client("bank01"), "lost", batch_count=1)
    lost_id = lost[-1][1].leaf.transaction_id
    cluster.stop_all()
    # Any of 12 draws that gives a lower term is the one that starts.
    draw_numbers = itertools.count(1)
    names = ["r6", "r7", "r8"]
    prepare_until(cluster, backup, names, lambda offset: offset < 0.5 or next(draw_numbers) == 12)
    assert cluster.connect_client("bank01").get_transaction_status(lost_id).status == Status.INVALID
