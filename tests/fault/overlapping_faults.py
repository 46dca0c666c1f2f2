"""Faults that overlap, power losses that drop unsynced writes, and clock steps that last."""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from fault.faults import FaultInjector, list_links, list_partition_links
from fault.unsynced_writes import add_undo_library, cut_power
from support.cluster import format_settings
from support.fake_clock import FakeClock
from support.programs import TIMEOUT_SECONDS, wait_until

MAX_ACTIVE_FAULT_COUNT = 3
# Longer than the 5 s that a frame may be ahead, and the 10 s for which a member counts as active.
CLOCK_STEP_SECONDS = 15


class OverlapInjector(FaultInjector):
    """Each method hold_NAME is a context manager, whose fault may overlap any other."""

    def __init__(self, cluster, *arguments):
        super().__init__(cluster, *arguments)
        self.restored_page_counts = Counter()
        self._clock = FakeClock(cluster.directory / "clock_offset")
        self._stepped_names = self._random.sample(self._names, 4)
        # Only these lose their data, so a majority of the directories is intact however slow they recover.
        self._damaged_names = self._random.sample(self._names, 2)
        self._unavailable_names = set()  # Paused or stopped.
        self._blocked_links = Counter()

    def inject_overlap(self):
        """Every hold_ fault begins once, while up to two others are active. Nothing waits for a recovery."""
        with ExitStack() as stack:
            active_faults = []
            for fault_name in self._random.sample(HELD_FAULT_NAMES, len(HELD_FAULT_NAMES)):
                self.log_action(f"begin {fault_name}")
                active_faults.append(stack.enter_context(ExitStack()))
                active_faults[-1].enter_context(getattr(self, f"hold_{fault_name}")())
                self._hold_fault()
                if len(active_faults) == MAX_ACTIVE_FAULT_COUNT:
                    active_faults.pop(self._random.randrange(len(active_faults) - 1)).close()
                    self._hold_fault()

    def inject_quorum_power_loss(self):
        """Exactly four commit until all seven lose power. Two of the four return with the other three."""
        # A rebooted replica is a follower before it is confirmed, but completes no bare majority.
        wait_until(self._are_all_confirmed, "no replica is unconfirmed")
        names = self._pick_replicas(7, includes_leader=True)
        self._block_links(list_partition_links(names[:4], names[4:]))
        self._hold_with_progress()
        self._cut_power(names)
        for name in names:
            self._network.reset_connections(name)
        self._block_links([])
        self._start_replicas(names[2:])
        self.workload.wait_for_commit()
        self._start_replicas(names[:2])

    def inject_bare_majority_power_loss(self):
        """All lose power. Four return, and commit only once an operator has confirmed them."""
        names = self._pick_replicas(7)
        self._cut_power(names)
        with self._expect_outage():
            self._start_replicas(names[:4])
        options = ("--no-disk-was-restored", "--replica", *names[:4])
        self._cluster.run_command("replica", "confirm-state", *options)
        self.workload.wait_for_commit()
        self._start_replicas(names[4:])

    def inject_long_forward_clock_step(self):
        self._hold_clock_step("+365d")

    def inject_long_backward_clock_step(self):
        self._hold_clock_step("-365d")

    def hold_partition(self):
        minority = self._pick_running_replicas(self._random.randint(1, 3))
        return self._hold_links(list_partition_links(minority, self._list_others(minority)))

    def hold_one_way_partition(self):
        minority = self._pick_running_replicas(self._random.randint(1, 2))
        return self._hold_links(list_links(*self._random.sample([minority, self._list_others(minority)], 2)))

    def hold_random_links(self):
        return self._hold_links(self._random.sample(list_partition_links(*zip(self._names)), 6))

    def hold_pause(self):
        def pause_replicas(names):
            self.log_action(f"pause {names}")
            for name in names:
                self._cluster.pause_replica(name)

        def resume_replicas(names):
            self.log_action(f"resume {names}")
            for name in names:
                self._cluster.resume_replica(name)

        return self._hold_replicas(self._pick_running_replicas(1), pause_replicas, resume_replicas)

    def hold_kill(self):
        names = self._pick_running_replicas(self._random.randint(1, 2))
        return self._hold_replicas(names, self._kill_replicas, self._start_replicas)

    def hold_power_loss(self):
        names = self._pick_running_replicas(self._random.randint(1, 2))
        return self._hold_replicas(names, self._cut_power, self._start_replicas)

    def hold_data_loss(self):
        def damage_replicas(names):
            self._kill_replicas(names)
            for name in names:
                self._random.choice((self._remove_data, self._restore_data))(name)

        names = [name for name in self._damaged_names if name not in self._unavailable_names]
        return self._hold_replicas(names, damage_replicas, self._start_replicas)

    @contextmanager
    def hold_archive_outage(self):
        archive = self._cluster.directory / "archives" / self._random.choice(("first", "second"))
        hidden_archive = archive.rename(archive.with_name("hidden"))
        yield
        hidden_archive.rename(archive)

    @contextmanager
    def _hold_replicas(self, names, begin_fault, end_fault):
        self._unavailable_names.update(names)
        begin_fault(names)
        try:
            yield
        finally:
            end_fault(names)
            self._unavailable_names.difference_update(names)

    @contextmanager
    def _hold_links(self, links):
        self._blocked_links += Counter(links)
        self._block_links(list(self._blocked_links))
        yield
        self._blocked_links -= Counter(links)
        self._block_links(list(self._blocked_links))

    def _hold_clock_step(self, offset):
        """The clocks of four replicas step. Payments continue throughout, also after the leader's kill."""
        self._transfer_leadership(self._stepped_names[0])
        self._set_clocks(offset)
        self._hold_with_repeated_progress()
        leader = self._cluster.wait_for_leader()
        with self._hold_replicas([leader], self._kill_replicas, self._start_replicas):
            self._hold_with_repeated_progress()
            self._set_clocks("+0")
            self._hold_with_progress()

    def _hold_with_repeated_progress(self):
        deadline = time.monotonic() + CLOCK_STEP_SECONDS
        while time.monotonic() < deadline:
            self._hold_with_progress()

    def _set_clocks(self, offset):
        self.log_action(f"set the clock of {self._stepped_names} to {offset}")
        self._clock.set_offset(offset)

    def _are_all_confirmed(self):
        replicas = self._cluster.get_replicas().values()
        return not any("unconfirmed" in replica["health_detail"] for replica in replicas)

    def _pick_running_replicas(self, count):
        """The first is a replica that considers itself the leader, if there is one."""
        names = [name for name in self._names if name not in self._unavailable_names]
        self._random.shuffle(names)
        names.sort(key=lambda name: not self._cluster.get_metric(name, "lemark_is_leader"))
        return names[:count]

    def _cut_power(self, names):
        self.log_action(f"cut the power of {names}")
        self.power_loss_count += len(names)
        self.restored_page_counts += cut_power(self._cluster, names, self._random)

    def _start_replicas(self, names):
        def start_replica(name):
            environment = self._clock.environment if name in self._stepped_names else os.environ
            options = ["--replica", name, "--timeout", TIMEOUT_SECONDS]
            options += format_settings(self._settings[name])
            self._cluster.run_command(
                "cluster", "start", *options, env=add_undo_library(environment, self._cluster, name)
            )
            self._cluster.stopped_names.discard(name)

        self.log_action(f"start {names}")
        with ThreadPoolExecutor(len(self._names)) as executor:
            list(executor.map(start_replica, names))


def list_method_suffixes(prefix):
    return [name.removeprefix(prefix) for name in vars(OverlapInjector) if name.startswith(prefix)]


HELD_FAULT_NAMES = list_method_suffixes("hold_")
OVERLAP_FAULT_NAMES = list_method_suffixes("inject_")
