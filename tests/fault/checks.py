"""The promises to clients, as checks of a History. docs/promises.md lists them."""

import base64
from bisect import bisect_left
from collections import Counter, defaultdict
from datetime import datetime, timedelta, timezone
from itertools import accumulate, chain, pairwise

from fault.history import parse_transaction_id
from lemark import LemarkError
from lemark.merkle import verify_consistency

FINAL_STATUSES = ("committed", "invalid", "expired")
MAX_CLOCK_OFFSET = timedelta(minutes=1)


def check_consistency_proofs(history):
    for line in history.proof_lines:
        try:
            checkpoint = history.verifier.verify_checkpoint(line["note"])
            history.add_root(line["old_tree_size"], line["old_root"])
            history.add_root(checkpoint.tree_size, base64.b64encode(checkpoint.root).decode())
            proof = [base64.b64decode(digest) for digest in line["proof"]]
            old_root = base64.b64decode(line["old_root"])
            verify_consistency(line["old_tree_size"], old_root, checkpoint.tree_size, checkpoint.root, proof)
        except LemarkError as error:
            history.report_violation("one_history", f"tree size {line['old_tree_size']}: {error}")


def check_entry_order(history, entries):
    for earlier, later in pairwise(entries):
        if earlier.term > later.term or earlier.ledger_time > later.ledger_time:
            history.report_violation("one_history", f"the term or time falls from {earlier} to {later}")


def check_ledger_time(history, entries):
    """A replica whose clock is ahead must neither advance the ledger's time nor expire a transfer early."""
    max_time = datetime.now(timezone.utc) + MAX_CLOCK_OFFSET
    if entries and datetime.fromisoformat(entries[-1].ledger_time) > max_time:
        history.report_violation("ledger_time", f"{entries[-1]} is in the future")
    duplicate_window = timedelta(seconds=history.verifier.configuration.duplicate_window_seconds)
    for key in history.expired_keys:
        if datetime.fromisoformat(key[2]) + duplicate_window > max_time:
            history.report_violation("ledger_time", f"{key} was reported expired inside the duplicate window")


def check_durability(history, entries):
    for entry in entries:
        if entry.content.member in history.feed_members and entry.log_index not in history.feed_indexes:
            history.report_violation("durability", f"the final feed lacks {entry}")
    for line in chain.from_iterable(timeline.statuses for timeline in history.timelines):
        if line["answer"]["status"] == "committed":
            transaction_id = get_transaction_id(line)
            member = line.get("member") or history.pending_references.get(transaction_id, [None])[0]
            if member in history.feed_members and transaction_id[1] not in history.feed_indexes:
                history.report_violation("durability", f"the final feed lacks the entry of {line}")


def check_exactly_once(history, entries):
    """Requires that no reference is used again after the duplicate window."""
    first_entries = {}
    for entry in entries:
        key = entry.content if entry.is_duplicate else entry.content[:2]
        if (first_entry := first_entries.setdefault(key, entry)) is not entry:
            history.report_violation("exactly_once", f"{first_entry} executed again as {entry}")
        if entry.is_duplicate and (original := first_entries.get(entry.content[:2])):
            if original.content == entry.content:
                history.report_violation("exactly_once", f"the retry of {original} was rejected as {entry}")


def check_replay_flags(history):
    flags_by_key = defaultdict(list)
    for line in history.stream_receipts:
        flags_by_key[line["member"], line["reference"]].append(line["is_replay"])
        history.counts["replay"] += line["is_replay"]
    for key, flags in flags_by_key.items():
        if flags.count(False) > 1:
            history.report_violation("replay_flag", f"{key} got several receipts without is_replay")
        if history.stream_call_counts[key] == 1 and all(flags):
            history.report_violation("replay_flag", f"the only call of {key} was answered as a replay")


def check_stream_order(history, entries):
    """Compares the calls that have executed their transfer, as their receipt without is_replay says."""
    indexes = {entry.content[:2]: entry.log_index for entry in entries}
    lines = [line for line in history.stream_receipts if not line["is_replay"]]
    lines.sort(key=lambda line: (line["stream"], line["request_id"]))
    for earlier, later in pairwise(lines):
        if earlier["stream"] == later["stream"]:
            history.counts["ordered_stream_call"] += 1
            if indexes[get_status_key(earlier)] > indexes[get_status_key(later)]:
                history.report_violation("stream_order", f"{later} executed before {earlier}")


