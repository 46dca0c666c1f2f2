"""A consumer has read the feed of a disaster recovery that a later one discards."""

import pytest

from lemark import InvalidArgumentError, RevokedCursorError, Transfer
from support.recovery import back_up_ledger, recover_ledger

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the history lacks the cursor's recovery")
def test_refusal_has_a_resume_cursor(cluster, tmp_path):
    backup_directory = back_up_ledger(cluster, tmp_path / "backup")
    cluster.stop_all()
    recover_ledger(cluster, [backup_directory], ["r3"], "--allow-site-majority")
    answer = cluster.connect_client("bank01").submit_transfer(Transfer("a", "bank01", "bank02", 1, "EUR"))
    cluster.stop_all()
    recover_ledger(cluster, [backup_directory], ["r4"], "--allow-site-majority")
    with pytest.raises(InvalidArgumentError) as refusal:
        cluster.connect_client("bank02").read_transfers(answer.receipt.cursor)
    assert isinstance(refusal.value, RevokedCursorError)
