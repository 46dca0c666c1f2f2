"""What the previous release has archived still stops a repeated payment, during and after the upgrade."""

import struct
import time
from uuid import uuid4

from lemark import Transfer
from lemark.encoding import encode_string
from lemark.transfer import Operation, encode_transfer, sign_batch
from support.history import SMALL_HISTORY, format_directories_option, submit_history, wait_until_evicted
from support.ledger_stages import create_stage_factory, finish_upgrade
from support.payments import get_current_time
from support.raw_client import RawClient

WINDOW_SECONDS = 8
VALUES_KEY = 77


def test_archived_marker_and_uuid_are_found(start_cluster, archives, tmp_path):
    record = encode_string("a") * 2 + struct.pack("<9q6?", VALUES_KEY, 0, 1, 3, 5, 1, 1, 1, 1, *[True] * 6)
    marker = Transfer(f"lemark-message/{5:016x}/0", "bank01", "", 0, "EUR", payload=b"\1" + record)
    marker.operation = Operation.OPEN_ACCOUNT
    used_reference = str(uuid4())
    items = (encode_string(reference) + bytes(9) for reference in (str(uuid4()), used_reference))
    checked_transfers = struct.pack("<I", 2) + b"".join(items)

    def list_used_offsets():
        call = RawClient(cluster, "r1", "bank01").start_call("CheckReferences", transfers=checked_transfers)
        return [used.offset for used in call.result().used_references]

    with create_stage_factory("upgraded", start_cluster, tmp_path / "cluster") as start_mixed_cluster:
        options = (format_directories_option(archives), "--duplicate-window", WINDOW_SECONDS)
        cluster = start_mixed_cluster(*options, settings=SMALL_HISTORY)
        client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
        records = [encode_transfer("bank01", marker, get_current_time())]
        batch = sign_batch(client.configuration.origin, "bank01", client.key, records)
        responses = client.submit_batches(batch, client.sign_transfer(used_reference))
        marker_index = responses[0].receipts[0].receipts.first_index
        time.sleep(WINDOW_SECONDS + 1)
        submit_history(cluster.connect_client("bank01"), "old", batch_count=30)
        wait_until_evicted(cluster)
        assert list_used_offsets() == [1]

        finish_upgrade(cluster, "upgraded")
        identity = struct.pack("<QQ??BQ?20x", 9, 1, True, False, 2, VALUES_KEY, False)
        for batch_count in (0, 30):
            submit_history(cluster.connect_client("bank01"), "new", batch_count)
            assert list_used_offsets() == [1]
            for name in cluster.get_replica_names():
                reader = RawClient(cluster, name, "bank01")
                call = reader.start_call("FindPayments", member="bank01", payments=[{"identity": identity}])
                candidates = call.result().candidates
                assert [(item.index, item.is_marker) for item in candidates] == [(marker_index, True)]
