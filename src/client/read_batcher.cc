#include "client/read_batcher.h"

#include "client/replica_tracker.h"

namespace lemark {
namespace {

// How long attempts wait behind a slow request, and the resolution of their timeouts.
constexpr Duration tick_interval = std::chrono::milliseconds(10);
// After this silence, status polls find the replicas that are up, so that a retry goes to one of them.
constexpr Duration suspicion_timeout = std::chrono::milliseconds(200);
constexpr Duration probe_interval = std::chrono::milliseconds(100);

std::vector<ReadAttempt> take_attempts(std::deque<ReadAttempt>& queue, size_t max_count) {
  const auto end = queue.begin() + static_cast<ptrdiff_t>(std::min(queue.size(), max_count));
  std::vector attempts(std::move_iterator(queue.begin()), std::move_iterator(end));
  queue.erase(queue.begin(), end);
  return attempts;
}

void fail_attempts(std::deque<ReadAttempt>& queue, size_t count, ReplicaId replica, const Error& error) {
  for (const ReadAttempt& attempt : take_attempts(queue, count)) attempt.handle_answer(replica, error);
}

}  // namespace

void ReadBatcher::add_attempt(ReplicaId replica, ReplicaId excluded_replica, ReadAttempt attempt) {
  const Route route(replica, excluded_replica);
  Queue& queue = queues_[route];
  queue.attempts.push_back(std::move(attempt));
  send_queued_attempts(route, queue);
}

void ReadBatcher::send_queued_attempts(Route route, Queue& queue) {
  if (connections_.is_closed()) {
    return fail_attempts(queue.attempts, SIZE_MAX, no_replica, Connections::create_closed_error());
  }
  while (queue.attempts.size() >= (queue.awaited_replica == no_replica ? 1 : max_read_query_count)) {
    schedule_tick();
    const size_t query_count = std::min(queue.attempts.size(), max_read_query_count);
    const ReplicaId replica = select_replica(route, query_count);
    if (replica == no_replica) return;
    const size_t capacity = get_capacity(replica, query_count);
    const auto stream = capture_error([&] { return &open_stream(replica); });
    if (const auto* error = std::get_if<Error>(&stream)) {
      return fail_attempts(queue.attempts, SIZE_MAX, no_replica, *error);
    }
    ReadStream& open = *std::get<ReadStream*>(stream);
    open.send_attempts(take_attempts(queue.attempts, capacity),
                       route.first == no_replica &&
                           std::popcount(connections_.get_context().get_tracker().get_voters()) > 1);
    queue.awaited_replica = replica;
  }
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
  if (route.second == no_replica) {
    const ReplicaId replica = tracker.select_read_replica(query_count, Clock::now());
    if (has_capacity(replica)) return replica;
  }
  for (int count = std::popcount(tracker.get_voters()); count > 0; --count) {
    const ReplicaId replica = tracker.select_replica(route.second, Clock::now());
    if (has_capacity(replica)) return replica;
  }
  return no_replica;
}

// A stream is replaced together with its channel, whose connection is suspected to be dead.
ReadStream& ReadBatcher::open_stream(ReplicaId replica) {
  auto stub = connections_.get_stub(replica);
  std::shared_ptr<ReadStream>& stream = streams_[replica];
  if (stream && !stream->has_ended() && stream->get_stub() == stub) return *stream;
  if (stream) stream->cancel_stream();
  stream = std::make_shared<ReadStream>(connections_, replica, std::move(stub),
                                        [this, replica] { handle_progress(replica); });
  stream->start_stream();
  return *stream;
}

void ReadBatcher::handle_progress(ReplicaId replica) {
  if (streams_.at(replica)->has_started()) {
    next_probe_times_.erase(replica);
  } else {
    next_probe_times_[replica] = Clock::now() + probe_interval;
  }
  for (auto& [route, queue] : queues_) {
    if (queue.awaited_replica == replica) queue.awaited_replica = no_replica;
    send_queued_attempts(route, queue);
  }
}

void ReadBatcher::schedule_tick() {
  if (std::exchange(is_tick_scheduled_, true)) return;
  connections_.get_executor().schedule_task(Clock::now() + tick_interval, [this] { handle_tick(); });
}

void ReadBatcher::handle_tick() {
  is_tick_scheduled_ = false;
  const TimePoint now = Clock::now();
  for (const auto& [replica, stream] : std::map(streams_)) {
    if (!stream->expire_attempts(now)) continue;
    schedule_tick();
    if (stream->get_silence(now) >= suspicion_timeout) connections_.poll_replicas(now);
  }
  for (auto& [route, queue] : queues_) {
    const auto unexpired = std::ranges::find_if(
        queue.attempts, [&](const ReadAttempt& attempt) { return attempt.deadline > now; });
    fail_attempts(queue.attempts, unexpired - queue.attempts.begin(), no_replica,
                  Error(ErrorCode::overloaded, "the replicas have not answered the earlier reads"));
    queue.awaited_replica = no_replica;
    send_queued_attempts(route, queue);
  }
}

void ReadBatcher::close_streams() {
  for (const auto& [replica, stream] : streams_) stream->cancel_stream();
  for (auto& [route, queue] : queues_) send_queued_attempts(route, queue);
}

}  // namespace lemark
