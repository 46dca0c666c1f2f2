#include "client/read_batcher.h"

#include "client/replica_tracker.h"

namespace lemark {
namespace {

// The resolution of the attempts' timeouts.
constexpr Duration tick_interval = std::chrono::milliseconds(10);
// A client changes to the next of the nearest replicas after this many queries.
constexpr uint64_t queries_per_replica = 512;
constexpr Duration probe_interval = std::chrono::milliseconds(100);

std::vector<ReadAttempt> take_attempts(std::multimap<TimePoint, ReadAttempt>& queue, size_t max_count) {
  std::vector<ReadAttempt> attempts;
  attempts.reserve(std::min(queue.size(), max_count));
  while (!queue.empty() && attempts.size() < max_count)
    attempts.push_back(std::move(queue.extract(queue.begin()).mapped()));
  return attempts;
}

void fail_attempts(std::multimap<TimePoint, ReadAttempt>& queue, size_t count, ReplicaId replica,
                   const Error& error) {
  for (const ReadAttempt& attempt : take_attempts(queue, count)) attempt.handle_answer(replica, error);
}

}  // namespace

void ReadBatcher::add_attempt(ReplicaId replica, ReplicaSet excluded_replicas, ReadAttempt attempt) {
  Queue& queue = queues_[{replica, excluded_replicas}];
  const TimePoint deadline = attempt.deadline;
  queue.emplace_hint(queue.end(), deadline, std::move(attempt));
  if (std::exchange(is_send_scheduled_, true)) return;
  connections_.get_executor().schedule_task({}, [this] {
    is_send_scheduled_ = false;
    send_all_attempts();
  });
}

void ReadBatcher::send_all_attempts() {
  for (auto& [route, queue] : queues_) send_queued_attempts(route, queue);
  std::erase_if(queues_, [](const auto& entry) { return entry.first.second != 0 && entry.second.empty(); });
}

void ReadBatcher::send_queued_attempts(Route route, Queue& queue) {
  if (connections_.is_closed()) {
    return fail_attempts(queue, SIZE_MAX, no_replica, Connections::create_closed_error());
  }
  while (!queue.empty()) {
    schedule_tick();
    const size_t query_count = std::min(queue.size(), max_read_query_count);
    const ReplicaId replica = select_replica(route, query_count);
    if (replica == no_replica) return;
    const size_t capacity = get_capacity(replica, query_count);
    const auto stream = capture_error([&] { return &open_stream(replica); });
    if (const auto* error = std::get_if<Error>(&stream)) {
      return fail_attempts(queue, SIZE_MAX, no_replica, *error);
    }
    ReadStream& open = *std::get<ReadStream*>(stream);
    open.send_attempts(take_attempts(queue, capacity), has_alternative(route, replica));
    sent_query_count_ += capacity;
  }
}

// A replica whose answer awaits confirmation is excluded, so it cannot take the attempt instead.
bool ReadBatcher::has_alternative(Route route, ReplicaId replica) const {
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  if (route.first != no_replica || std::popcount(tracker.get_voters()) == 1) return false;
  return route.second == 0 ||
         tracker.find_nearest_replica(0, route.second | to_replica_set(replica), Clock::now()) != no_replica;
}

// A call without a connection fails at once. So one query probes such a replica, and a backlog stays queued
// instead of circulating through failures and retries.
size_t ReadBatcher::get_capacity(ReplicaId replica, size_t query_count) const {
  const auto entry = streams_.find(replica);
  if (entry == streams_.end()) return query_count;
  const ReadStream& stream = *entry->second;
  const auto probe_time = next_probe_times_.find(replica);
  if (probe_time != next_probe_times_.end() && !stream.has_started()) {
    return stream.has_ended() && (query_count == 1 || Clock::now() >= probe_time->second) ? 1 : 0;
  }
  return stream.has_ended() ? query_count : std::min(query_count, stream.get_free_query_count());
}

ReplicaId ReadBatcher::select_replica(Route route, size_t query_count) {
  const auto has_capacity = [&](ReplicaId replica) { return get_capacity(replica, query_count) > 0; };
  if (route.first != no_replica) return has_capacity(route.first) ? route.first : no_replica;
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  const TimePoint now = Clock::now();
  connections_.track_replicas(now);
  const ReplicaSet candidates = tracker.get_voters() & ~route.second;
  bool are_all_full = candidates != 0;
  visit_replicas(candidates,
                 [&](ReplicaId replica) { are_all_full = are_all_full && !has_capacity(replica); });
  if (are_all_full) return no_replica;
  const uint64_t spread_index = connections_.get_spread_index() + sent_query_count_ / queries_per_replica;
  const ReplicaId nearest = tracker.select_read_replica(spread_index, route.second, now);
  if (has_capacity(nearest)) return nearest;
  for (int count = std::popcount(tracker.get_voters()); count > 0; --count) {
    const ReplicaId replica = tracker.select_replica(route.second, now);
    if (has_capacity(replica)) return replica;
  }
  return no_replica;
}

ReadStream& ReadBatcher::open_stream(ReplicaId replica) {
  const auto found = streams_.find(replica);
  if (found != streams_.end() && !found->second->has_ended()) return *found->second;
  const auto stream =
      std::make_shared<ReadStream>(connections_, replica, [this, replica] { handle_progress(replica); });
  stream->start_stream(/*may_share_connection=*/!streams_.empty());
  return *(streams_[replica] = stream);
}

void ReadBatcher::handle_progress(ReplicaId replica) {
  if (streams_.at(replica)->has_started()) {
    next_probe_times_.erase(replica);
  } else {
    next_probe_times_[replica] = Clock::now() + probe_interval;
  }
  send_all_attempts();
}

void ReadBatcher::schedule_tick() {
  if (std::exchange(is_tick_scheduled_, true)) return;
  connections_.get_executor().schedule_task(Clock::now() + tick_interval, [this] { handle_tick(); });
}

void ReadBatcher::handle_tick() {
  is_tick_scheduled_ = false;
  const TimePoint now = Clock::now();
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  // After this silence, status polls find the replicas that are up, so that a retry goes to one of them.
  const Duration suspicion_timeout = tracker.get_suspicion_timeout(now);
  for (const auto& [replica, stream] : std::map(streams_)) {
    const auto silence = stream->get_silence(now);
    const bool is_silent = silence >= suspicion_timeout;
    const bool is_failing = is_silent && tracker.is_failing(replica, connections_.get_spread_index(), now) &&
                            tracker.find_nearest_replica(0, 0, now) != no_replica;
    if (!stream->expire_attempts(now, is_failing)) continue;
    schedule_tick();
    if (is_silent) tracker.request_polls(silence);
  }
  for (auto& [route, queue] : queues_) {
    fail_attempts(queue, std::distance(queue.begin(), queue.upper_bound(now)), no_replica,
                  Error(ErrorCode::overloaded, "the replicas have not answered the earlier reads"));
    send_queued_attempts(route, queue);
  }
}

void ReadBatcher::close_streams() {
  for (const auto& [replica, stream] : streams_) stream->cancel_stream();
  send_all_attempts();
}

}  // namespace lemark