def check_authorization(history, entries, requests):
    for entry in entries:
        if entry.content not in requests:
            history.report_violation("no_forgery", f"no client sent {entry}")


def get_status_key(line):
    if "transaction_id" in line:
        return parse_transaction_id(line["transaction_id"])
    return line["member"], line["reference"]


def get_transaction_id(line):
    return parse_transaction_id(line.get("transaction_id") or line["answer"]["transaction_id"])


def check_final_statuses(history, entries):
    committed_terms = {entry.log_index: entry.term for entry in entries}
    ids_by_reference = defaultdict(set)
    for entry in entries:
        transaction_id, reference_key = entry[:2], entry.content[:2]
        ids_by_reference[reference_key].add(transaction_id)
        if history.pending_references.get(transaction_id, reference_key) != reference_key:
            history.report_violation("final_status", f"another transfer was pending with the ID of {entry}")
        if entry.content[:3] in history.expired_keys:
            history.report_violation("final_status", f"{entry} was reported expired")
    lines = [line for timeline in history.timelines for line in timeline.statuses]
    for line in lines:
        if line["answer"]["status"] == "committed":
            key = get_status_key(line)
            term, index = get_transaction_id(line)
            known_ids = ids_by_reference.get(key, {(term, index)})
            if committed_terms.setdefault(index, term) != term or (term, index) not in known_ids:
                history.report_violation("final_status", f"a receipt or status contradicts {line}")
    for line in lines:
        if line.get("is_audit") and line["answer"]["status"] not in FINAL_STATUSES:
            history.report_violation("final_status", f"the status never became final: {line}")
        if line["answer"]["status"] == "invalid":
            history.counts["invalid_status"] += 1
            term, index = get_status_key(line)
            if committed_terms.get(index) == term:
                history.report_violation("final_status", f"a committed entry was reported invalid: {line}")


def check_freshness(history, timeline):
    """A read reflects everything that any client of `timeline` had received when the read started."""
    observations = []  # (answered_at_ms, committed index)
    final_times = {}

    def record_final_time(key, time):
        final_times[key] = min(time, final_times.get(key, time))

    for _, answered_at_ms, entry, tree_size in timeline.receipts:
        observations.append((answered_at_ms, tree_size - 1))
        record_final_time(entry[:2], answered_at_ms)
        record_final_time(entry.content[:2], answered_at_ms)
        if entry.content.operation == "open_account" and entry.is_settled:
            record_final_time((entry.content.debtor_account, entry.content.currency, None), answered_at_ms)
    for line in timeline.balances + timeline.statuses:
        observations.append((line["answered_at_ms"], line["answer"].get("commit_index", 0)))
        if line["answer"].get("status") in ("committed", "invalid"):
            record_final_time(get_status_key(line), line["answered_at_ms"])
    for answered_at_ms, key in timeline.expiries:
        record_final_time(key, answered_at_ms)
    observations.sort()
    highest_indexes = [0, *accumulate((index for _, index in observations), max)]

    for line in timeline.balances + timeline.statuses:
        answer = line["answer"]
        if answer.get("status") in FINAL_STATUSES:
            continue
        expected_index = highest_indexes[bisect_left(observations, (line["at_ms"],))]
        if answer.get("commit_index", expected_index) < expected_index:
            history.report_violation("fresh_read", f"index {expected_index} was committed before {line}")
        if "balance_minor" not in answer:
            key = get_status_key(line) if "status" in answer else (line["account"], line["currency"], None)
            if final_times.get(key, line["at_ms"]) < line["at_ms"]:
                history.report_violation(
                    "fresh_read", f"a final answer at {final_times[key]} precedes {line}"
                )


def check_outages(history, timeline):
    for start_ms, end_ms in timeline.outages:
        for _, answered_at_ms, entry, _ in timeline.receipts:
            if start_ms < timeline.first_send_times.get(entry.content, start_ms) < answered_at_ms < end_ms:
                history.report_violation("majority", f"{entry} got a receipt without a majority")
        for line in timeline.balances:
            if start_ms < line["at_ms"] < line["answered_at_ms"] < end_ms:
                history.report_violation("majority", f"a read was answered without a majority: {line}")


