"""The state directory and the journals that the release of format version 2 has written stay in effect."""

from contextlib import ExitStack
from datetime import timedelta

from support.cluster import Cluster
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time
from support.previous_release import PreviousReleaseCluster, build_previous_release
from support.programs import reserve_ports


def test_resends_find_the_payments_that_the_release_has_recorded(tmp_path):
    build_previous_release(2)
    old_cluster, new_cluster = PreviousReleaseCluster(tmp_path / "cluster", 2), Cluster(tmp_path / "cluster")
    with reserve_ports(11) as ports, ExitStack() as stack:
        stack.callback(new_cluster.tear_down)
        old_cluster.start_all("--replicas", 3, "--members", 4, "--base-port", ports[0])
        old, new = MessageSender(old_cluster, tmp_path), MessageSender(new_cluster, tmp_path)

        def format_salaries(numbers):
            transactions = [
                old.format_transaction(generate_uetr(), text=f"Employee {number}") for number in numbers
            ]
            return format_message("PAYROLL", transactions)

        def format_payment(message_id, uetr, transaction_id, **options):
            transaction = old.format_transaction(uetr, transaction_id, amount="2")
            return format_message(message_id, [transaction], **options)

        path = old.write_file(format_salaries(range(10)))
        originals = old.submit_path(path)[1]
        alias, unsent_uetr = generate_uetr(), generate_uetr()
        assert list_codes(old.send_text(format_payment("M", generate_uetr(), "T"))) == ["ACSC"]
        assert list_codes(old.send_text(format_payment("M", alias, "T"))) == ["ACSC replay"]
        doubtful = format_payment("N", generate_uetr(), "", header=POSSIBLE_DUPLICATE).replace(
            "<EndToEndId>", "<InstrId>I</InstrId><EndToEndId>"
        )
        assert list_codes(old.send_text(doubtful)) == ["AM05"]
        created_at = get_current_time() - timedelta(days=30)
        for message_id, uetr, transaction_id in (("O", unsent_uetr, "U"), ("R", generate_uetr(), "V")):
            expired = format_payment(message_id, uetr, transaction_id, created_at=created_at)
            assert list_codes(old.send_text(expired)) == ["DT01"]

        for message_id in ("P", "Q"):
            assert list_codes(old.send_text(format_payment(message_id, generate_uetr(), ""))) == ["ACSC"]

        old_cluster.stop_all()
        new_cluster.start_all()
        added, *resends = new.send_text(format_salaries([10, *range(10)]))
        assert list_codes([added]) == ["ACSC"]
        assert resends == [status._replace(is_replay=True) for status in originals]
        assert new_cluster.run_json("submit", path, "--member", "bank01")["resumed_count"] == 10
        assert list_codes(new.send_text(format_payment("regrouped", alias, "T"))) == ["ACSC replay"]
        assert list_codes(new.send_text(format_payment("M", generate_uetr(), "T"))) == ["ACSC replay"]
        assert list_codes(new.send_text(doubtful)) == ["AM05"]
        # P and Q equal O except for the TxId, and their receipts must not answer the resend of O.
        resends = (("O", "U", ""), ("O", "U", POSSIBLE_DUPLICATE), ("R", "V", ""))
        for message_id, transaction_id, header in resends:
            resend = format_payment(message_id, generate_uetr(), transaction_id, header=header)
            assert list_codes(new.send_text(resend)) == ["AM05"]
        assert list_codes(new.send_text(format_payment("O", unsent_uetr, "U"))) == ["ACSC"]
        assert list_codes(new.send_text(format_payment("O", generate_uetr(), "U"))) == ["ACSC replay"]
        assert list_codes(new.send_text(format_payment("P", generate_uetr(), "gained"))) == ["ACSC replay"]
        resend = format_message("Q", [new.format_transaction(generate_uetr(), "", "gained", amount="2")])
        assert list_codes(new.send_text(resend)) == ["AM05"]
        assert new.get_paid_minor() == 1900
