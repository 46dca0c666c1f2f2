"""Payments with known identities are resent at random, concurrently and across kills. Each settles once."""

import os
import random
import re
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from collections import Counter
from dataclasses import dataclass, replace
from datetime import timedelta

import pytest

from support.gateway import Gateway
from support.messages import DUPLICATE, POSSIBLE_DUPLICATE, MessageSender, format_message, post_message
from support.payments import get_current_time

ROUND_COUNT = 12
SEEDS = range(1, 1 + int(os.environ.get("LEMARK_RESEND_SEED_COUNT", "3")))


@dataclass
class Payment:
    """Only `text` is unique. Amounts and identifiers repeat as far as the documented rules allow."""

    text: str
    amount: str
    uetr: str
    transaction_id: str
    instruction_id: str
    end_to_end_id: str
    creditor_member: str = "bank02"

    def has_transaction_id(self):
        return self.transaction_id.startswith("T")

    def may_be_refused(self):
        """A copy of its message can have paid another payment with its amount and identifiers."""
        return self.end_to_end_id in ("SALARY", "NOTPROVIDED") and not self.instruction_id


@dataclass
class Transmission:
    payments: list
    text: str
    has_copy: bool
    is_regrouped: bool = False


class Workload:
    def __init__(self, sender, seed):
        self.sender, self.random, self.payment_count = sender, random.Random(seed), 0

    def generate_uetr(self):
        return str(uuid.UUID(int=self.random.getrandbits(128), version=4))

    def generate_payment(self):
        self.payment_count += 1
        number, choose = self.payment_count, self.random.choice
        return Payment(
            f"Payment {number}",
            choose(["1", "2"]),
            self.generate_uetr(),
            choose([f"T{number}", "NOTPROVIDED", ""]),
            choose([f"I{number}", ""]),
            choose([f"E{number}", "SALARY", "NOTPROVIDED"]),
        )

    def format_payment(self, payment, is_resend):
        uetrs = [payment.uetr]
        if is_resend:
            uetrs += [payment.uetr.upper(), self.generate_uetr(), self.generate_uetr()]
            uetrs += [""] * payment.transaction_id.startswith("T")
        return self.sender.format_transaction(
            self.random.choice(uetrs),
            payment.transaction_id,
            payment.instruction_id,
            payment.end_to_end_id,
            payment.amount + self.random.choice(["", ".00"]),
            payment.text,
            payment.creditor_member,
        )

    def generate_transmission(self, message_id, payments, is_resend):
        header = ""
        if is_resend:
            payments = self.random.sample(payments, len(payments))
            header = self.random.choice(["", "", POSSIBLE_DUPLICATE, DUPLICATE])
        transactions = [self.format_payment(payment, is_resend) for payment in payments]
        text = format_message(message_id, transactions, header, self.random.choice(["02", "08", "13"]))
        return Transmission(payments, text, header == DUPLICATE)

    def generate_regrouped_resend(self, earlier_payments):
        """A flagged message with a new MsgId, of the payments that have an identifier."""
        payments = [payment for payment in earlier_payments if payment.end_to_end_id != "NOTPROVIDED"]
        payments = self.random.sample(payments, min(10, len(payments)))
        transactions = [self.format_payment(payment, True) for payment in payments]
        header = self.random.choice([POSSIBLE_DUPLICATE, DUPLICATE])
        text = format_message(self.generate_uetr()[:18], transactions, header)
        return Transmission(payments, text, has_copy=False, is_regrouped=True)


def submit_with_kill(sender, text, kill_delay):
    """Returns the statuses of the rerun, or None if that is incomplete."""
    return sender.submit_path(sender.kill_submission(text, kill_delay))[1]


@pytest.mark.parametrize("seed", SEEDS)
def test_each_payment_settles_once_and_every_report_names_its_entry(cluster, tmp_path, seed):
    sender = MessageSender(cluster, tmp_path)
    workload = Workload(sender, seed)
    choose = workload.random.choice
    gateways = [Gateway(cluster, "bank01", tmp_path / "token") for _ in range(2)]
    all_payments, transaction_ids, refused_texts = [], {}, set()

    def check_statuses(transmission, statuses):
        for payment, status in zip(transmission.payments, statuses, strict=True):
            # A DUPL can precede every transmission that may pay.
            if status.code == "AG09" and transmission.has_copy:
                continue
            if status.code == "AM05":
                # Under a new MsgId, a replay needs the UETR or the TxId.
                if payment.has_transaction_id() or not transmission.is_regrouped:
                    refused_texts.add(payment.text)
                continue
            assert status.code == "ACSC", payment
            assert transaction_ids.setdefault(payment.text, status.transaction_id) == status.transaction_id

    for round_index in range(ROUND_COUNT):
        payments = [workload.generate_payment() for _ in range(choose([1, 5, 40]))]
        transmissions = [
            workload.generate_transmission(f"M{round_index}", payments, index > 0) for index in range(5)
        ]
        first, second = transmissions.pop(), transmissions.pop()
        # A file must not repeat a reference.
        if not set(list_references(first.text)) & set(list_references(second.text)):
            has_copy = first.has_copy or second.has_copy
            first = Transmission(first.payments + second.payments, first.text + second.text, has_copy)
        transmissions.append(first)
        if len(all_payments) > 20:
            transmissions.append(workload.generate_regrouped_resend(all_payments))
        with ThreadPoolExecutor(len(transmissions)) as executor:
            futures = [
                executor.submit(post_message, choose(gateways), transmission.text)
                if choose([True, False])
                else executor.submit(
                    submit_with_kill, sender, transmission.text, workload.random.uniform(0, 0.15)
                )
                for transmission in transmissions
            ]
            time.sleep(workload.random.uniform(0, 0.03))
            gateways.pop(0).process.kill()
            gateways.append(Gateway(cluster, "bank01", tmp_path / "token"))
            if round_index == ROUND_COUNT // 2:
                cluster.kill_replicas(cluster.wait_for_leader())
        for transmission, future in zip(transmissions, futures, strict=True):
            check_statuses(transmission, future.result() or sender.send_text(transmission.text, gateways[0]))
        for payment in payments:
            if payment.text in transaction_ids:
                continue
            assert payment.text in refused_texts
            payment.uetr = workload.generate_uetr()
            transaction = sender.format_transaction(payment.uetr, amount=payment.amount, text=payment.text)
            (status,) = sender.send_text(format_message(payment.text, [transaction]), gateways[0])
            transaction_ids[payment.text] = status.transaction_id
        all_payments += payments

    assert sender.get_paid_minor() == sum(100 * int(payment.amount) for payment in all_payments)
    for payment in all_payments:
        assert payment.text not in refused_texts or payment.may_be_refused()
        payload = gateways[0].send_request(
            "GET", f"/v1/transactions/{transaction_ids[payment.text]}/payload"
        )[1]
        assert f"<Ustrd>{payment.text}</Ustrd>" in payload


