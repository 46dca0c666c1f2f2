"""Payments with hidden identities are resent from two hosts. The ledger's entries are the oracle.

The workload has only resends that something identifies: an unflagged one keeps its MsgId, and a payment
has one variant beside its original, since two different changes can leave nothing in common.
"""

import csv
import io
import json
import random
import re
import shutil
import time
import uuid
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from datetime import timedelta
from functools import partial
from itertools import zip_longest

from lemark import InvalidArgumentError, Transfer

from support.clock_steps import restart_with_fake_clock, send_future_transfer
from support.gateway import Gateway
from support.governance import apply_change, reset_ledger_time, run_transfer
from support.messages import (
    DUPLICATE,
    POSSIBLE_DUPLICATE,
    MessageSender,
    format_message,
    post_message,
    read_entries,
)
from support.payments import CSV_HEADER, get_current_time
from support.programs import wait_until
from support.recovery import back_up_replica, recover_ledger

MAX_MESSAGE_SIZE = 12


@dataclass(frozen=True)
class Transaction:
    """`number` is the hidden identity. Only the remittance text holds it in every transaction."""

    number: int
    uetr: str
    amount: str
    transaction_id: str
    instruction_id: str
    end_to_end_id: str
    text_suffix: str = ""


class Host:
    def __init__(self, cluster, directory):
        self.sender = MessageSender(cluster, directory)
        self.start_gateway()

    def start_gateway(self):
        self.gateway = Gateway(self.sender.cluster, "bank01", self.sender.directory / "token")

    def restart_gateway(self, loses_state):
        self.gateway.process.kill()
        self.gateway.process.wait()
        if loses_state:
            shutil.rmtree(self.sender.cluster.directory / "client-state")
        self.start_gateway()

    def post_transfers(self, body, content_type):
        """Repeats the request once after the 503 with which the gateway adopts a disaster recovery."""
        code, report = self.gateway.send_request("POST", "/v1/transfers", body, content_type)
        if code == 503:
            code, report = self.gateway.send_request("POST", "/v1/transfers", body, content_type)
        assert code in (200, 400), report
        return report

    def send_text(self, text, uses_gateway, kill_delay=None):
        """Returns the statuses, or None if the outcome is unknown."""
        if uses_gateway:
            return post_message(self.gateway, text)
        if kill_delay is not None:
            self.sender.kill_submission(text, kill_delay)
            return None
        result, statuses = self.sender.submit_path(self.sender.write_file(text))
        assert statuses or "has no entry yet" in result.stderr, result.stderr
        return statuses


