"""Finds the nearest healthy replicas with status polls, and cancels calls to a failing one.

A replica fails only in comparison with a majority, so a ledger that is slow or electing gets no retries.

A client leaves an origin that is only slow after a delay of its own. So a tenth of the clients move at a
time, and the others stay if that was enough.
"""

import math
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from .configuration import Replica
from .errors import LemarkError
from .poll_share import PollShare
from .v1 import ledger_pb2

# A replica, its status or None for a failure, and the duration of the call in seconds.
PollResult = tuple[Replica, ledger_pb2.GetReplicaStatusResponse | None, float]

_MIN_POLL_SECONDS = 0.025
_MAX_POLL_SECONDS = 0.5
_MAX_URGENT_POLL_SECONDS = 1.0  # However small the member's share is.
_INITIAL_POLL_COUNT = 4
_IDLE_SECONDS = 2.0
_MIN_TIMEOUT_SECONDS = 0.08
_MAX_SUSPICION_SECONDS = 0.2
_FAILURE_SECONDS = 0.5
_SUSPENSION_SECONDS = 8.0
# The first tenth of the clients leave a slow origin after this time, and the others at the interval.
_MIN_SLOWNESS_SECONDS = 0.3
_DEPARTURE_INTERVAL_SECONDS = 0.05
# A longer wait at an origin counts as congestion.
_TARGET_QUEUE_DELAY_US = 20_000
# An unanswered call counts against its replica once the ledger has committed in this many polls in a row.
_PROGRESS_POLL_COUNT = 3
# The round trip is the least sample, since queueing only adds to one. It can double in this time.
_ROUND_TRIP_GROWTH_SECONDS = 60.0
_ROUND_TRIP_MARGIN_SECONDS = 0.001
# On a slow link, a poll waits behind the bytes of a large call, so a healthy replica appears to fail. The
# estimate of the link's rate starts at the maximum, and falls with each large call that is cancelled.
_MAX_BYTES_PER_SECOND = 12.5e6
_MIN_BYTES_PER_SECOND = 25e3
_RATE_DIVISOR = 4
_MIN_LARGE_CALL_BYTES = 16 << 10
# How long one observation of a busy link counts. Polls repeat it sooner. It grows with the age of the call,
# so that one late poll does not discard seconds of an upload.
_MIN_LINK_ACTIVITY_SECONDS = 0.3
_MAX_LINK_ACTIVITY_SECONDS = 1.0
# Leaves a busy link to the large call.
_BUSY_POLL_SECONDS = 0.15
# How long one observation of a slow download counts.
_SLOW_DOWNLOAD_SECONDS = 30.0


_excluded_replica: ContextVar[Replica | None] = ContextVar("excluded_replica", default=None)


@contextmanager
def exclude_alternative(replica: Replica | None) -> Iterator[None]:
    """This thread's calls are not cancelled in favor of `replica`, whose answer they are to confirm."""
    token = _excluded_replica.set(replica)
    try:
        yield
    finally:
        _excluded_replica.reset(token)


@dataclass(slots=True)
class _TrackedCall:
    replica: Replica
    due_time: float  # From when an answer is due, on a link without a limit.
    byte_count: int
    transfer_end_time: float  # An estimate, which includes the bytes that were in flight at its start.
    is_upload: bool
    excluded: Replica | None  # It cannot take the call instead.
    is_cancelled: bool = False
    registration_time: float = field(default_factory=time.monotonic)


@dataclass(slots=True)
class _Slowness:
    """A series of observations that the origin is slow."""

    origin: Replica
    start_time: float
    end_time: float


