"""A file is checked under the current configuration, also if it has settled under an earlier one."""

import pytest

from support.messages import MessageSender, admit_member
from support.payments import CSV_HEADER, get_current_time


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the BIC resolves to another member or none")
@pytest.mark.parametrize("bic", ["ABCDDEFF500", "ABCDDEFF123"])
def test_settled_row_is_a_replay_after_a_branch_has_become_a_member(cluster, tmp_path, bic):
    sender = MessageSender(cluster, tmp_path)
    admit_member(cluster, tmp_path, "primary", "ABCDDEFF")
    path = sender.write_file(f"{CSV_HEADER}row,{get_current_time().isoformat()},bank01,{bic},1,EUR\n")
    if sender.submit_path(path)[0].returncode != 0:
        pytest.fail("the first run did not settle")
    admit_member(cluster, tmp_path, "branch", "ABCDDEFF500")
    assert sender.submit_path(path)[0].returncode == 0
