"""What clients sent and received, loaded from record files.

A record file has the JSON Lines format of `lemark bench --record` (docs/cli.md), with these extensions:

- An answer may hold `receipt`, the text of its receipt, or `verification_error`.
- `entry` has an answer from a member's feed. `feed_end` says that the feed of `member` was read in full,
  after all other requests had their answers.
- `consistency` has the proof that the checkpoint in `note` extends `old_tree_size` and `old_root`.
- `stream_call` is a batch of one transfer on a `stream`, whose `request_id` counts the calls.
  `stream_answer` is its final response, which has `is_replay` only with a receipt.
- `outage` says that no majority could commit from `at_ms` to `until_ms`.
- `is_audit` marks a read after all transfers were resolved. Such balances cover a closed set of accounts.

Times are comparable only within one file.
"""

import base64
import hashlib
import json
from collections import Counter, defaultdict
from sys import intern
from typing import NamedTuple

from lemark import LemarkError

MAX_REPORTED_COUNT = 10


class Content(NamedTuple):
    """The fields that a member signs."""

    member: str
    reference: str
    created_at: str
    operation: str
    debtor_account: str
    creditor_account: str
    amount_minor: int
    currency: str
    payload_sha256: str


class Entry(NamedTuple):
    term: int
    log_index: int
    content: Content
    is_settled: bool
    is_duplicate: bool
    debtor_sequence: int
    creditor_sequence: int
    ledger_time: str


class Timeline:
    """The events of one record file."""

    def __init__(self):
        self.receipts = []  # (at_ms, answered_at_ms, entry, tree_size)
        self.first_send_times = {}  # By Content.
        self.balances = []
        self.statuses = []
        self.expiries = []  # (answered_at_ms, (member, reference))
        self.outages = []


def parse_transaction_id(text):
    term, index = text.split(".")
    return int(term), int(index)


def parse_request(line):
    return Content(
        intern(line["member"]),
        line["reference"],
        line["created_at"],
        intern(line["type"]),
        intern(line.get("debtor_account") or line["account"]),
        intern(line.get("creditor_account", "")),
        line.get("amount_minor", 0),
        intern(line["currency"]),
        intern(hashlib.sha256(base64.b64decode(line.get("payload_base64", ""))).hexdigest()),
    )


def parse_entry(answer, request):
    content = Content._make(map(answer.__getitem__, Content._fields))
    return Entry(
        *parse_transaction_id(answer["transaction_id"]),
        request if request == content else content,
        answer["outcome"] == "settled",
        answer.get("reason_code") == "AM05",
        answer["debtor_sequence"],
        answer["creditor_sequence"],
        answer["ledger_time"],
    )


def format_time(time):
    return time.strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def format_answer(leaf, checkpoint):
    """Returns the answer that a record file holds for a transfer's Leaf under a Checkpoint."""
    transfer = leaf.body
    return {
        "status": "committed",
        "transaction_id": str(leaf.transaction_id),
        "ledger_time": format_time(leaf.ledger_time),
        "outcome": "rejected" if transfer.outcome else "settled",
        "reason_code": transfer.outcome.reason_code,
        "member": transfer.member,
        "reference": transfer.reference,
        "created_at": format_time(transfer.created_at),
        "operation": transfer.operation.name.lower(),
        "debtor_account": transfer.debtor_account,
        "creditor_account": transfer.creditor_account,
        "amount_minor": transfer.amount_minor,
        "currency": transfer.currency,
        "payload_sha256": transfer.payload_digest.hex(),
        "debtor_sequence": transfer.debtor_sequence,
        "creditor_sequence": transfer.creditor_sequence,
        "tree_size": checkpoint.tree_size,
        "root": base64.b64encode(checkpoint.root).decode(),
    }


