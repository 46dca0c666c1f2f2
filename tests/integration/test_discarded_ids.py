"""The transaction ID of every entry that a disaster recovery has discarded is invalid."""

import re

from lemark import Status
from lemark.v1 import ledger_pb2
from support.history import submit_history
from support.raw_client import RawClient
from support.recovery import back_up_replica, recover_ledger
from support.traces import record_read_events

# pruning_period_steps of ReplicaChecker
PRUNING_PERIOD_STEPS = 1 << 14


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


def test_resume_ids_of_two_recoveries_are_invalid_after_the_step_checker_has_pruned_them(cluster, tmp_path):
    resume_ids = []
    for source, names in [("r0", ["r3", "r4", "r5"]), ("r3", ["r6", "r7", "r8"])]:
        kept = submit_history(cluster.connect_client("bank01"), source, batch_count=1)
        backup = back_up_replica(cluster, source, tmp_path / source, kept[-1][1].index)
        cluster.stop_all()
        output = recover_ledger(cluster, [backup], names).stdout
        term, index = map(int, re.search(r"after checkpoint (\d+)\.(\d+)", output).groups())
        resume_ids.append(ledger_pb2.TransactionId(term=term, index=index))
    submit_history(cluster.connect_client("bank01"), "last", batch_count=1)
    record_read_events(cluster, "r6", 2 * PRUNING_PERIOD_STEPS)
    client = RawClient(cluster, "r6", "bank01", history_path=cluster.directory / "history.txt")
    for resume_id in resume_ids:
        call = client.start_call("GetStatus", transaction_id=resume_id)
        assert call.exception() is None and call.result().status == ledger_pb2.GetStatusResponse.INVALID


def test_ids_stay_invalid_through_repeated_recoveries_from_one_backup(cluster, tmp_path):
    kept = submit_history(cluster.connect_client("bank01"), "kept", batch_count=1)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept[-1][1].index)
    lost_ids = []
    for count in range(1, 5):
        lost = submit_history(cluster.connect_client("bank01"), f"lost{count}", batch_count=1)
        lost_ids.append(lost[-1][1].leaf.transaction_id)
        cluster.stop_all()
        recover_ledger(cluster, [backup], [f"r{3 * count + offset}" for offset in range(3)])
        client = cluster.connect_client("bank01")
        assert {client.get_transaction_status(lost_id).status for lost_id in lost_ids} == {Status.INVALID}


def test_ids_of_two_discarded_recoveries_are_invalid(cluster, tmp_path):
    def back_up_ledger(name):
        receipt = submit_history(cluster.connect_client("bank01"), name, batch_count=1)[-1][1]
        backup = back_up_replica(cluster, name, tmp_path / name, receipt.index)
        cluster.stop_all()
        return backup, receipt.leaf.transaction_id

    first_backup, _ = back_up_ledger("r0")
    recover_ledger(cluster, [first_backup], ["r3", "r4", "r5"])
    recover_ledger(cluster, [back_up_ledger("r3")[0]], ["r6", "r7", "r8"])
    _, lost_id = back_up_ledger("r6")
    recover_ledger(cluster, [first_backup], ["r9", "r10", "r11"])
    assert cluster.connect_client("bank01").get_transaction_status(lost_id).status == Status.INVALID
