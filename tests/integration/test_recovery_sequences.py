"""Seeded sequences of disaster recoveries, each from arbitrary earlier disks, archives and history files."""

import os
import random
import re
import shutil
from dataclasses import dataclass, field
from pathlib import Path

import pytest

from lemark import Verifier
from support.audit import copy_directory, run_audit, submit_until_archived
from support.governance import apply_change, generate_party_key, generate_replica_key, sign_proposal
from support.history import SMALL_HISTORY, format_directories_option
from support.programs import run_lemark
from support.recovery import recover_ledger

SEED_COUNT = int(os.environ.get("LEMARK_RECOVERY_SEED_COUNT", 3))
RECOVERY_COUNT = 4
TRIAL_COUNT = 10


@dataclass
class RecoveryInput:
    path: Path
    step: int  # Inputs of a later step were copied later.
    revoked_keys: frozenset  # By its ledger, or by an input of a recovery that leads to it.
    receipts: list = field(default_factory=list)  # Of entries that it holds.


def list_keys(configuration):
    return {party.public_key for party in (*configuration.members, *configuration.auditors)}


def collect_revoked_keys(inputs):
    return frozenset().union(*(recovery_input.revoked_keys for recovery_input in inputs))


class RecoverySequence:
    def __init__(self, cluster, archive, directory, seed):
        self.cluster, self.archive, self.directory = cluster, archive, directory
        self.random = random.Random(seed)
        self.replica_name = "r0"
        self.revoked_keys = frozenset()
        self.disks, self.archives = [], []
        self.histories = [RecoveryInput(directory / "empty.txt", -1, frozenset())]
        self.histories[0].path.write_text("lemark/history/v1\n")
        generate_replica_key(directory / "r60", directory / "r60.toml", "site", "127.0.0.1:1", "127.0.0.1:2")

    def load_configuration(self):
        return Verifier.load_files(self.cluster.genesis_path).configuration

    def change_keys(self, step):
        before = self.load_configuration()
        actions = ["--add", generate_party_key(self.directory, "auditor", f"auditor-{step}")[1]]
        if self.random.random() < 0.6:
            name = self.random.choice(["bank03", "bank04"])
            actions += ["--rotate-key", generate_party_key(self.directory, "member", name, f"key{step}")[1]]
        for auditor in before.auditors:
            if self.random.random() < 0.6:
                actions += ["--remove-party", auditor.name]
        apply_change(self.cluster, *actions)
        self.revoked_keys |= list_keys(before) - list_keys(self.load_configuration())

    def run_step(self):
        """Changes keys, pays, stops the cluster, and copies its disk, archive and history."""
        step, cluster = len(self.disks), self.cluster
        self.change_keys(step)
        payments = submit_until_archived(cluster, [self.archive], self.replica_name)
        cluster.stop_all()
        receipts = [receipt.format_text() for _, receipt in (payments[0], payments[-1])]
        disk = copy_directory(cluster.directory / "data" / self.replica_name, self.directory / f"disk{step}")
        archive = copy_directory(self.archive, self.directory / f"archive-copy{step}")
        history = shutil.copy(cluster.directory / "history.txt", self.directory / f"history{step}.txt")
        self.disks.append(RecoveryInput(disk, step, self.revoked_keys, receipts))
        self.archives.append(RecoveryInput(archive, step, collect_revoked_keys(self.disks), receipts[:1]))
        self.histories.append(RecoveryInput(history, step, self.revoked_keys))

    def draw_sources(self, is_complete):
        """Complete sources include an archive that has the evicted entries of each disk."""
        disks = self.random.sample(self.disks, self.random.randint(0, min(2, len(self.disks))))
        first_step = max((disk.step for disk in disks), default=0) if is_complete else 0
        sources = [*disks, self.archives[min(self.random.choices(range(first_step, len(self.disks)), k=2))]]
        self.random.shuffle(sources)
        return sources

    def run_prepare(self, sources, *options):
        shutil.rmtree(self.directory / "trial", ignore_errors=True)
        (self.directory / "trial").mkdir()
        return run_lemark(
            *("recovery", "prepare", "--genesis", self.cluster.genesis_path, *options),
            *("--source", *(source.path for source in sources), "--replica", self.directory / "r60.toml"),
            *("--data-directory", self.directory / "trial/data", "--output", self.directory / "trial/r.toml"),
            check=False,
        )

    def check_recovery(self, sources, history, is_complete):
        """Prepares and signs a recovery without starting it. Returns the options that `prepare` needed."""
        options = ["--history", history.path, "--allow-site-majority"]
        latest = max(sources, key=lambda source: (source.step, len(source.receipts)))
        print("sources", *(source.path.name for source in sources), "with", history.path)
        result = self.run_prepare(sources, *options)
        # Recoveries within 17 minutes run ahead of the clock, so one that lacks their history begins lower.
        if result.returncode != 0 and (terms := re.findall(r"--epoch (\d+) selects", result.stderr)):
            verifier = Verifier.load_files(self.cluster.genesis_path, self.histories[latest.step + 1].path)
            options += ["--epoch", verifier.list_recoveries()[-1].first_term]
            assert str(options[-1]) in terms or not is_complete, result.stderr
            result = self.run_prepare(sources, *options)
        if result.returncode != 0:
            assert not is_complete and "--allow-damage" in result.stderr, result.stderr
            result = self.run_prepare(sources, *options, "--allow-damage")
            assert result.returncode == 0 and "LOSS" in result.stdout, result.stderr
        proposal_path, history_path = self.directory / "trial/r.toml", self.directory / "trial/history.txt"
        sign_proposal(self.cluster, proposal_path)
        genesis_path = self.cluster.genesis_path
        run_lemark("recovery", "finish", proposal_path, "--genesis", genesis_path, "--output", history_path)
        verifier = Verifier.load_files(genesis_path, history_path)
        for text in latest.receipts:
            verifier.verify_receipt(text)
        assert not list_keys(verifier.configuration) & collect_revoked_keys([*sources, history])
        terms = [int(re.search(r"\nterm (\d+)", source.receipts[-1])[1]) for source in sources]
        assert verifier.list_recoveries()[-1].first_term > max(terms)
        return options

    def start_epoch(self, number):
        sources, history = self.draw_sources(is_complete=True), self.random.choice(self.histories)
        options = self.check_recovery(sources, history, is_complete=True)
        self.replica_name = f"r{number}"
        self.revoked_keys = collect_revoked_keys([*sources, history])
        recover_ledger(self.cluster, [source.path for source in sources], [self.replica_name], *options)

    def check_audit(self):
        disk, history = self.random.choice(self.disks), self.random.choice(self.histories)
        archive = self.random.choice(self.archives[disk.step :])
        for arguments in ([archive.path], [disk.path, "--archive", archive.path]):
            assert run_audit(self.cluster, *arguments, "--history", history.path)["problems"] == []


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_recoveries_drop_no_later_source_and_revive_no_key(start_cluster, archives, tmp_path, seed):
    cluster = start_cluster(format_directories_option(archives), replicas=1, settings=SMALL_HISTORY)
    sequence = RecoverySequence(cluster, archives[0], tmp_path, seed)
    for number in range(RECOVERY_COUNT + 1):
        if number > 0:
            sequence.start_epoch(number)
        sequence.run_step()
        if sequence.random.random() < 0.5:
            cluster.start_all()
            sequence.run_step()
    for _ in range(TRIAL_COUNT):
        is_complete = sequence.random.random() < 0.6
        history = sequence.random.choice(sequence.histories)
        sequence.check_recovery(sequence.draw_sources(is_complete), history, is_complete)
        sequence.check_audit()
    report = run_audit(cluster, sequence.disks[-1].path, "--archive", archives[0])
    assert report["problems"] == report["lost_transfers"] == [] and "unknown_recoveries" not in report
