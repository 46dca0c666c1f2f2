"""Edits of a correct record. Each returns the lines that a server with one bug would have caused."""

import base64
import copy
from datetime import datetime, timezone

from fault.history import format_time

PLANTED_BUGS = []
OTHER_DIGEST = base64.b64encode(bytes(32)).decode()


def expect_violation(check_name):
    def register_bug(plant_bug):
        PLANTED_BUGS.append((check_name, plant_bug))
        return plant_bug

    return register_bug


def find_lines(lines, line_type, *answer_keys):
    return [
        line
        for line in lines
        if line["type"] == line_type and set(answer_keys) <= line.get("answer", {}).keys()
    ]


def copy_payment(lines):
    """Returns the last settled transfer that has the text of its receipt."""
    payments = [
        line for line in find_lines(lines, "transfer", "receipt") if line["answer"]["outcome"] == "settled"
    ]
    return copy.deepcopy(payments[-1])


def copy_payment_without_receipt(lines, **answer_fields):
    line = copy_payment(lines)
    del line["answer"]["receipt"]
    line["answer"] |= answer_fields
    return line


def copy_final_balance(lines, **increments):
    line = copy.deepcopy(next(line for line in find_lines(lines, "balance") if line["is_audit"]))
    for name, increment in increments.items():
        line["answer"][name] += increment
    return line | {"is_audit": False}


def create_later_status(lines, key_name, status, **answer_fields):
    payment = copy_payment(lines)
    key_names = ("member", "reference", "created_at") if key_name == "reference" else (key_name,)
    at_ms = payment["answered_at_ms"] + 1
    line = {"type": "status", "at_ms": at_ms, "answered_at_ms": at_ms + 1}
    return (
        line
        | {name: payment["answer"][name] for name in key_names}
        | {"answer": {"status": status, **answer_fields}}
    )


def edit_receipt(lines, edit_lines):
    line = copy_payment(lines)
    line["answer"]["receipt"] = "".join(edit_lines(line["answer"]["receipt"].splitlines(keepends=True)))
    return [*lines, line]


def edit_payment_everywhere(lines, **answer_fields):
    """The edit is consistent in all answers, so only its effect on the account shows."""
    transaction_id = copy_payment(lines)["answer"]["transaction_id"]

    def edit_line(line):
        answer = line.get("answer", {})
        if "root" not in answer or answer["transaction_id"] != transaction_id:
            return line
        return line | {"answer": {key: answer[key] for key in answer.keys() - {"receipt"}} | answer_fields}

    return list(map(edit_line, lines))


@expect_violation("receipt")
def keep_three_cosignatures(lines):
    return edit_receipt(lines, lambda text: text[: len(text) - sum(row[0] == "\u2014" for row in text) + 3])


@expect_violation("receipt")
def change_inclusion_proof(lines):
    return edit_receipt(lines, lambda text: [*text[:3], OTHER_DIGEST + "\n", *text[4:]])


@expect_violation("receipt")
def return_receipt_of_other_amount(lines):
    return [*lines, copy_payment(lines) | {"amount_minor": 10**9}]


@expect_violation("receipt")
def return_unverifiable_range(lines):
    return [*lines, {"type": "entry", "answer": {"verification_error": "the range proof is wrong"}}]


@expect_violation("one_history")
def certify_second_root(lines):
    return [*lines, copy_payment_without_receipt(lines, root=OTHER_DIGEST)]


@expect_violation("one_history")
def change_leaf(lines):
    return [*lines, copy_payment_without_receipt(lines, outcome="rejected")]


@expect_violation("one_history")
def fork_history(lines):
    line = next(line for line in find_lines(lines, "consistency") if line["proof"])
    return [*lines, line | {"proof": [OTHER_DIGEST, *line["proof"][1:]]}]


@expect_violation("durability")
def lose_receipted_transfer(lines):
    lost_id = copy_payment(lines)["answer"]["transaction_id"]
    return [line for line in lines if line["type"] != "entry" or line["answer"]["transaction_id"] != lost_id]


@expect_violation("durability")
def lose_transfer_with_committed_status(lines):
    line = create_later_status(lines, "reference", "committed", transaction_id="99.999999")
    return [*lines, line | {"reference": "lost"}]


