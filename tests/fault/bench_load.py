"""The background load of a fault run, from `lemark bench`."""

import json
import math
import threading
from concurrent.futures import ThreadPoolExecutor

from support.programs import TIMEOUT_SECONDS

MEMBER_NAMES = [f"bank{number:02}" for number in range(1, 21)]
RECORDED_MEMBERS = MEMBER_NAMES[2:4]
UNRECORDED_MEMBERS = MEMBER_NAMES[4:]
# A recorded transfer takes 2.6 KB of disk. Beyond these limits, a second bench checks its own answers.
MAX_RECORDED_RATE = 10_000
DEFAULT_RECORDED_COUNT = 500_000


class BenchLoad:
    """Runs for `duration` seconds. If that is None, it repeats short runs until collect_reports."""

    def __init__(self, cluster, rate, duration, max_recorded_count):
        self._cluster = cluster
        self._duration = duration or 2
        self._is_repeated = not duration
        self._processes = []
        self._lock = threading.Lock()
        self._executor = ThreadPoolExecutor()
        recorded_rate = min(rate, MAX_RECORDED_RATE, math.ceil(max_recorded_count / self._duration))
        self._futures = [self._executor.submit(self._run_benches, recorded_rate, True)]
        if rate > recorded_rate:
            self._futures.append(self._executor.submit(self._run_benches, rate - recorded_rate, False))

    def collect_reports(self):
        self._is_repeated = False
        return [report for future in self._futures for report in future.result()]

    def kill_processes(self):
        with self._lock:
            self._is_repeated = False
            for process in self._processes:
                process.kill()
        self._executor.shutdown()

    def _run_benches(self, rate, is_recorded):
        reports = []
        options = ["--rate", rate, "--duration", self._duration, "--timeout", TIMEOUT_SECONDS, "--json"]
        while True:
            if is_recorded:
                record_path = self._cluster.directory / f"bench{len(reports)}.record"
                scope = ["--members", *RECORDED_MEMBERS, "--accounts", 20, "--record", record_path]
            else:
                scope = ["--members", *UNRECORDED_MEMBERS, "--accounts", 2000]
            with self._lock:
                if reports and not self._is_repeated:
                    return reports
                process = self._cluster.start_command("bench", *scope, *options)
                self._processes.append(process)
            output, errors = process.communicate()
            assert output, errors
            reports.append(json.loads(output))
