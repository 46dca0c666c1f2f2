"""The reads after the last fault, which show that everything with a receipt is still there."""

import itertools
import json
import random
from collections import defaultdict
from contextlib import contextmanager

from fault.history import parse_transaction_id
from fault.recording_client import RecordingClient, Recorder, load_verifier
from fault.workload import ACCOUNTS, CURRENCY
from support.programs import TIMEOUT_SECONDS, wait_until

SAMPLE_SIZE = 40


def sample_elements(generator, elements):
    return generator.sample(elements, min(SAMPLE_SIZE, len(elements)))


def retry_read(read, replica, *arguments, **options):
    return wait_until(
        lambda: read(replica, *arguments, timeout=TIMEOUT_SECONDS, **options),
        f"{replica.name} answers {read.__name__}{arguments}",
    )


@contextmanager
def connect_auditor(cluster, recorder):
    auditor = RecordingClient(cluster, "auditor", recorder)
    try:
        yield auditor
    finally:
        auditor.close_channels()


def list_last_ids_of_terms(transaction_ids):
    """These are the IDs that a change of leader may have made invalid."""
    ids_by_term = defaultdict(list)
    for transaction_id in sorted(set(transaction_ids), key=parse_transaction_id):
        ids_by_term[parse_transaction_id(transaction_id)[0]].append(transaction_id)
    return [transaction_id for term_ids in ids_by_term.values() for transaction_id in term_ids[-2:]]


def read_final_state(cluster, recorder, workload, feed_members, seed):
    """Reads balances and statuses from every replica, and each member's whole feed from one."""
    generator = random.Random(seed)
    transfers = [transfer for member in workload.members for transfer in member.transfers]
    with connect_auditor(cluster, recorder) as auditor:
        for replica in workload.replicas:
            for account in ACCOUNTS:
                retry_read(auditor.read_balance, replica, account, CURRENCY, is_audit=True)
            keys = sample_elements(generator, transfers) + sample_elements(generator, workload.pending_ids)
            for key in keys + list_last_ids_of_terms(workload.pending_ids):
                retry_read(auditor.read_status, replica, key, include_receipt=True, is_audit=True)
        for member in feed_members:
            replica, cursor, commit_index = generator.choice(workload.replicas), 0, 1
            while cursor < commit_index:
                page = retry_read(auditor.read_feed_page, replica, member, cursor)
                cursor, commit_index = page.next_cursor, page.commit_index
            recorder.write_line({"type": "feed_end", "member": member})


def save_receipts(record_path, output_directory, seed):
    """Saves the receipt with the highest index in a record file, and a sample of the others."""
    with open(record_path) as record_file:
        answers = [json.loads(line)["answer"] for line in record_file if '"receipt"' in line]
    last_answer = max(answers, key=lambda answer: parse_transaction_id(answer["transaction_id"]))
    output_directory.mkdir()
    for answer in (last_answer, *sample_elements(random.Random(seed), answers)):
        (output_directory / f"{answer['transaction_id']}.receipt").write_text(answer["receipt"])


def read_consistency_proofs(cluster, path, history, seed):
    """Asks each replica to prove that its latest checkpoint extends checkpoints of the history."""
    generator, recorder = random.Random(seed), Recorder(path)
    replicas = load_verifier(cluster).configuration.replicas
    receipts = itertools.chain.from_iterable(timeline.receipts for timeline in history.timelines)
    # For each term, the first checkpoint that covered its last entry.
    last_checkpoints = {}
    for _, _, entry, tree_size in receipts:
        candidate = (entry.log_index, -tree_size)
        last_checkpoints[entry.term] = max(candidate, last_checkpoints.get(entry.term, candidate))
    with connect_auditor(cluster, recorder) as auditor:
        for replica in replicas:
            retry_read(auditor.read_balance, replica, ACCOUNTS[0], CURRENCY)
            certificate = retry_read(auditor.read_checkpoint, replica)
            tree_sizes = [-negated_size for _, negated_size in last_checkpoints.values()]
            for tree_size in tree_sizes + sample_elements(generator, list(history.roots)):
                root = history.roots[tree_size]
                retry_read(auditor.read_consistency_proof, replica, tree_size, root, certificate)
    recorder.close_file()
