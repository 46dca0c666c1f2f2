"""A wall clock, shared by some replicas, that a test can step."""

import os
import time
from pathlib import Path

from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS


class FakeClock:
    def __init__(self, offset_path, offset="+0"):
        self._offset_path = offset_path
        offset_path.write_text(offset)
        self._library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        timer_library_path = BIN_DIRECTORY / "libreal_timerfd.so"
        self.environment = os.environ | {
            # libfaketime deadlocks in the initialization of jemalloc, so the default allocator is used.
            "LD_PRELOAD": f"{timer_library_path} {self._library_path} libstdc++.so.6 libc.so.6",
            "FAKETIME_TIMESTAMP_FILE": str(self._offset_path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }

    def start_replica(self, cluster, name):
        cluster.run_command(
            "cluster", "start", "--replica", name, "--timeout", TIMEOUT_SECONDS, env=self.environment
        )
        assert self._library_path.name in Path(f"/proc/{cluster.get_pid(name)}/maps").read_text()
        cluster.stopped_names.discard(name)

    def set_offset(self, offset):
        """Returns once the replicas have read `offset`, such as "+10d"."""
        new_path = self._offset_path.with_suffix(".new")
        new_path.write_text(offset)
        new_path.rename(self._offset_path)
        time.sleep(2)
