"""Random chains of similar messages go to both releases. No message that the previous one stops may pay."""

import os
import uuid
from collections import Counter
from datetime import timedelta
from random import Random

import pytest

from support.messages import DUPLICATE, POSSIBLE_DUPLICATE, MessageSender, format_message, list_codes
from support.payments import get_current_time
from support.previous_release import PreviousReleaseCluster, start_release_cluster

CHAIN_COUNT, CHAIN_LENGTH = 1500, 4
SEEDS = range(int(os.environ.get("LEMARK_RESEND_SEED_COUNT", "1")))
# "{}" is the number of the chain. Every message has a MsgId: the previous release documents that an unflagged
# resend without one pays, but stops it if its state directory has happened to cache the original's entry.
FIELD_VALUES = {
    "message_id": ["M{}", "M{}", "N{}", "O{}", "NONREF"],
    "header": ["", "", POSSIBLE_DUPLICATE, POSSIBLE_DUPLICATE, DUPLICATE],
    "transaction_id": ["", "T{}", "U{}"],
    "instruction_id": ["", "I", "J"],
    "end_to_end_id": ["NOTPROVIDED", "E", "F"],
    "text": ["Invoice", "Repaired invoice"],
    "day": ["01", "02"],
}


def generate_chain(random, number, expired_fraction):
    """Each message changes up to three fields of an earlier one, and usually its UETR."""
    chain = []
    for index in range(CHAIN_LENGTH):
        names = random.sample(list(FIELD_VALUES), random.randint(0, 3)) if chain else FIELD_VALUES
        changes = {name: random.choice(FIELD_VALUES[name]).format(number) for name in names}
        fields = random.choice(chain or [{}]) | changes
        uetr = uuid.UUID(int=(number << 8) + random.choice([0, index, index, index]), version=4)
        has_uetr = not fields["transaction_id"] or random.random() < 0.85
        is_expired = expired_fraction > 0 and random.random() < expired_fraction
        chain.append(fields | {"uetr": str(uetr) * has_uetr, "is_expired": is_expired})
    # Each expired message is finally sent again with a new CreDtTm.
    return chain + [fields | {"is_expired": False} for fields in chain if expired_fraction]


def format_chain_message(sender, number, fields):
    identifiers = [fields[name] for name in ("uetr", "transaction_id", "instruction_id", "end_to_end_id")]
    transaction = sender.format_transaction(*identifiers, f"{(number + 1) / 100:.2f}", fields["text"])
    date = f"<IntrBkSttlmDt>2020-01-{fields['day']}</IntrBkSttlmDt>"
    transactions = [transaction.replace("<ChrgsInf>", date + "<ChrgsInf>")]
    created_at = get_current_time() - timedelta(days=30 * fields["is_expired"])
    return format_message(fields["message_id"], transactions, fields["header"], created_at=created_at)


def send_chains(sender, chains):
    """Returns the codes of each chain. One file has one message of every chain."""
    reports = []
    for messages in zip(*chains):
        text = "".join(format_chain_message(sender, *message) for message in enumerate(messages))
        reports.append(list_codes(sender.send_text(text)))
    return zip(*reports)


def send_to_both_releases(start_cluster, directory, seed, expired_fraction):
    """Returns each chain with the codes of the previous release, and those of this one."""
    random, chain_count = Random(seed), CHAIN_COUNT // (10 if expired_fraction else 1)
    chains = [generate_chain(random, number, expired_fraction) for number in range(chain_count)]
    with start_release_cluster(directory / "release") as cluster:
        old_reports = send_chains(MessageSender(PreviousReleaseCluster(cluster.directory), directory), chains)
    new_reports = send_chains(MessageSender(start_cluster(replicas=1), directory), chains)
    return zip(chains, old_reports, new_reports, strict=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_no_chain_with_expired_messages_pays_more_often_than_in_the_previous_release(
    start_cluster, tmp_path, seed
):
    """Only the totals are equal: the previous release can refuse a changed resend and pay its original."""
    results = send_to_both_releases(start_cluster, tmp_path, seed, expired_fraction=0.35)
    assert [item for item in results if item[2].count("ACSC") > item[1].count("ACSC")] == []


@pytest.mark.parametrize("seed", SEEDS)
def test_no_message_pays_that_the_previous_release_stops(start_cluster, tmp_path, seed):
    counts, violations = Counter(), []
    for chain, old_codes, new_codes in send_to_both_releases(start_cluster, tmp_path, seed, 0):
        for index, codes in enumerate(zip(old_codes, new_codes)):
            counts[codes] += 1
            # After this, the two ledgers have different payments.
            if codes.count("ACSC") == 1:
                violations += [(chain[: index + 1], old_codes, new_codes)] * (codes[1] == "ACSC")
                break
    assert violations == []
    assert all(counts[code, code] > CHAIN_COUNT / 10 for code in ("ACSC", "ACSC replay", "AM05"))
