"""Seeded sequences of originals and resends keep the invariants of support/resend_sequences.py."""

import os
from random import Random

import pytest

from support.messages import create_other_host
from support.resend_scenarios import Host
from support.resend_sequences import SequenceRunner, generate_sequence

SEQUENCE_COUNT = 250


@pytest.mark.parametrize("seed", range(int(os.environ.get("LEMARK_RESEND_SEED_COUNT", "3"))))
def test_each_sequence_settles_its_payment_at_most_once(start_cluster, tmp_path, seed):
    cluster, random = start_cluster(replicas=1), Random(seed)
    hosts = [Host(create_other_host(cluster), tmp_path) for _ in range(2)]
    runner = SequenceRunner(cluster, hosts, [generate_sequence(random) for _ in range(SEQUENCE_COUNT)])
    runner.send_sequences()
    assert runner.list_violations() == []
