#include "client/reference_quorum.h"

#include <bit>

#include "client/replica_tracker.h"

namespace lemark {
namespace {

// One replica may be compromised.
constexpr size_t required_vote_count = 2;
// Until the first answer, the timeout allows for an upload of 1 Mbit/s.
constexpr Duration upload_time_per_byte = std::chrono::microseconds(8);
constexpr Duration max_timeout = std::chrono::seconds(2);

}  // namespace

ReferenceQuorum::ReferenceQuorum(Connections& connections, const ReferenceQuery& query, TimePoint deadline,
                                 ResultCallback callback)
    : connections_(connections),
      request_(to_proto(query).SerializeAsString()),
      item_count_(query.items.size()),
      deadline_(deadline),
      callback_(std::move(callback)) {}

size_t ReferenceQuorum::get_required_count() const {
  return std::min<size_t>(required_vote_count,
                          std::popcount(connections_.get_context().get_tracker().get_voters()));
}

std::string ReferenceQuorum::describe_failure() const {
  return fmt::format("{} of {} replicas have checked the references{}{}",
                     std::max(votes_.size(), earlier_version_count_), get_required_count(),
                     last_failure_.empty() ? "" : "; ", last_failure_);
}

void ReferenceQuorum::start_calls(ReplicaId first_replica) {
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  if (contains_replica(tracker.get_voters(), first_replica)) call_replica(first_replica);
  while (std::cmp_less(std::popcount(open_replicas_), get_required_count()) && call_next_replica()) continue;
  timeout_ = tracker.get_answer_timeout(start_time_) + upload_time_per_byte * request_.size();
  schedule_timeout(timeout_);
}

bool ReferenceQuorum::call_next_replica() {
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  const ReplicaSet excluded = open_replicas_ | answered_replicas_ | failed_replicas_;
  if ((tracker.get_voters() & ~excluded) == 0) return false;
  const ReplicaId replica =
      tracker.select_read_replica(connections_.get_spread_index(), excluded, Clock::now());
  // Another thread may have changed the voters. No replica may vote twice.
  if (contains_replica(excluded, replica)) return false;
  call_replica(replica);
  return true;
}

void ReferenceQuorum::call_replica(ReplicaId replica) {
  open_replicas_ |= to_replica_set(replica);
  configuration_number_ = connections_.get_context().get_configuration()->number;
  // A call can fail synchronously, and `response` is valid only during its callback.
  auto post_response = [&executor = connections_.get_executor(), weak_self = weak_from_this(),
                        replica](const Result<ByteView>& response) {
    const auto* error = std::get_if<Error>(&response);
    executor.post_task([weak_self, replica, error = error != nullptr ? std::optional(*error) : std::nullopt,
                        encoded = error != nullptr ? Bytes() : to_bytes(std::get<ByteView>(response))] {
      if (const auto self = weak_self.lock())
        self->handle_response(replica, error ? Result<ByteView>(*error) : ByteView(encoded));
    });
  };
  connections_.start_encoded_call(replica, "Ledger/CheckReferences", request_, deadline_,
                                  std::move(post_response), /*is_method_optional=*/true);
}

void ReferenceQuorum::handle_response(ReplicaId replica, const Result<ByteView>& response) {
  if (!callback_ || connections_.is_closed()) return;
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  open_replicas_ &= ~to_replica_set(replica);
  overdue_replicas_ &= open_replicas_;
  try {
    if (const auto* error = std::get_if<Error>(&response)) throw Error(*error);
    add_answer(from_proto(http2::parse_proto<v1::CheckReferencesResponse>(std::get<ByteView>(response))));
    tracker.record_success(replica);
    if (std::exchange(answered_replicas_, answered_replicas_ | to_replica_set(replica)) == 0) {
      const TimePoint now = Clock::now();
      timeout_ =
          std::max(tracker.get_answer_timeout(now), std::chrono::duration_cast<Duration>(now - start_time_));
      schedule_timeout(timeout_);
    }
  } catch (const Error& error) {
    handle_failure(replica, error);
    if (!callback_ || call_next_replica()) return;
  }
  if (try_finish(/*accepts_disagreement=*/false) || open_replicas_ != overdue_replicas_ ||
      call_next_replica())
    return;
  if (!try_finish(/*accepts_disagreement=*/true)) schedule_timeout(backoff_.take_delay());
}

void ReferenceQuorum::handle_failure(ReplicaId replica, const Error& error) {
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  last_failure_ = error.what();
  failed_replicas_ |= to_replica_set(replica);
  tracker.record_failure(replica, Clock::now());
  // A new configuration may have removed the replica.
  connections_.refresh_configurations(tracker.select_replica(to_replica_set(replica), Clock::now()));
  if (error.get_code() != ErrorCode::permission_denied) return;
  denying_replicas_ |= to_replica_set(replica);
  if (std::cmp_less(std::popcount(denying_replicas_), get_required_count())) return;
  denying_replicas_ = 0;
  connections_.confirm_refusal(configuration_number_, [weak_self = weak_from_this(), error](bool is_final) {
    const auto self = weak_self.lock();
    if (is_final && self && self->callback_) std::exchange(self->callback_, nullptr)(error);
  });
}

void ReferenceQuorum::add_answer(ReferenceAnswer answer) {
  if (answer.format_version < guarded_format_version) {
    ++earlier_version_count_;
    return;
  }
  Vote vote{answer.check_time};
  for (auto& [offset, spelling] : answer.used_references) {
    if (offset >= item_count_)
      throw_error(ErrorCode::invalid_argument, "offset {} exceeds the {} references", offset, item_count_);
    vote.spellings[offset] = std::move(spelling);
  }
  votes_.push_back(std::move(vote));
}

std::optional<ReferenceAnswer> ReferenceQuorum::combine_votes(bool accepts_disagreement) const {
  const size_t required_count = get_required_count();
  if (votes_.size() < required_count)
    return earlier_version_count_ >= required_count ? std::optional(ReferenceAnswer{}) : std::nullopt;
  ReferenceAnswer result{guarded_format_version, max_timestamp};
  std::vector<Timestamp> times;  // Of the votes that confirm one reference, the latest first.
  const Duration window =
      std::chrono::seconds(connections_.get_context().get_configuration()->duplicate_window_seconds);
  for (uint32_t offset = 0; offset < item_count_; ++offset) {
    UsedReference used{offset};
    times.clear();
    for (const Vote& vote : votes_) {
      if (const auto spelling = vote.spellings.find(offset); spelling == vote.spellings.end()) {
        times.push_back(vote.check_time);
      } else if (used.spelling.empty()) {
        used.spelling = spelling->second;
      }
    }
    if (times.size() < required_count) {
      if (!accepts_disagreement && votes_.size() - times.size() < required_count) return std::nullopt;
      result.used_references.push_back(std::move(used));
      continue;
    }
    std::ranges::sort(times, std::greater{});
    const Timestamp time = times[required_count - 1];
    // One replica's early time would let the batch expire.
    if (!accepts_disagreement && times.size() == required_count &&
        std::cmp_greater(times.front() - time, window.count() / 2))
      return std::nullopt;
    result.check_time = std::min(result.check_time, time);
  }
  return result;
}

bool ReferenceQuorum::try_finish(bool accepts_disagreement) {
  std::optional<ReferenceAnswer> result = combine_votes(accepts_disagreement);
  if (result) std::exchange(callback_, nullptr)(std::move(*result));
  return result.has_value();
}

void ReferenceQuorum::schedule_timeout(Duration delay) {
  connections_.get_executor().schedule_task(
      Clock::now() + delay, [weak_self = weak_from_this(), number = ++timer_number_] {
        if (const auto self = weak_self.lock(); self && self->timer_number_ == number) self->handle_timeout();
      });
}

void ReferenceQuorum::handle_timeout() {
  if (!callback_ || connections_.is_closed()) return;
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  const TimePoint now = Clock::now();
  tracker.request_polls(now);
  overdue_replicas_ = open_replicas_;
  visit_replicas(open_replicas_, [&](ReplicaId replica) { tracker.record_failure(replica, now); });
  if (!call_next_replica()) {
    if (try_finish(/*accepts_disagreement=*/true)) return;
    failed_replicas_ = 0;
    // The replicas that reported an earlier version may have activated version 3 since.
    if (!call_next_replica() && open_replicas_ == 0) {
      answered_replicas_ = 0;
      votes_.clear();
      earlier_version_count_ = 0;
      return start_calls(no_replica);
    }
  }
  schedule_timeout(std::exchange(timeout_, std::min(2 * timeout_, max_timeout)));
}

}  // namespace lemark