class ReplicaTracker:
    """Affects only where requests go, never whether an answer is accepted. Thread-safe."""

    def __init__(
        self,
        poll_replicas: Callable[[float], Iterator[PollResult]],
        get_member_count: Callable[[], int] = lambda: 1,
    ) -> None:
        """`poll_replicas` takes a timeout, asks all replicas at once, and yields results as they arrive."""
        self._poll_replicas = poll_replicas
        self._poll_share = PollShare(get_member_count)
        self._lock = threading.RLock()
        self._is_polling = False
        self._activity_time = self._poll_time = self._smoothed_latency = 0.0
        self._poll_count = self._progress_count = self._commit_index = 0
        self._poll_timeout = _MAX_SUSPICION_SECONDS
        self._calls: dict[Any, _TrackedCall] = {}
        self._bytes_per_second = _MAX_BYTES_PER_SECOND
        self._link_activity_times: dict[Replica, float] = {}
        self._slow_download_deadlines: dict[Replica, float] = {}
        self._round_trips: dict[str, float] = {}  # By site.
        self._healthy_replicas: set[Replica] = set()
        self._health_time = 0.0  # The start of the poll that has set _healthy_replicas.
        # They have missed the latest poll. Set only while no majority answers, so that the above is stale.
        self._unreachable_replicas: set[Replica] = set()
        self._failure_deadlines: dict[Replica, float] = {}
        self._suspension_deadline = 0.0
        self._origin: Replica | None = None
        self._departure_seconds = _MIN_SLOWNESS_SECONDS + random.randrange(10) * _DEPARTURE_INTERVAL_SECONDS
        self._slowness: _Slowness | None = None
        self._has_backlog = False  # The origin is healthy only until _departure_seconds have passed.
        self._is_overloaded = False  # Most replicas have a queue, and the origin's is no longer.
        self._commit_times: dict[Replica, tuple[int, float]] = {}  # Each commit index, and since when.

    def find_nearest_replica(self, excluded: Collection[Replica | None] = ()) -> Replica | None:
        """A random healthy replica of the nearest site. It stays the same for as long as it qualifies."""
        now = time.monotonic()
        with self._lock:
            round_trips = {
                replica: self._round_trips[replica.site]
                for replica in self._healthy_replicas
                if replica not in excluded and now >= self._failure_deadlines.get(replica, 0)
            }
            if not round_trips:
                return None
            limit = 1.25 * min(round_trips.values()) + _ROUND_TRIP_MARGIN_SECONDS
            candidates = [replica for replica, round_trip in round_trips.items() if round_trip <= limit]
            nearest = self._origin if self._origin in candidates else random.choice(candidates)
            if self._origin is None or self._origin not in excluded:
                self._origin = nearest
            return nearest

    def record_failure(self, replica: Replica, seconds: float = _FAILURE_SECONDS) -> None:
        with self._lock:
            deadline = time.monotonic() + seconds
            self._failure_deadlines[replica] = max(deadline, self._failure_deadlines.get(replica, 0))

    def estimate_transfer_seconds(self, byte_count: int) -> float:
        """The time in which the link carries the calls in flight, and `byte_count` more bytes."""
        with self._lock:
            byte_count += sum(item.byte_count for item in self._calls.values())
            return byte_count / self._bytes_per_second

    def has_large_upload(self, replica: Replica) -> bool:
        with self._lock:
            calls = self._calls.values()
            byte_count = sum(item.byte_count for item in calls if item.replica == replica and item.is_upload)
        return byte_count >= _MIN_LARGE_CALL_BYTES

    def record_link_activity(self, replica: Replica) -> None:
        """`replica` runs, and its connection is still carrying an upload or the response."""
        self._link_activity_times[replica] = time.monotonic()

    def get_link_activity_time(self, replica: Replica) -> float:
        return self._link_activity_times.get(replica, -math.inf)

    def record_slow_download(self, replica: Replica) -> bool:
        """Returns whether to cancel the call to `replica`, whose site then counts as failed.

        A call continues once every healthy site has been slow, since the client's own link is then the likely
        cause. If only one site is healthy, two of its replicas suffice.
        """
        now = time.monotonic()
        with self._lock:
            self._slow_download_deadlines[replica] = now + _SLOW_DOWNLOAD_SECONDS
            slow_replicas = {other for other, expiry in self._slow_download_deadlines.items() if now < expiry}
            candidates = self._healthy_replicas - self._unreachable_replicas
            if any(other.site != replica.site for other in candidates):
                slow_sites = {other.site for other in slow_replicas}
                alternatives = {other for other in candidates if other.site not in slow_sites}
                suspected_replicas = {other for other in candidates if other.site == replica.site}
            else:
                alternatives = set() if (slow_replicas - {replica}) & candidates else candidates - {replica}
                suspected_replicas = set()
            if not alternatives - {_excluded_replica.get()}:
                return False
            for suspected_replica in suspected_replicas | {replica}:
                self.record_failure(suspected_replica, _SUSPENSION_SECONDS)
            return True

    def record_silent_download(self, replica: Replica) -> None:
        """A site that answers polls but no reads must not keep a client from awaiting the others."""
        with self._lock:
            self._slow_download_deadlines[replica] = time.monotonic() + _SLOW_DOWNLOAD_SECONDS

    def get_busy_seconds(self, replica: Replica) -> float:
        """For how long the large calls to `replica` may still occupy its connection."""
        calls, activity_time = self._list_large_calls(replica), self.get_link_activity_time(replica)
        age_seconds = max((activity_time - item.due_time for item in calls), default=0)
        activity_seconds = min(max(age_seconds, _MIN_LINK_ACTIVITY_SECONDS), _MAX_LINK_ACTIVITY_SECONDS)
        end_times = [activity_time + activity_seconds, *(item.transfer_end_time for item in calls)]
        return max(max(end_times) - time.monotonic(), 0)

    def _list_large_calls(self, replica: Replica) -> list[_TrackedCall]:
        with self._lock:
            calls = [item for item in self._calls.values() if item.replica == replica]
        return [item for item in calls if item.byte_count >= _MIN_LARGE_CALL_BYTES]

    def _has_slow_link(self, now: float) -> bool:
        """Whether a link is still carrying a large call that is already overdue."""
        with self._lock:
            return any(
                item.due_time < now - _MIN_LINK_ACTIVITY_SECONDS < self.get_link_activity_time(item.replica)
                for item in self._calls.values()
            )

    @contextmanager
    def track_call(
        self,
        replica: Replica,
        call: Any,
        wait_seconds: float = 0,
        byte_count: int = 0,
        is_upload: bool = False,
        start_time: float | None = None,
    ) -> Iterator[None]:
        """`wait_seconds` is how long a healthy replica may hold the call, and `byte_count` is its size.

        With `is_upload`, polls observe whether the bytes of a large call are moving, in either direction.
        """
        start_time = start_time or time.monotonic()
        with self._lock:
            end_time = start_time + self.estimate_transfer_seconds(byte_count)
            self._calls[call] = _TrackedCall(
                replica, start_time + wait_seconds, byte_count, end_time, is_upload, _excluded_replica.get()
            )
            if not self._is_polling:
                self._is_polling = True
                threading.Thread(target=self._run_polls, name="lemark-tracker", daemon=True).start()
        try:
            yield
            self._poll_share.record_answer()
            seconds = time.monotonic() - start_time
            if not wait_seconds:
                self._smoothed_latency += (seconds - self._smoothed_latency) / 4
            elif seconds > wait_seconds:
                seconds -= wait_seconds
            proven_rate = byte_count / (2 * seconds + _ROUND_TRIP_MARGIN_SECONDS)
            self._bytes_per_second = min(max(self._bytes_per_second, proven_rate), _MAX_BYTES_PER_SECOND)
        finally:
            with self._lock:
                del self._calls[call]
                self._activity_time = time.monotonic()

    def _run_polls(self) -> None:
        with suppress(LemarkError, ValueError):  # The client or a channel is closed.
            while True:
                time.sleep(_BUSY_POLL_SECONDS if self._has_slow_link(time.monotonic()) else _MIN_POLL_SECONDS)
                now = time.monotonic()
                with self._lock:
                    if not self._calls and now > self._activity_time + _IDLE_SECONDS:
                        self._is_polling = False
                        return
                    delay = max((now - item.due_time for item in self._calls.values()), default=0)
                timeout = max(_MIN_TIMEOUT_SECONDS, 3 * self._smoothed_latency)
                is_urgent = delay >= min(timeout / 2, _MAX_SUSPICION_SECONDS) or self._has_backlog
                if not is_urgent:
                    self._progress_count = 0
                if now < self._poll_time + self._compute_poll_interval(is_urgent, now):
                    continue
                self._measure_replicas()
                self._cancel_calls(now - timeout)

    def _compute_poll_interval(self, is_urgent: bool, now: float) -> float:
        if is_urgent or self._poll_count < _INITIAL_POLL_COUNT:
            return min(self._poll_share.scale_interval(_MIN_POLL_SECONDS, now), _MAX_URGENT_POLL_SECONDS)
        return self._poll_share.scale_interval(_MAX_POLL_SECONDS, now)

    def _measure_replicas(self) -> None:
        start_time = time.monotonic()
        results = [result for result in self._poll_replicas(self._poll_timeout) if result[0].is_voter]
        answers = [(replica, status, seconds) for replica, status, seconds in results if status is not None]
        growth = 1 + min(start_time - self._poll_time, 1) / _ROUND_TRIP_GROWTH_SECONDS
        self._poll_time = start_time
        minority_count = len(results) // 2
        if len(answers) <= minority_count:
            if self._poll_timeout >= _MAX_POLL_SECONDS:
                self._unreachable_replicas = {replica for replica, status, _ in results if status is None}
            self._poll_timeout, self._progress_count = _MAX_POLL_SECONDS, 0
            return
        self._unreachable_replicas = set()
        self._poll_count += 1
        self._poll_timeout = _MIN_TIMEOUT_SECONDS + 2 * answers[minority_count][2]
        commit_index = sorted(status.commit_index for _, status, _ in answers)[-1 - minority_count]
        self._progress_count = self._progress_count + 1 if commit_index > self._commit_index else 0
        required_index, self._commit_index = min(commit_index, self._commit_index), commit_index
        leader_counts = Counter(status.leader_id for _, status, _ in answers if status.HasField("leader_id"))
        has_leader = max(leader_counts.values(), default=0) > minority_count
        with self._lock:
            self._round_trips = {site: growth * seconds for site, seconds in self._round_trips.items()}
            for replica, _, seconds in answers:
                self._round_trips[replica.site] = min(seconds, self._round_trips.get(replica.site, math.inf))
            statuses = {
                replica: status
                for replica, status, _ in answers
                if status.HasField("leader_id") or not has_leader
            }
            queue_delay_us = sorted(status.queue_delay_us for _, status, _ in answers)[-1 - minority_count]
            self._update_health(statuses, required_index, queue_delay_us, start_time)
            self._health_time = start_time

    def _update_health(
        self,
        statuses: dict[Replica, ledger_pb2.GetReplicaStatusResponse],
        required_index: int,
        queue_delay_us: int,
        now: float,
    ) -> None:
        """`required_index` and `queue_delay_us` are the majority's."""
        max_queue_delay_us = 2 * max(queue_delay_us, _TARGET_QUEUE_DELAY_US)
        self._healthy_replicas, self._has_backlog, self._is_overloaded = set(), False, False
        for replica, status in statuses.items():
            commit_index, commit_time = self._commit_times.get(replica, (-1, now))
            if status.commit_index != commit_index:
                self._commit_times[replica] = status.commit_index, (commit_time := now)
            is_lagging = status.commit_index < required_index
            has_longer_queue = status.queue_delay_us > max_queue_delay_us
            if replica == self._origin:
                self._is_overloaded = queue_delay_us > _TARGET_QUEUE_DELAY_US and not has_longer_queue
            if is_lagging or has_longer_queue:
                is_stalled = is_lagging and now - commit_time >= _MIN_SLOWNESS_SECONDS
                if replica != self._origin or is_stalled or self._record_slowness(replica, now, now):
                    continue
                self._has_backlog = not self._is_overloaded
            self._healthy_replicas.add(replica)

    def _record_slowness(self, origin: Replica, start_time: float, now: float) -> bool:
        """`origin` has been slow since `start_time`. Returns whether this client must leave it."""
        slowness = self._slowness
        min_end_time = start_time - _MIN_SLOWNESS_SECONDS
        if not slowness or slowness.origin != origin or slowness.end_time < min_end_time:
            slowness = self._slowness = _Slowness(origin, start_time, now)
        slowness.end_time = now
        return now - slowness.start_time >= self._departure_seconds and not self._is_overloaded

    def _cancel_calls(self, overdue_time: float) -> None:
        now = time.monotonic()
        with self._lock:
            large_calls = [item for item in self._calls.values() if item.byte_count >= _MIN_LARGE_CALL_BYTES]
            replicas = {item.replica for item in self._calls.values()}
            busy_replicas = set(filter(self.get_busy_seconds, replicas))
            # A poll that started before an upload has no secondary channel, and can time out behind it.
            busy_replicas.update(
                item.replica
                for item in large_calls
                if item.is_upload and item.registration_time >= self._health_time
            )
            cancelled_count = sum(item.is_cancelled for item in large_calls)
            for call, item in self._calls.items():
                if (replica := item.replica) in busy_replicas:
                    continue
                is_slow = item.due_time < overdue_time and self._progress_count >= _PROGRESS_POLL_COUNT
                if is_slow and replica == self._origin:
                    is_slow = self._record_slowness(replica, item.due_time, now)
                # If a second replica is as slow, the cause is elsewhere.
                if is_slow and now >= self._suspension_deadline:
                    self._failure_deadlines[replica] = self._suspension_deadline = now + _SUSPENSION_SECONDS
                has_failed = now < self._failure_deadlines.get(replica, 0)
                is_failing = has_failed or replica not in self._healthy_replicas
                if is_failing and self.find_nearest_replica((item.excluded,)):
                    call.cancel()
                    item.is_cancelled = True
            if sum(item.is_cancelled for item in large_calls) > cancelled_count:
                self._bytes_per_second = max(self._bytes_per_second / _RATE_DIVISOR, _MIN_BYTES_PER_SECOND)