@expect_violation("ledger_time")
def advance_ledger_time(lines):
    fields = {"transaction_id": "99.999999", "tree_size": 10**6, "ledger_time": "9999-01-01T00:00:00.000000Z"}
    return [*lines, copy_payment_without_receipt(lines, **fields)]


@expect_violation("ledger_time")
def expire_new_transfer(lines):
    line = create_later_status(lines, "reference", "expired")
    return [*lines, line | {"reference": "new", "created_at": format_time(datetime.now(timezone.utc))}]


@expect_violation("exactly_once")
def execute_retry_again(lines):
    return [*lines, copy_payment_without_receipt(lines, transaction_id="99.999999", tree_size=10**6)]


@expect_violation("exactly_once")
def reject_retry_as_duplicate(lines):
    fields = {
        "transaction_id": "99.999999",
        "tree_size": 10**6,
        "outcome": "rejected",
        "reason_code": "AM05",
    }
    return [*lines, copy_payment_without_receipt(lines, **fields)]


@expect_violation("no_forgery")
def commit_unsent_transfer(lines):
    line = copy_payment_without_receipt(
        lines, transaction_id="99.999999", tree_size=10**6, reference="forged"
    )
    return [*lines, {"type": "entry", "answer": line["answer"]}]


@expect_violation("fresh_read")
def read_old_balance(lines):
    oldest = min(find_lines(lines, "balance", "sequence"), key=lambda line: line["answer"]["commit_index"])
    return [*lines, copy_final_balance(lines) | {"account": oldest["account"], "answer": oldest["answer"]}]


@expect_violation("fresh_read")
def forget_opened_account(lines):
    return [
        *lines,
        copy_final_balance(lines) | {"account": "bank01/reserve", "answer": {"error": "NOT_FOUND"}},
    ]


@expect_violation("fresh_read")
def forget_committed_reference(lines):
    return [*lines, create_later_status(lines, "reference", "unknown")]


@expect_violation("fresh_read")
def forget_expired_reference(lines):
    line = create_later_status(lines, "reference", "expired") | {"reference": "old"}
    return [*lines, line, line | {"at_ms": line["answered_at_ms"] + 1, "answer": {"status": "unknown"}}]


@expect_violation("fresh_read")
def report_committed_id_pending(lines):
    return [*lines, create_later_status(lines, "transaction_id", "pending")]


@expect_violation("final_status")
def report_committed_id_invalid(lines):
    return [*lines, create_later_status(lines, "transaction_id", "invalid")]


@expect_violation("final_status")
def report_committed_reference_expired(lines):
    return [*lines, create_later_status(lines, "reference", "expired")]


@expect_violation("final_status")
def move_reference_to_other_id(lines):
    return [*lines, create_later_status(lines, "reference", "committed", transaction_id="99.999999")]


@expect_violation("final_status")
def leave_status_pending(lines):
    line = create_later_status(lines, "transaction_id", "pending")
    return [*lines, line | {"transaction_id": "1.999999", "is_audit": True}]


@expect_violation("balance")
def miscount_balance(lines):
    return [*lines, copy_final_balance(lines, balance_minor=1)]


@expect_violation("zero_sum")
def create_money(lines):
    line = copy_final_balance(lines)
    return [
        *lines,
        line | {"account": "bank99", "is_audit": True, "answer": line["answer"] | {"balance_minor": 1}},
    ]


@expect_violation("sequence")
def pay_without_receipt(lines):
    return [*lines, copy_final_balance(lines, sequence=1)]


@expect_violation("sequence")
def skip_sequence_number(lines):
    return edit_payment_everywhere(lines, debtor_sequence=10**6)


@expect_violation("majority")
def commit_without_majority(lines):
    times = [line["at_ms"] for line in find_lines(lines, "transfer")]
    outage = {"type": "outage", "at_ms": min(times), "until_ms": max(times) + 10**6}
    return [*(line for line in lines if line["type"] != "balance"), outage]


@expect_violation("majority")
def read_without_majority(lines):
    line = copy_final_balance(lines)
    return [
        *lines,
        {"type": "outage", "at_ms": line["at_ms"] - 0.001, "until_ms": line["answered_at_ms"] + 1},
    ]


@expect_violation("empty_history")
def answer_nothing(lines):
    return [line for line in lines if "answer" not in line]
