"""Starts and kills replicas, and restarts those that stop in the one way that docs/snapshots.md allows.

A replica that finds a corrupt run during a lookup deletes the file and stops, which can be long after the
damage. Any other exit leaves the replica down, and so fails the run.
"""

import threading
from concurrent.futures import ThreadPoolExecutor


class Supervisor:
    def __init__(self, cluster):
        self.settings = {}  # By replica.
        self.damaged_pieces = []
        self._cluster = cluster
        self._lock = threading.Lock()
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._poll_replicas)
        self._thread.start()

    def stop_polling(self):
        self._is_stopped.set()
        self._thread.join()

    def start_replicas(self, names):
        with self._lock, ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(self._start_replica, names))

    def kill_replicas(self, names):
        with self._lock:
            running_names = [name for name in names if not self._has_stopped_on_damage(name)]
            self._cluster.kill_replicas(*running_names)
            self._cluster.stopped_names.update(names)

    def pause_replica(self, name):
        with self._lock:
            self._restart_after_damage(name)
            self._cluster.pause_replica(name)

    def _start_replica(self, name):
        try:
            self._cluster.start_replica(name, self.settings[name])
        except AssertionError as error:
            if not any(str(path) in str(error) for path in self.damaged_pieces):
                raise
            self._start_replica(name)

    def _has_stopped_on_damage(self, name):
        if not self.damaged_pieces or self._cluster.get_pid(name):
            return False
        log_tail = self._cluster.read_log(name).rpartition('"level":"critical"')[2]
        return "serves clients" not in log_tail and any(str(path) in log_tail for path in self.damaged_pieces)

    def _restart_after_damage(self, name):
        if name not in self._cluster.stopped_names and self._has_stopped_on_damage(name):
            print(f"restart {name}, which stopped on a damaged snapshot piece", flush=True)
            self._start_replica(name)

    def _poll_replicas(self):
        while not self._is_stopped.wait(0.1):
            with self._lock:
                for name in list(self.settings):
                    self._restart_after_damage(name)