class Scenario:
    def __init__(self, cluster, hosts, seed):
        self.cluster, self.hosts, self.random = cluster, hosts, random.Random(seed)
        self.variants = {}  # The changed fields, by number.
        self.answers = []  # The transactions with their statuses, in the order of completion.
        self.history = defaultdict(list)  # The sends of each payment, for the message of a failure.
        self.plain_uetrs = set()  # Those that a transfer without an identity has used up.

    def generate_uetr(self):
        return str(uuid.UUID(int=self.random.getrandbits(128), version=4))

    def generate_payment(self):
        number, choose = len(self.variants), self.random.choice
        payment = Transaction(
            number,
            self.generate_uetr(),
            choose(["1", "2"]),
            choose([f"T{number}", f"T{number}", "NOTPROVIDED", ""]),
            choose([f"I{number}", ""]),
            choose([f"E{number}", "SALARY", "NOTPROVIDED"]),
        )
        has_transaction_id = payment.transaction_id.startswith("T")
        variants = [{"transaction_id": "" if has_transaction_id else f"T{number}"}]
        variants.append({"instruction_id": f"J{number}"})
        if payment.instruction_id:
            variants.append({"transaction_id": f"U{number}"})
        if payment.instruction_id or has_transaction_id:
            variants.append({"text_suffix": " repaired"})
        self.variants[number] = choose(variants)
        return payment

    def renew_uetrs(self, payments):
        return [replace(payment, uetr=self.generate_uetr()) for payment in payments]

    def generate_resends(self, payments):
        resends = []
        for payment in self.random.sample(payments, self.random.randint(1, len(payments))):
            changes = self.variants[payment.number] if self.random.random() < 0.3 else {}
            if changes or self.random.random() < 0.7:
                payment = replace(payment, uetr=self.generate_uetr(), **changes)
            resends.append(payment)
        return resends

    def format_transaction(self, item):
        identifiers = (item.uetr, item.transaction_id, item.instruction_id, item.end_to_end_id)
        text = f"Payment {item.number}{item.text_suffix}"
        return self.hosts[0].sender.format_transaction(*identifiers, item.amount, text)

    def format_text(self, message_id, elements, header, created_at):
        return format_message(message_id, elements, header, created_at=created_at)

    def create_send(self, message_id, transactions, header="", is_expired=False, may_kill=False):
        """Returns a function that sends the message through a random host and interface."""
        host, uses_gateway = self.random.choice(self.hosts), self.random.random() < 0.6
        kill_delay = self.random.uniform(0, 0.1) if may_kill and self.random.random() < 0.5 else None
        elements = [self.format_transaction(item) for item in transactions]
        created_at = get_current_time() - timedelta(days=30 * is_expired)
        text = self.format_text(message_id, elements, header, created_at)

        def send_message():
            statuses = host.send_text(text, uses_gateway, kill_delay)
            assert statuses or may_kill
            for item, status in zip_longest(transactions, statuses or []):
                self.history[item.number].append(f"{message_id} {header} {created_at} {item} {status}")
            self.answers += zip(transactions, statuses or [])

        return send_message

    def run_concurrently(self, sends):
        with ThreadPoolExecutor(len(sends)) as executor:
            futures = [executor.submit(send) for send in sends]
            killed_host = self.random.choice([*self.hosts, None, None, None, None])
            if killed_host:
                time.sleep(self.random.uniform(0, 0.02))
                killed_host.gateway.process.kill()
            for future in futures:
                future.result()
        for host in self.hosts:
            loses_state = self.random.random() < 0.15
            if loses_state or host is killed_host:
                host.restart_gateway(loses_state)

    def resend_at_random(self, message_id, payments):
        sends = []
        for _ in range(self.random.randint(1, 4)):
            header = self.random.choice(["", "", POSSIBLE_DUPLICATE, POSSIBLE_DUPLICATE, DUPLICATE])
            resend_id = self.random.choice([message_id, self.generate_uetr()[:18]]) if header else message_id
            is_expired = self.random.random() < 0.15
            resends = self.generate_resends(payments)
            sends.append(self.create_send(resend_id, resends, header, is_expired, may_kill=True))
        self.run_concurrently(sends)
        self.random.choice(sends)()

    def run_message(self, message_id):
        choose = self.random.choice
        payments = [self.generate_payment() for _ in range(choose([1, 1, 3, MAX_MESSAGE_SIZE]))]
        if self.random.random() < 0.15:
            rejected = self.renew_uetrs(payments)
            apply_change(self.cluster, "--debit-cap", "bank01:EUR=0")
            self.create_send(f"rejected-{message_id}", rejected)()
            apply_change(self.cluster, "--debit-cap", "bank01:EUR=100000")
        else:
            rejected = None
        start = choose(["settled", "unexecuted", "concurrent"])
        if start == "concurrent":
            self.run_concurrently(
                [self.create_send(message_id, self.renew_uetrs(payments), may_kill=True) for _ in range(3)]
            )
        self.create_send(message_id, payments, is_expired=start != "settled")()
        for _ in range(choose([0, 1, 2])):
            self.resend_at_random(message_id, payments)
        # An unflagged attempt under another MsgId is a new payment if it executes, so this one never does.
        attempts = self.renew_uetrs(payments)
        steps = [
            self.create_send(f"attempt-{message_id}", attempts, is_expired=True),
            self.create_send(message_id, payments),
        ]
        for step in self.random.sample(steps, len(steps)):
            step()
        for other_id, others in ((f"attempt-{message_id}", attempts), (f"rejected-{message_id}", rejected)):
            for _ in range(2 if others else 0):
                resend_id = choose([other_id, other_id, self.generate_uetr()[:18]])
                self.create_send(resend_id, self.generate_resends(others), POSSIBLE_DUPLICATE)()
        if rejected:
            self.create_send(f"rejected-{message_id}", self.generate_resends(rejected))()
        self.resend_at_random(message_id, payments)

    def read_entry_numbers(self):
        """Returns the number of each entry's payment, by transaction ID and settlement."""
        client, numbers = self.cluster.connect_client("bank01"), {}
        for receipt in read_entries(client):
            if match := re.search(rb"<Ustrd>Payment (\d+)", client.get_payload(receipt)):
                numbers[str(receipt.leaf.transaction_id), receipt.is_settled] = int(match[1])
        return numbers

    def confirm_payment(self, number):
        """Pays a payment of which every attempt was refused, as its sender would after checking its books."""
        answers = [(item, status) for item, status in self.answers if item.number == number]
        is_rejected = any(status.code == "AM04" for _, status in answers)
        refused = [item for item, status in answers if status.code == "AM05"]
        history = "\n".join(self.history[number])
        # Only a rejected attempt, or identifiers that other payments share, can raise a doubt.
        assert is_rejected or (refused and not answers[0][0].end_to_end_id.startswith("E")), history
        payment = refused[-1] if refused else answers[-1][0]
        if not refused or payment.uetr in self.plain_uetrs:
            payment = replace(payment, uetr=self.generate_uetr())
        sender = self.hosts[0].sender
        text = format_message(f"confirmed-{number}", [self.format_transaction(payment)])
        references = [payment.uetr]
        # A new UETR needs a refusal first. Each sibling can have settled since the refusal.
        for _ in range(MAX_MESSAGE_SIZE + 1):
            path = sender.write_file(text)
            result, (status,) = sender.submit_path(path, "--confirm-new", ",".join(references))
            if status.code != "AM05":
                break
            references += re.findall(r"and add --confirm-new (\S+)", result.stdout)
        assert (status.code, status.is_replay) == ("ACSC", False), history

    def check_answers(self):
        numbers = self.read_entry_numbers()
        counts = Counter(number for (_, is_settled), number in numbers.items() if is_settled)
        for number in self.variants:
            assert counts[number] <= 1, "\n".join(self.history[number])
            if counts[number] == 0:
                self.confirm_payment(number)
        settled_numbers = [item for (_, is_settled), item in self.read_entry_numbers().items() if is_settled]
        assert [settled_numbers.count(number) for number in self.variants] == [1] * len(self.variants)
        final_statuses = {}
        for transaction, status in self.answers:
            if status.code in ("ACSC", "AM04"):
                assert numbers[status.transaction_id, status.code == "ACSC"] == transaction.number
                final_status = final_statuses.setdefault(transaction, status)
                # A refused resend can learn that its original has an entry, but it never pays.
                assert status.is_replay if final_status.code == "AM05" else status[:2] == final_status[:2]
            elif status.code == "AM05":
                assert final_statuses.setdefault(transaction, status).code == "AM05"