def collect_movements(entries):
    """Returns the (index, sequence, amount) of each account's settled transfers, in ledger order."""
    movements = defaultdict(list)
    for entry in entries:
        content = entry.content
        if entry.is_settled and content.operation == "transfer":
            debit = (entry.log_index, entry.debtor_sequence, -content.amount_minor)
            credit = (entry.log_index, entry.creditor_sequence, content.amount_minor)
            movements[content.debtor_account, content.currency].append(debit)
            movements[content.creditor_account, content.currency].append(credit)
    return movements


def check_account(history, account, movements, reads, max_hidden_count):
    """At most `max_hidden_count` transfers of `account` have no receipt in the history."""
    sequences = [0, *(sequence for _, sequence, _ in movements)]
    balances = [0, *accumulate(amount for _, _, amount in movements)]
    for earlier, later in pairwise(sequences):
        if earlier >= later:
            history.report_violation("sequence", f"{account} has sequence {later} after {earlier}")
    if sequences[-1] - len(movements) > max_hidden_count:
        history.report_violation(
            "sequence", f"{account} reached sequence {sequences[-1]} with {len(movements)} receipts"
        )
    if "/" in account[0] and sequences[-1] == len(movements) and min(balances) < 0:
        history.report_violation("balance", f"{account} fell to {min(balances)}")
    for line in reads:
        answer = line["answer"]
        count = bisect_left(movements, (answer["commit_index"] + 1,))
        highest_sequence = count + max_hidden_count
        if count < len(movements):
            highest_sequence = min(highest_sequence, sequences[count + 1] - 1)
        if not sequences[count] <= answer["sequence"] <= highest_sequence:
            history.report_violation("sequence", f"{count} receipts precede the commit index of {line}")
        elif answer["sequence"] == count:
            history.counts["compared_balance"] += 1
            if answer["balance_minor"] != balances[count]:
                history.report_violation("balance", f"the receipts sum to {balances[count]}, but {line}")


def check_accounts(history, entries, requests, is_exclusive):
    unresolved_requests = requests - {entry.content for entry in entries}
    history.counts["unresolved_transfer"] = len(unresolved_requests)
    hidden_counts = Counter(
        (name, request.currency)
        for request in unresolved_requests
        if request[:3] not in history.expired_keys and request.member not in history.feed_members
        for name in (request.debtor_account, request.creditor_account)
    )
    opened_accounts = {
        (request.debtor_account, request.currency)
        for request in requests
        if request.operation == "open_account"
    }
    movements, reads = collect_movements(entries), defaultdict(list)
    for timeline in history.timelines:
        for line in timeline.balances:
            if "balance_minor" in line["answer"]:
                reads[line["account"], line["currency"]].append(line)
    for account in movements.keys() | reads.keys():
        is_complete = is_exclusive or account in opened_accounts
        max_hidden_count = hidden_counts[account] if is_complete else float("inf")
        check_account(history, account, movements[account], reads[account], max_hidden_count)
    for (replica, currency), total in history.audit_sums.items():
        if total:
            history.report_violation("zero_sum", f"the {currency} balances on {replica} sum to {total}")


def check_history(history, is_exclusive=False):
    """Returns the report. With `is_exclusive`, the history has every request that touches its accounts.

    Otherwise that is assumed only of the accounts that it opens.
    """
    entries = [history.entries[index] for index in sorted(history.entries)]
    requests = set().union(*(timeline.first_send_times for timeline in history.timelines))
    check_consistency_proofs(history)
    check_entry_order(history, entries)
    check_ledger_time(history, entries)
    check_durability(history, entries)
    check_exactly_once(history, entries)
    check_replay_flags(history)
    check_stream_order(history, entries)
    check_final_statuses(history, entries)
    check_accounts(history, entries, requests, is_exclusive)
    if is_exclusive:
        check_authorization(history, entries, requests)
    for timeline in history.timelines:
        check_freshness(history, timeline)
        check_outages(history, timeline)
    if not entries:
        history.report_violation("empty_history", "the records hold no receipt")
    history.counts.update(
        committed_entry=len(entries), root=len(history.roots), term=len({entry.term for entry in entries})
    )
    return {
        "valid": not history.violations,
        "counts": dict(sorted(history.counts.items())),
        "violation_counts": dict(history.violation_counts),
        "violations": history.violations,
    }