class History:
    """Indexes the lines, and reports the violations that a line shows by itself or with an earlier one."""

    def __init__(self, verifier):
        self.verifier = verifier
        self.counts = Counter()
        self.violation_counts = Counter()
        self.violations = []
        self.timelines = []
        self.entries = {}  # By index.
        self.roots = {}  # By tree size.
        self.expired_keys = set()  # (member, reference, created_at)
        self.pending_references = {}  # (member, reference) by transaction ID.
        self.feed_indexes = set()
        self.feed_members = set()
        self.proof_lines = []
        self.stream_call_counts = Counter()  # By (member, reference).
        self.stream_receipts = []  # The `stream_answer` lines with a receipt.
        self.audit_sums = defaultdict(int)  # By replica and currency.

    def report_violation(self, check_name, message):
        self.violation_counts[check_name] += 1
        if self.violation_counts[check_name] <= MAX_REPORTED_COUNT:
            self.violations.append(f"{check_name}: {message}")

    def add_file(self, path):
        with open(path) as record_file:
            self.add_lines(map(json.loads, record_file))

    def add_lines(self, lines):
        timeline = Timeline()
        self.timelines.append(timeline)
        for line in lines:
            self.counts[line["type"]] += 1
            self._add_line(timeline, line)

    def add_root(self, tree_size, root):
        if self.roots.setdefault(tree_size, root) != root:
            self.report_violation(
                "one_history", f"tree size {tree_size} has the roots {self.roots[tree_size]} and {root}"
            )

    def _add_line(self, timeline, line):
        answer = line.get("answer") or {}
        if "verification_error" in answer:
            self.report_violation("receipt", f"a receipt does not verify: {line}")
        request = parse_request(line) if line["type"] in ("transfer", "open_account") else None
        entry = self._add_entry(answer, request) if "root" in answer else None
        if entry and "answered_at_ms" in line:
            timeline.receipts.append((line["at_ms"], line["answered_at_ms"], entry, answer["tree_size"]))
        if answer.get("status") == "expired":
            self.expired_keys.add((line["member"], line["reference"], line["created_at"]))
            timeline.expiries.append((line["answered_at_ms"], (line["member"], line["reference"])))
        match line["type"]:
            case "transfer" | "open_account":
                send_times = timeline.first_send_times
                send_times[request] = min(line["at_ms"], send_times.get(request, line["at_ms"]))
                if entry and entry.content != request:
                    self.report_violation("receipt", f"{request} got the receipt of {entry}")
            case "pending":
                key = (line["member"], line["reference"])
                transaction_id = parse_transaction_id(line["transaction_id"])
                if (other_key := self.pending_references.setdefault(transaction_id, key)) != key:
                    self.report_violation("final_status", f"{key} and {other_key} have ID {transaction_id}")
            case "balance" if "balance_minor" in answer or answer.get("error") == "NOT_FOUND":
                timeline.balances.append(line)
                if line.get("is_audit"):
                    self.audit_sums[line["replica"], line["currency"]] += answer.get("balance_minor", 0)
            case "status" | "receipt" if "status" in answer:
                timeline.statuses.append(line)
            case "entry" if entry:
                self.feed_indexes.add(entry.log_index)
            case "feed_end":
                self.feed_members.add(line["member"])
            case "consistency":
                self.proof_lines.append(line)
            case "stream_call":
                self.stream_call_counts[line["member"], line["reference"]] += 1
            case "stream_answer" if "is_replay" in line:
                self.stream_receipts.append(line)
            case "outage":
                timeline.outages.append((line["at_ms"], line["until_ms"]))

    def _add_entry(self, answer, request):
        entry = parse_entry(answer, request)
        self.add_root(answer["tree_size"], answer["root"])
        if entry.log_index >= answer["tree_size"]:
            self.report_violation("receipt", f"{entry} is outside tree size {answer['tree_size']}")
        if "receipt" in answer:
            self._verify_receipt(answer, entry)
        known_entry = self.entries.setdefault(entry.log_index, entry)
        if known_entry == entry:
            return known_entry
        self.report_violation("one_history", f"one index has {known_entry} and {entry}")
        return entry

    def _verify_receipt(self, answer, entry):
        self.counts["verified_receipt"] += 1
        try:
            receipt = self.verifier.verify_receipt(answer["receipt"])
        except LemarkError as error:
            self.report_violation("receipt", f"the receipt of {entry} does not verify: {error}")
            return
        proven = format_answer(receipt.leaf, receipt.certificate.checkpoint)
        if parse_entry(proven, None) != entry or proven["root"] != answer["root"]:
            self.report_violation("receipt", f"the answer is {entry}, but its receipt proves {proven}")
