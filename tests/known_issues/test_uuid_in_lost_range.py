"""A ledger before format version 4 has an old UUID only in its segment."""

import pytest

from support.key_import import (
    pay_with_expired_record,
    recover_without_first_segment,
    resend_after_window,
    start_archived_release_cluster,
)


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no frame, index or snapshot has the UUID")
def test_expired_uuid_in_a_lost_segment_never_pays_again(tmp_path, archives):
    with start_archived_release_cluster(tmp_path / "cluster", archives) as cluster:
        payment = pay_with_expired_record(cluster)
        recover_without_first_segment(cluster, archives, "*")
        _, paid_minor = resend_after_window(cluster, payment)
    assert paid_minor == 0
