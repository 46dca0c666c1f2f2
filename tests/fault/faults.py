"""The faults of a seven-replica cluster. Each one repairs what it broke, but leaves replicas catching up."""

import itertools
import random
import shlex
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from fault.attacks import DISK_ATTACKS, select_replica_attacks
from fault.recording_client import get_time_ms, load_verifier
from support.hung_reads import build_hung_read_environment, hang_reads
from support.fake_clock import FakeClock
from support.power_loss import drop_unsynced_trace
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, run_program, wait_until

# A larger data directory is not copied again, so the earlier copy stands in for it.
MAX_COPY_BYTES = 200 << 20


def list_links(senders, receivers):
    return list(itertools.product(senders, receivers))


def list_partition_links(*groups):
    return [link for pair in itertools.permutations(groups, 2) for link in list_links(*pair)]


def list_files(directory):
    paths = (path for path in directory.rglob("*") if path.name != "space-reserve")
    return sorted(path for path in paths if path.is_file() and path.stat().st_size)


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-r", "--sparse=always", source, destination], check=True)


class FaultInjector:
    """Each method inject_NAME is the fault NAME. The seed fixes the choices, but not the leaders."""

    def __init__(self, cluster, network, recorder, seed, max_hold_seconds):
        self.workload = None
        self.edited_names = set()  # Replicas whose data directory the audit may refuse.
        self.adversary_names = []  # Replicas whose trace the validator may refuse.
        self.restored_signer_names = set()  # Replicas with an old anchor, which confirms no trace tail.
        self.attempted_attacks = set()
        self.power_loss_count = 0  # One per replica and fault.
        self._cluster = cluster
        self._network = network
        self._recorder = recorder
        self._random = random.Random(seed)
        self._max_hold_seconds = max_hold_seconds
        self._copies_directory = cluster.directory / "copies"
        self._copies_directory.mkdir()
        self._edited_copy_names = set()
        self._settings = {}  # By replica.
        self._names = [replica.name for replica in load_verifier(cluster).configuration.replicas]

    def route_through_proxies(self):
        """Restarts all replicas, and saves a first copy of their directories."""
        replicas = load_verifier(self._cluster).configuration.replicas
        self._names = [replica.name for replica in replicas]
        for source, target in itertools.permutations(replicas, 2):
            address = self._network.open_route(source.name, target.name, target.peer_address)
            self._settings.setdefault(source.name, {})[f"peer_addresses.{target.name}"] = address
        self._kill_replicas(self._names)
        for name in self._names:
            self._save_copy(name)
        self._start_replicas(self._names)

    def run_fault(self, fault_name):
        wait_until(self._are_all_recovered, "no replica is recovering")
        self.workload.wait_for_commit()
        self.log_action(f"fault {fault_name}")
        getattr(self, f"inject_{fault_name}")()

    def log_action(self, text):
        print(f"{time.strftime('%H:%M:%S')} at_ms={get_time_ms():.0f} {text}", flush=True)

    def check_live_verdict(self):
        """Waits until the live validator has checked every cited event, and fails on a violation."""

        def is_checked():
            report = self._cluster.run_json("validator", "status", check=False)
            assert report["verdict"] != "invalid", report
            return report["verdict"] != "incomplete"

        wait_until(is_checked, "the live validator has every cited event")

    def inject_leader_kill(self):
        self._kill_minority(self._pick_replicas(1, includes_leader=True))

    def inject_minority_kill(self):
        self._kill_minority(self._pick_replicas(3))

    def inject_cluster_kill(self):
        """Three restarted replicas commit nothing, and any fourth makes the cluster resume."""
        names = self._pick_replicas(7, includes_leader=False)
        self._kill_replicas(names)
        with self._expect_outage():
            self._start_replicas(names[:3])
        self._start_replicas(names[3:4])
        self.workload.wait_for_commit()
        self._start_replicas(names[4:])

    def inject_trace_power_loss(self):
        """All replicas are killed, and lose what they have not synced of their traces."""
        self._cluster.allow_lost_events = True
        self._kill_replicas(self._names)
        for name in self._names:
            drop_unsynced_trace(self._cluster, name)
        self.power_loss_count += len(self._names)
        self._start_replicas(self._names)

    def inject_majority_kill(self):
        """The leader keeps two followers."""
        names = self._pick_replicas(7, includes_leader=True)[3:]
        self._kill_replicas(names)
        with self._expect_outage():
            pass
        self._start_replicas(names)

    def inject_pause(self):
        names = self._pick_replicas(self._random.randint(1, 3), includes_leader=True)
        self.log_action(f"pause {names}")
        try:
            for name in names:
                self._cluster.pause_replica(name)
            self._hold_with_progress()
        finally:
            for name in names:
                self._cluster.resume_replica(name)

    def inject_partition(self):
        minority = self._pick_replicas(self._random.randint(1, 3), includes_leader=True)
        self._block_links(list_partition_links(minority, self._list_others(minority)))
        self._hold_with_progress()
        self._heal_network()

    def inject_site_loss(self):
        """The leader's site is cut off, and then its replicas are killed, so no peer sees a reset."""
        sites = {replica.name: replica.site for replica in self.workload.replicas}
        leader = self._cluster.wait_for_leader()
        names = [name for name in self._names if sites[name] == sites[leader]]
        self._block_links(list_partition_links(names, self._list_others(names)))
        self._kill_minority(names)
        self._heal_network()

    def inject_three_way_partition(self):
        names = self._pick_replicas(7)
        self._block_links(list_partition_links(names[:3], names[3:6], names[6:]))
        with self._expect_outage():
            pass
        self._heal_network()

    def inject_one_way_partition(self):
        """The partition flaps, and then stays until the majority has committed."""
        minority = self._pick_replicas(self._random.randint(1, 3), includes_leader=True)
        sides = self._random.sample([minority, self._list_others(minority)], 2)
        for links in (list_links(*sides), []) * 3:
            self._block_links(links)
            time.sleep(self._random.uniform(0, min(1, self._max_hold_seconds / 3)))
        self._block_links(list_links(*sides))
        self._hold_with_progress()
        self._heal_network()

    def inject_random_links(self):
        """No majority need be connected, so no progress is required."""
        for _ in range(3):
            self._block_links(self._random.sample(list(itertools.permutations(self._names, 2)), 12))
            time.sleep(self._random.uniform(0, self._max_hold_seconds / 2))
        self._heal_network()

    def inject_old_data(self):
        self._damage_minority(self._restore_data)

    def inject_empty_data(self):
        self._damage_minority(self._remove_data)

    def inject_corrupt_data(self):
        self._damage_minority(self._corrupt_data)

    def inject_edited_data(self):
        self._damage_minority(self._edit_data)

    def inject_copied_signer(self):
        self._damage_minority(self._restore_data_and_signer)

    def inject_missing_signer_state(self):
        self._damage_minority(lambda name: (self._cluster.directory / "signers" / name / "state").unlink())

    def inject_quorum_wipe(self):
        self._damage_quorum_member(self._remove_data)

    def inject_quorum_rollback(self):
        self._damage_quorum_member(self._restore_data)

    def inject_quorum_rollback_with_signer(self):
        self._damage_quorum_member(self._restore_data_and_signer)

    def inject_leader_transfer(self):
        """A failed transfer breaks no promise."""
        for name in self._pick_replicas(2):
            self._transfer_leadership(name)
            self.workload.wait_for_commit()

    def inject_replacement(self):
        (name,) = self._pick_replicas(1)
        self._kill_replicas([name])
        self._cluster.run_command("cluster", "replace", "--replica", name, "--timeout", TIMEOUT_SECONDS)
        self._remove_data(name)
        shutil.rmtree(self._copies_directory / f"{name}.data")
        self.workload.replicas = load_verifier(self._cluster).configuration.replicas
        self.workload.wait_for_commit()
        self.route_through_proxies()

    def inject_archive_outage(self):
        """A replica loses its data while the archives are missing."""
        directory = self._cluster.directory / "archives"
        hidden_directory = directory.rename(directory.with_name("hidden_archives"))
        self._damage_minority(self._remove_data)
        self._hold_with_progress()
        hidden_directory.rename(directory)

    def inject_hung_archive(self):
        """Reads of one archive block on every replica."""
        self._restart_with_hung_read_library(self._names)
        archive = self._cluster.directory / "archives" / self._random.choice(("first", "second"))
        with hang_reads(self._cluster, archive):
            self._hold_with_progress()
            self._hold_with_progress()

    def inject_hung_disk_reads(self):
        """Reads of the data directory block on one replica, which leads if it can."""
        (name,) = self._pick_replicas(1)
        self._restart_with_hung_read_library([name])
        self._transfer_leadership(name)
        with hang_reads(self._cluster, self._cluster.directory / "data" / name):
            self._hold_with_progress()
            self._hold_with_progress()

    def inject_clock_jump(self):
        """The wall clock of one replica, which leads if it can, jumps past the duplicate window and back."""
        self._step_clocks(self._pick_replicas(1), self._random.sample(["+10d", "-10d", "+7", "-7"], 2))

    def inject_majority_clock_step(self):
        self._step_clocks(self._pick_replicas(4), ["+365d", "-365d", "+0"])

    def _step_clocks(self, names, offsets):
        clock = FakeClock(self._cluster.directory / "clock_offset")
        for name in names:
            self._kill_replicas([name])
            clock.start_replica(self._cluster, name)
        wait_until(self._are_all_recovered, "no replica is recovering")
        self._transfer_leadership(names[0])
        for offset in offsets:
            self.log_action(f"set the clock of {names} to {offset}")
            clock.set_offset(offset)
            self._hold_with_progress()
        for name in names:
            self._kill_replicas([name])
            self._start_replicas([name])

    def inject_bad_replica(self):
        """`lemark-adversary` follows and leads with the key of one replica, which then restarts empty."""
        if not set(self.adversary_names) & set(self._names):
            self.adversary_names += self._pick_replicas(1, includes_leader=False)
        name, attacks = self.adversary_names[-1], select_replica_attacks(self._random)
        if not self._cluster.expect_violation:
            # Later, an earlier violation of this replica could not be told from the adversary's.
            self.check_live_verdict()
        self._cluster.expect_violation = True
        self._kill_replicas([name])
        self.log_action(f"start the adversary as {name} with {attacks}")
        command = self._build_adversary_command("replica", name, ",".join(attacks))
        program_path = self._cluster.directory / "adversary.sh"
        program_path.write_text(f"#!/bin/sh\nexec {shlex.join(command)}\n")
        program_path.chmod(0o755)
        self._cluster.start_replica(name, program=program_path)
        wait_until(self._are_all_recovered, "no replica is recovering")
        for leader in (self._random.choice(self._list_others([name])), name) * 2:
            self._transfer_leadership(leader)
            self._hold_with_progress()
        metrics = self._cluster.fetch_page(name, "/metrics")[1]
        attempted_attacks = [attack for attack in attacks if f"attempted_{attack}" in metrics]
        self.log_action(f"attempted {attempted_attacks}")
        self.attempted_attacks.update(attempted_attacks)
        self._kill_replicas([name])
        self._remove_data(name)
        self._start_replicas([name])

    def _build_adversary_command(self, position, name, attack):
        options = ["--directory", self._cluster.directory, "--replica", name, "--attack", attack]
        options += ["--seed", self._random.getrandbits(32)]
        return [str(part) for part in (BIN_DIRECTORY / "lemark-adversary", position, *options)]

    def _transfer_leadership(self, name):
        result = self._cluster.run_command("replica", "transfer-leadership", "--to", name, check=False)
        self.log_action(f"transfer to {name}: {(result.stdout + result.stderr).strip()}")

    def _are_all_recovered(self):
        replicas = self._cluster.get_replicas()
        return all(replicas[name]["role"] in ("leader", "follower") for name in self._names)

    def _list_others(self, names):
        return [name for name in self._names if name not in names]

    def _pick_replicas(self, count, includes_leader=None):
        """With `includes_leader`, the leader is the first. By default it is so in half of the calls."""
        names = self._random.sample(self._names, len(self._names))
        if self._random.random() < 0.5 if includes_leader is None else includes_leader:
            leader = self._cluster.wait_for_leader()
            names.sort(key=lambda name: name != leader)
        return names[:count]

    def _hold_fault(self):
        time.sleep(self._random.uniform(0.3, 1) * self._max_hold_seconds)

    def _hold_with_progress(self):
        self._hold_fault()
        self.workload.wait_for_commit()

    @contextmanager
    def _expect_outage(self):
        start_ms = get_time_ms()
        yield
        time.sleep(1)  # Longer than an election, so that a wrong majority could form.
        self._hold_fault()
        self._recorder.write_line({"type": "outage", "at_ms": start_ms, "until_ms": get_time_ms()})

    def _block_links(self, links):
        self.log_action(f"block {' '.join(map('>'.join, links)) or 'nothing'}")
        self._network.block_links(links)

    def _heal_network(self):
        """The bytes that were held back are lost for some replicas, and arrive late for the others."""
        for name in self._pick_replicas(self._random.choice((0, 2, 7)), includes_leader=False):
            self._network.reset_connections(name)
        self._block_links([])

    def _kill_replicas(self, names):
        self.log_action(f"kill {names}")
        self._cluster.kill_replicas(*names)

    def _start_replicas(self, names):
        self.log_action(f"start {names}")
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(self._cluster.start_replica, names, [self._settings[name] for name in names]))

    def _restart_with_hung_read_library(self, names):
        self._kill_replicas(names)
        environment = build_hung_read_environment(self._cluster)
        for name in names:
            self._cluster.run_command("cluster", "start", "--replica", name, env=environment)
            self._cluster.stopped_names.discard(name)
        wait_until(self._are_all_recovered, "no replica is recovering")

    def _kill_minority(self, names):
        self._kill_replicas(names)
        for name in names:
            self._save_copy(name)
        self._hold_with_progress()
        self._start_replicas(names)

    def _damage_minority(self, damage_replica):
        """One of the damaged replicas is killed again while it catches up."""
        names = self._pick_replicas(self._random.randint(1, 3))
        self._kill_replicas(names)
        for name in names:
            damage_replica(name)
        self._start_replicas(names)
        time.sleep(self._random.uniform(0, 0.3))
        self._kill_replicas(names[:1])
        self._start_replicas(names[:1])

    def _damage_quorum_member(self, damage_replica):
        """Commits on exactly four, and then damages one of them and joins it with the other three."""
        names = self._pick_replicas(7, includes_leader=True)
        quorum, others = names[:4], names[4:]
        self._block_links(list_partition_links(quorum, others))
        self._hold_with_progress()
        damaged = quorum.pop(self._random.randrange(4))
        self._kill_replicas([damaged])
        # Frames that the proxy holds back would give `others` the entries that they must lack.
        self._network.reset_connections(damaged)
        damage_replica(damaged)
        self._block_links(list_partition_links(quorum, [damaged, *others]))
        with self._expect_outage():
            self._start_replicas([damaged])
            wait_until(
                lambda: self._cluster.get_metric(damaged, "lemark_connected_peers") == len(others),
                f"{damaged} is connected to {others}",
            )
        self._heal_network()

    def _save_copy(self, name):
        data_directory = self._cluster.directory / "data" / name
        data_copy = self._copies_directory / f"{name}.data"
        if sum(path.stat().st_size for path in list_files(data_directory)) <= MAX_COPY_BYTES:
            copy_directory(data_directory, data_copy)
            if name in self.edited_names:
                self._edited_copy_names.add(name)
        data_copy.mkdir(exist_ok=True)
        copy_directory(self._cluster.directory / "signers" / name, self._copies_directory / f"{name}.signer")

    def _remove_data(self, name):
        shutil.rmtree(self._cluster.directory / "data" / name)
        self.edited_names.discard(name)

    def _restore_data(self, name):
        if name in self._edited_copy_names:
            self.edited_names.add(name)
        copy_directory(self._copies_directory / f"{name}.data", self._cluster.directory / "data" / name)

    def _restore_data_and_signer(self, name):
        self._restore_data(name)
        self._cluster.allow_unconfirmed_tails = True
        self.restored_signer_names.add(name)
        signer_directory = self._cluster.directory / "signers" / name
        shutil.rmtree(signer_directory)
        shutil.copytree(self._copies_directory / f"{name}.signer", signer_directory)

    def _edit_data(self, name):
        """The adversary edits the log and repairs its checksums, unless the log has too few transfers."""
        self.edited_names.add(name)
        attack = self._random.choice(DISK_ATTACKS)
        result = run_program(*self._build_adversary_command("disk", name, attack), check=False)
        self.log_action(f"{attack} on {name}: {(result.stdout + result.stderr).strip()}")
        assert result.returncode == 0 or "too few transfers" in result.stderr, result.stderr

    def _corrupt_data(self, name):
        """Damages the newest log segment, and up to three other files."""
        self.edited_names.add(name)
        generator = random.Random(self._random.random())
        directory = self._cluster.directory / "data" / name
        paths = list_files(directory)
        paths = {max(directory.glob("log/*.log")), *generator.sample(paths, min(3, len(paths)))}
        for path in sorted(paths):
            content = bytearray(path.read_bytes())
            offset = generator.randrange(len(content.rstrip(b"\0")) or 1)
            action = generator.choice(("invert", "invert", "truncate", "remove")) if content else "remove"
            self.log_action(f"{action} {path.relative_to(self._cluster.directory)} at offset {offset}")
            if action == "remove":
                path.unlink()
            else:
                content[offset] ^= 0xFF
                path.write_bytes(content if action == "invert" else content[:offset])


FAULT_NAMES = [name.removeprefix("inject_") for name in vars(FaultInjector) if name.startswith("inject_")]
# After a violation that it charges to the adversary, the validator checks only each replica's own steps.
DEFAULT_FAULT_NAMES = [name for name in FAULT_NAMES if name != "bad_replica"]
