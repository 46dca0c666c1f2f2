"""Short sequences of the messages of one payment, with an oracle that knows the payment's identity.

The invariants:
1. A payment settles at most once, to its creditor. Another amount makes another payment.
2. ACSC names that settlement, and a transaction that has got AM05 or a rejection never pays.
3. A payment that no message changes, and that the ledger does not reject, settles if any attempt can.

All messages have the payment's TxId, and the unflagged ones have one MsgId, so something identifies each.
"""

import itertools
import uuid
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import NamedTuple

from support.governance import apply_change
from support.messages import DUPLICATE, POSSIBLE_DUPLICATE, format_message, post_message, read_entries
from support.payments import get_current_time

HEADERS = {"": "", "flagged": POSSIBLE_DUPLICATE, "copy": DUPLICATE}
# The phases run in order, and every transfer of the rejecting one exceeds the debit cap.
PHASE_COUNT, REJECTING_PHASE = 3, 1
# The payments of a group have one of these each, and share their amounts, MsgIds and EndToEndId.
CREDITORS = ["bank02", "bank03", "bank04"]


class Message(NamedTuple):
    message_id: str
    uetr_index: int
    flag: str = ""
    is_expired: bool = False
    change: str = ""  # "text" or "amount".


class File(NamedTuple):
    messages: tuple
    host_index: int = 0
    phase: int = 0


def generate_message(random, uetr_index, changes):
    flag = random.choice(["", "", "", "", "flagged", "flagged", "flagged", "flagged", "copy"])
    message_id = random.choice("MNNO") if flag else "M"
    return Message(message_id, uetr_index, flag, random.random() < 0.4, random.choice(changes))


def generate_sequence(random):
    changes = random.choice([[""], [""], ["", "", "text"], ["", "", "amount"]])
    phases = random.choice([[0], [0], [0], range(PHASE_COUNT)])
    host_count = random.choice([1, 2])
    files = []
    for phase in sorted(random.choices(phases, k=random.randint(2, 4))):
        # A file that repeats a UETR is refused.
        uetr_indexes = random.sample(range(3), random.choice([1, 1, 2, 2, 3]))
        messages = tuple(generate_message(random, index, changes) for index in uetr_indexes)
        files.append(File(messages, random.randrange(host_count), phase))
    return files


class SequenceRunner:
    """Sends each sequence as another payment through the gateways of `hosts`."""

    def __init__(self, cluster, hosts, sequences):
        self.cluster, self.hosts, self.sequences = cluster, hosts, sequences
        self.answers = defaultdict(list)  # The messages with their statuses, by sequence.

    def format_message(self, number, message):
        uetr = uuid.UUID(int=(number << 8) + message.uetr_index, version=4)
        group, creditor_index = divmod(number, len(CREDITORS))
        transaction = self.hosts[0].sender.format_transaction(
            str(uetr),
            f"T{number}",
            end_to_end_id=f"E{group}",
            amount=f"{(2 * group + 1 + (message.change == 'amount')) / 100:.2f}",
            text=f"Payment {number}" + " repaired" * (message.change == "text"),
            creditor_member=CREDITORS[creditor_index],
        )
        created_at = get_current_time() - timedelta(days=30 * message.is_expired)
        return format_message(
            f"{message.message_id}{group}", [transaction], HEADERS[message.flag], created_at=created_at
        )

    def send_files(self, number, phase):
        for file in self.sequences[number]:
            if file.phase == phase:
                text = "".join(self.format_message(number, message) for message in file.messages)
                statuses = post_message(self.hosts[file.host_index].gateway, text)
                assert statuses or any(message.flag == "copy" for message in file.messages), file
                self.answers[number] += zip(file.messages, statuses or [])

    def send_group(self, first_number, phase):
        for number in range(len(self.sequences))[first_number:][: len(CREDITORS)]:
            self.send_files(number, phase)

    def send_sequences(self):
        first_numbers = range(0, len(self.sequences), len(CREDITORS))
        for phase in range(PHASE_COUNT):
            debit_cap = 0 if phase == REJECTING_PHASE else 10**9 + phase
            apply_change(self.cluster, "--debit-cap", f"bank01:EUR={debit_cap}")
            with ThreadPoolExecutor(8) as executor:
                list(executor.map(self.send_group, first_numbers, itertools.repeat(phase)))

    def read_settlements(self):
        """Returns the transaction IDs by sequence and by whether the amount is the changed one."""
        settlements = defaultdict(list)
        for receipt in read_entries(self.cluster.connect_client("bank01")):
            if receipt.is_settled and receipt.transfer.amount_minor > 0:
                group, is_changed = divmod(receipt.transfer.amount_minor - 1, 2)
                number = group * len(CREDITORS) + CREDITORS.index(receipt.transfer.creditor_account)
                settlements[number, is_changed].append(str(receipt.leaf.transaction_id))
        return settlements

    def find_violation(self, number, settlements):
        if any(len(settlements[number, is_changed]) > 1 for is_changed in (0, 1)):
            return "it has settled twice"
        refused_transactions = set()
        for message, status in self.answers[number]:
            transaction = (message.uetr_index, message.change)
            if status.code == "ACSC":
                if [status.transaction_id] != settlements[number, message.change == "amount"]:
                    return f"{message} has got the status of another entry"
                if transaction in refused_transactions and not status.is_replay:
                    return f"{message} has paid after its refusal"
            elif status.code in ("AM04", "AM05"):
                refused_transactions.add(transaction)
        files = self.sequences[number]
        messages = [message for file in files for message in file.messages]
        is_due = any(message.flag != "copy" and not message.is_expired for message in messages)
        may_fail = any(message.change for message in messages) or any(
            file.phase == REJECTING_PHASE for file in files
        )
        return "it has not settled" if is_due and not may_fail and not settlements[number, 0] else None

    def list_violations(self):
        settlements = self.read_settlements()
        return [
            (violation, files, [status.code for _, status in self.answers[number]])
            for number, files in enumerate(self.sequences)
            if (violation := self.find_violation(number, settlements))
        ]
