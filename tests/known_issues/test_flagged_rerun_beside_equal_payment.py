"""The flagged rerun of an unpaid message cannot tell another, equal payment from its own resend."""

from datetime import timedelta

import pytest

from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reissue of the first has the same bytes")
def test_flagged_rerun_pays_beside_a_second_payment_with_equal_identifiers(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    first, second = ([sender.format_transaction(generate_uetr())] for _ in range(2))
    sender.send_text(format_message("M", first, created_at=get_current_time() - timedelta(days=30)))
    sender.send_text(format_message("N", second))
    sender.send_text(format_message("M", first, POSSIBLE_DUPLICATE))
    assert sender.get_paid_minor() == 200