@pytest.mark.parametrize("seed", SEEDS)
def test_reordered_and_repaired_resend_of_an_interrupted_message_pays_nothing_twice(cluster, tmp_path, seed):
    sender = MessageSender(cluster, tmp_path)
    workload = Workload(sender, seed)
    choose, sample = workload.random.choice, workload.random.sample
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    expected_minor = Counter()

    def generate_payment(has_identifiers):
        payment = replace(workload.generate_payment(), creditor_member=choose(["bank02", "bank03"]))
        if has_identifiers:
            return payment
        return replace(payment, transaction_id="NONREF", instruction_id="", end_to_end_id="NOTPROVIDED")

    def format_original(message_id, payments, created_at=None):
        transactions = [workload.format_payment(payment, False) for payment in payments]
        return format_message(message_id, transactions, created_at=created_at)

    for round_index in range(5):
        message_id = f"M{round_index}"
        payments = [generate_payment(choose([True, False, False])) for _ in range(30)]
        # At most 15 transactions have an entry, wherever the kill interrupts the run.
        expired_at = get_current_time() - timedelta(days=30)
        sender.send_text(format_original(message_id, payments, expired_at), gateway)
        sender.send_text(format_original(message_id, payments[:5]), gateway)
        sender.kill_submission(format_original(message_id, payments[:15]), workload.random.uniform(0, 0.15))
        resends = [
            replace(payment, uetr=workload.generate_uetr(), text=payment.text + choose(["", " repaired"]))
            for payment in sample(payments, len(payments))
        ]
        transactions = [workload.format_payment(payment, False) for payment in resends]
        text = format_message(message_id, transactions, choose(["", POSSIBLE_DUPLICATE]))
        resend_statuses = sender.send_text(text, choose([gateway, None]))
        assert {status.code for status in resend_statuses} <= {"ACSC", "AM05"}
        statuses = sender.send_text(format_original(message_id, payments), gateway)
        # An unpaid transaction that a refused resend may repeat pays only as a new payment.
        answers = zip(resends + payments, resend_statuses + statuses)
        paid_texts = {
            item.text.removesuffix(" repaired") for item, status in answers if status.code == "ACSC"
        }
        for index, payment in enumerate(payments):
            if payment.text not in paid_texts:
                assert statuses[index].code == "AM05" and not payment.instruction_id
                new_payment = replace(payment, uetr=workload.generate_uetr())
                text = format_original(f"{message_id}-{index}", [new_payment])
                (statuses[index],) = sender.send_text(text, gateway)

        # Without any identifier, only the first of equal messages with a placeholder MsgId pays.
        unidentified = replace(generate_payment(False), amount=str(3 + round_index))
        copies = [replace(unidentified, uetr=workload.generate_uetr()) for _ in range(3)]
        texts = [format_original("NONREF", [payment]) for payment in copies]
        statuses += sender.send_text(texts[0] + texts[1], gateway)
        assert sender.send_text(texts[2], gateway)[0].code == "AM05"
        for payment in payments + copies[:1]:
            expected_minor[payment.creditor_member] += 100 * int(payment.amount)
        payments += copies[:2]

        for payment, status in zip(resends + payments, resend_statuses + statuses, strict=True):
            if status.code == "ACSC":
                payload = gateway.send_request("GET", f"/v1/transactions/{status.transaction_id}/payload")[1]
                original_text = payment.text.removesuffix(" repaired")
                assert re.search(r"<Ustrd>(Payment \d+)", payload)[1] == original_text
        assert {member: sender.get_paid_minor(member) for member in expected_minor} == expected_minor


def list_references(text):
    return [reference.lower() for reference in re.findall(r">([^<]*)</(?:UETR|TxId)></PmtId>", text)]