class FaultScenario(Scenario):
    """Adds faults of the ledger, and a disaster recovery that revokes a random tail of the sends."""

    def change_window(self):
        apply_change(self.cluster, "--duplicate-window", self.random.randrange(3600, 20 * 86400))

    def wipe_replica(self):
        name = self.random.choice(["r1", "r2"])
        self.cluster.stop_replica(name)
        shutil.rmtree(self.cluster.directory / "data" / name)
        # These entries put the earlier markers behind a snapshot.
        with self.cluster.connect_client("bank03") as client:
            transfers = [Transfer(f"filler-{index}", "bank03", "bank04", 1, "EUR") for index in range(150)]
            client.submit_transfers(transfers)
        self.cluster.start_replica(name)
        self.cluster.wait_until_healthy()

    def send_original(self, message_id, payments):
        self.create_send(message_id, payments)()

    def run_revoked_tail(self, messages, backup_directory):
        steps = [
            partial(step, *message)
            for message in messages.items()
            for step in (self.send_original, self.resend_at_random)
        ]
        backup_step_index = self.random.randrange(len(steps) // 2)
        for step in steps[:backup_step_index]:
            step()
        with self.cluster.connect_client("bank01") as client:
            back_up_replica(self.cluster, "r0", backup_directory, read_entries(client)[-1].index)
        kept_answer_count = len(self.answers)
        for step in steps[backup_step_index:]:
            step()
        del self.answers[kept_answer_count:]
        self.cluster.stop_all()
        recover_ledger(self.cluster, [backup_directory], ["r3", "r4", "r5"])

    def resend_after_recovery(self, message_id, payments):
        resends = self.renew_uetrs(self.generate_resends(payments))
        if self.random.random() < 0.7:
            self.create_send(self.generate_uetr()[:18], resends, POSSIBLE_DUPLICATE)()
        else:
            self.create_send(message_id, resends, self.random.choice(["", POSSIBLE_DUPLICATE]))()
        self.send_original(message_id, payments)
        self.resend_at_random(message_id, payments)


class InterfaceScenario(FaultScenario):
    """Adds message versions, spellings of UUIDs, CSV, JSON, `lemark transfer`, Python and a reset of time."""

    def __init__(self, cluster, hosts, seed):
        super().__init__(cluster, hosts, seed)
        self.plain_payments = []  # Those whose original is no ISO 20022 message.
        self.plain_ids = {}  # The transaction ID that each has been reported with, by number.

    def spell_uuid(self, text):
        mixed = "".join(self.random.choice([character, character.upper()]) for character in text)
        return self.random.choice([text, text.upper(), mixed])

    def format_text(self, message_id, elements, header, created_at):
        version = self.random.choice(["02", "08", "09", "13"])
        text = format_message(message_id, elements, header, version, created_at)
        return re.sub(r"(?<=<UETR>)[^<]+", lambda match: self.spell_uuid(match[0]), text)

    def send_plain_transfer(self, payment):
        """Sends the UUID of `payment` through a random host and interface. Returns the ID, if it settled."""
        host, reference = self.random.choice(self.hosts), self.spell_uuid(payment.uetr)
        self.plain_uetrs.add(payment.uetr)
        payload, created_at = f"<Ustrd>Payment {payment.number}", get_current_time()
        interface = self.random.choice(["csv_file", "csv_request", "json", "command", "python"])
        if interface == "python":
            money = (100 * int(payment.amount), "EUR")
            transfer = Transfer(reference, "bank01", "bank02", *money, created_at, payload.encode())
            try:
                with self.cluster.connect_client("bank01") as client:
                    receipt = client.submit_transfer(transfer).receipt
            except InvalidArgumentError:
                return None
            return str(receipt.leaf.transaction_id) if receipt.is_settled else None
        if interface == "json":
            fields = {"reference": reference, "creditor_account": "bank02", "amount": payment.amount}
            fields |= {"currency": "EUR", "payload": payload, "created_at": created_at.isoformat()}
            report = host.post_transfers(fields, "application/json")
        elif interface == "command":
            options = ("--reference", reference, "--created-at", created_at.isoformat(), "--json")
            options += ("--payload-file", host.sender.write_file(payload))
            result = run_transfer(host.sender.cluster, "bank01", "bank02", *options, amount=payment.amount)
            report = json.loads(result.stdout or "{}")
        else:
            text = f"{CSV_HEADER.strip()},payload\n"
            text += f"{reference},{created_at.isoformat()},bank01,bank02,{payment.amount},EUR,{payload}\n"
            if interface == "csv_request":
                output = host.post_transfers(text, "text/csv")
            else:
                path = host.sender.write_file(text)
                host.sender.submit_path(path)
                output = (path.with_name(f"{path.name}.results") / "status.csv").read_text()
            (row,) = csv.DictReader(io.StringIO(output))
            report = {"outcome": row["status"], "transaction_id": row["transaction_id"]}
        return report["transaction_id"] if report.get("outcome") == "settled" else None

    def resend_through_other_interfaces(self):
        """Repeats plain payments, and the UETRs of transactions that have got a settlement or AM05."""
        self.plain_payments.append(self.generate_payment())
        for payment in self.plain_payments * 2:
            transaction_id = self.send_plain_transfer(payment)
            assert transaction_id
            assert self.plain_ids.setdefault(payment.number, transaction_id) == transaction_id
        answered = [transaction for transaction, status in self.answers if status.code in ("ACSC", "AM05")]
        for transaction in self.random.sample(answered, min(12, len(answered))):
            assert self.send_plain_transfer(transaction) is None

    def check_statuses(self):
        """Each host reports a settled transaction under every spelling of its UETR."""
        for transaction, status in self.answers:
            if status.code == "ACSC":
                path = f"/v1/transfers/{self.spell_uuid(transaction.uetr)}"
                report = self.random.choice(self.hosts).gateway.send_request("GET", path)[1]
                assert report.get("transaction_id") == status.transaction_id, (transaction, report)

    def reset_time(self):
        """Moves ledger time beyond the duplicate window of every entry, and back."""
        clock = restart_with_fake_clock(self.cluster, ["r0", "r1", "r2"])
        clock.set_offset("+30d")
        self.cluster.wait_for_leader()
        wait_until(
            lambda: not list(send_future_transfer(self.cluster, timedelta(days=30)))[-1].HasField("error"),
            "a transfer has moved ledger time ahead",
        )
        clock.set_offset("+0")
        time.sleep(max(0, reset_ledger_time(self.cluster).timestamp() - time.time()))
