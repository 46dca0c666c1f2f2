"""`submit` and the gateway read payments on several threads, and give each the keys of a single thread."""

from concurrent.futures import ThreadPoolExecutor

from support.gateway import Gateway
from support.messages import MessageSender, format_message, generate_uetr, list_codes, post_message


def test_large_file_and_concurrent_requests_recognize_each_others_payments(cluster, tmp_path):
    """The file has more than twice the bytes that `submit` processes at a time."""
    sender, gateway = MessageSender(cluster, tmp_path), Gateway(cluster, "bank01", tmp_path / "token")
    transaction_count = 6000

    def format_payment(index):
        transaction = sender.format_transaction(generate_uetr(), f"T{index}", text=f"Invoice {index}")
        return format_message(f"M{index}", [transaction])

    def post_payment(index):
        return list_codes(post_message(gateway, format_payment(index)))

    first_indexes = range(0, transaction_count, 97)
    with ThreadPoolExecutor(16) as executor:
        assert list(executor.map(post_payment, first_indexes)) == [["ACSC"]] * len(first_indexes)
        text = "<Bulk>" + "".join(map(format_payment, range(transaction_count))) + "</Bulk>"
        assert list_codes(sender.send_text(text)) == [
            "ACSC replay" if index in first_indexes else "ACSC" for index in range(transaction_count)
        ]
        later_indexes = range(transaction_count - 1, 0, -101)
        assert list(executor.map(post_payment, later_indexes)) == [["ACSC replay"]] * len(later_indexes)
    assert sender.get_paid_minor("bank02") == 100 * transaction_count
