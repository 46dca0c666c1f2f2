#include "client/replica_health.h"

#include "client/send_window.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr Duration refusal_duration = 500ms;
// Moving clients costs handshakes and resends. A burst or the stall of one link ends sooner than this.
constexpr Duration min_slowness_duration = 300ms;
// So the last group leaves a replica within a second of its becoming slow.
constexpr Duration group_departure_interval = 45ms;
// If the replica is still slow, that shows before the third group has returned.
constexpr Duration group_return_interval = 200ms;
// A replica also reports itself unhealthy for moments, in an election or a burst.
constexpr Duration min_degradation_duration = 2s;
// A suspension doubles if the replica is slow again within its duration.
constexpr Duration min_suspension_duration = 4s;
constexpr Duration max_suspension_duration = 32s;
// The round trip is the least sample, since queueing only adds to one. It can double in this time.
constexpr Duration round_trip_growth_time = 60s;

}  // namespace

int ReplicaHealth::ReplicaState::count_suspended_groups(TimePoint now) const {
  const TimePoint return_time = suspension_time + suspension_duration;
  if (suspended_group_count == 0 || now < return_time) return suspended_group_count;
  const int64_t returned_count = 1 + (now - return_time) / group_return_interval;
  return static_cast<int>(std::max<int64_t>(suspended_group_count - returned_count, 0));
}

template <typename Value>
Value ReplicaHealth::compute_majority_value(Value ReplicaState::*field) const {
  std::vector<Value> values;
  visit_replicas(voters_, [&](ReplicaId replica) { values.push_back(replicas_[replica].*field); });
  std::ranges::sort(values, std::greater{});
  return values[values.size() / 2];
}

ReplicaSet ReplicaHealth::start_polls(Duration tolerance, TimePoint now) {
  tolerance_ = tolerance;
  if (now - sample_time_ >= tolerance) {
    earlier_commit_index_ = std::exchange(sampled_commit_index_, commit_index_);
    sample_time_ = now;
  }
  ReplicaSet polled_replicas = 0;
  visit_replicas(voters_, [&](ReplicaId replica) {
    ReplicaState& state = replicas_[replica];
    if (state.poll_time) return;
    state.poll_time = now;
    state.required_commit_index = earlier_commit_index_;
    polled_replicas |= to_replica_set(replica);
  });
  if (contains_majority(polled_replicas, voters_) && append_time_ < std::exchange(poll_round_time_, now))
    append_start_time_ = now;
  return polled_replicas;
}

void ReplicaHealth::finish_poll(ReplicaId replica, const ReplicaStatus* status, ReplicaId leader,
                                TimePoint now) {
  ReplicaState& state = replicas_[replica];
  const TimePoint poll_time = std::exchange(state.poll_time, std::nullopt).value_or(now);
  if (status == nullptr) {
    state.is_unhealthy = true;
    state.queue_delay = {};
    return;
  }
  if (state.round_trip != Duration::max()) {
    const auto age = std::min<Clock::duration>(poll_time - state.answered_poll_time, 1s);
    state.round_trip += state.round_trip * (age / 1ms) / (round_trip_growth_time / 1ms);
  }
  state.round_trip = std::min(state.round_trip, std::chrono::ceil<Duration>(now - poll_time));
  state.answered_poll_time = poll_time;
  state.last_index = std::max(status->last_index, status->commit_index);
  if (std::exchange(state.commit_index, status->commit_index) < status->commit_index) state.commit_time = now;
  state.queue_delay = status->queue_delay;
  state.degradation_time = status->is_healthy ? TimePoint::max() : std::min(state.degradation_time, now);
  update_progress(now);
  check_backlog(state, now);

  // Unless the leader has answered since, a mismatch can be the start of an election.
  state.leader_mismatch_time = leader == no_replica || status->leader == leader
                                   ? TimePoint::max()
                                   : std::min(state.leader_mismatch_time, now);
  const bool is_cut_off =
      leader != no_replica && replicas_[leader].answered_poll_time > state.leader_mismatch_time;
  const bool is_stalled =
      state.commit_index < std::min(state.required_commit_index, commit_index_) &&
      std::max(state.backlog_start_time, state.commit_time) <= now - min_slowness_duration;
  if (is_stalled) suspend_groups(state, /*is_stalled=*/true, now);
  state.is_unhealthy = is_stalled || is_cut_off || status->role == "recovering";

  const TimePoint majority_poll_time = compute_majority_value(&ReplicaState::answered_poll_time);
  visit_replicas(voters_, [&](ReplicaId voter) {
    ReplicaState& other = replicas_[voter];
    const Duration round_trip = other.round_trip == Duration::max() ? Duration() : other.round_trip;
    other.is_unhealthy |=
        other.poll_time && majority_poll_time - *other.poll_time > 2 * tolerance_ + round_trip;
  });
}

void ReplicaHealth::update_progress(TimePoint now) {
  queue_delay_ = compute_majority_value(&ReplicaState::queue_delay);
  commit_index_ = compute_majority_value(&ReplicaState::commit_index);
  if (uncommitted_append_ && uncommitted_append_->first <= commit_index_) {
    committed_append_time_ = std::exchange(uncommitted_append_, std::nullopt)->second;
    commit_delay_ = now - committed_append_time_;
  }
  const LogIndex last_index = compute_majority_value(&ReplicaState::last_index);
  if (last_index < last_index_) uncommitted_append_.reset();  // A new leader has truncated the log.
  if (std::exchange(last_index_, last_index) >= last_index) return;
  append_time_ = now;
  if (!uncommitted_append_) uncommitted_append_.emplace(last_index, now);
}

Duration ReplicaHealth::get_commit_delay(TimePoint now) const {
  // A delay counts for twice its length after the commit.
  Clock::duration delay = now < committed_append_time_ + 3 * commit_delay_ ? commit_delay_ : Duration();
  if (uncommitted_append_ && uncommitted_append_->first > commit_index_)
    delay = std::max(delay, now - uncommitted_append_->second);
  return std::chrono::ceil<Duration>(delay);
}

bool ReplicaHealth::has_longer_queue(const ReplicaState& state) const {
  return state.queue_delay > 2 * std::max(queue_delay_, target_queue_delay);
}

void ReplicaHealth::check_backlog(ReplicaState& state, TimePoint now) {
  const bool has_backlog =
      state.commit_index < std::min(state.required_commit_index, commit_index_) || has_longer_queue(state);
  state.backlog_start_time = has_backlog ? std::min(state.backlog_start_time, now) : TimePoint::max();
  if (!has_backlog) return;
  if (state.backlog_start_time <= now - min_slowness_duration) return suspend_groups(state, false, now);
  if (state.count_suspended_groups(now) < client_group_count)
    suspicion_expiry_time_ = now + 2 * group_departure_interval;
}

void ReplicaHealth::record_refusal(ReplicaId replica, TimePoint now) {
  replicas_[replica].refusal_expiry_time = now + refusal_duration;
}

// After a stall, the ledger gets as long again to commit its backlog.
void ReplicaHealth::record_delay(ReplicaId replica, TimePoint start_time, TimePoint receipt_time,
                                 TimePoint now) {
  suspicion_expiry_time_ = now + 2 * group_departure_interval;
  if (committed_append_time_ - std::max(append_start_time_, start_time) < (now - start_time) / 2) return;
  ReplicaState& state = replicas_[replica];
  if (start_time - std::exchange(state.last_delay_time, now) > min_slowness_duration)
    state.delay_start_time = start_time;
  if (now - state.delay_start_time < min_slowness_duration) return;
  const bool is_stalled = now - std::max(receipt_time, start_time) >= min_slowness_duration &&
                          state.queue_delay <= target_queue_delay;
  suspend_groups(state, is_stalled, now);
}

void ReplicaHealth::suspend_groups(ReplicaState& state, bool is_stalled, TimePoint now) {
  // Under an overload of the whole ledger, the next origin would be as slow.
  if (!is_stalled && queue_delay_ > target_queue_delay && !has_longer_queue(state)) return;
  if (!is_stalled && now - state.suspension_time < group_departure_interval) return;
  const int group_count = state.count_suspended_groups(now);
  // This bounds the resends that wrong suspensions can cause.
  const auto suspended_count = std::ranges::count_if(
      replicas_, [&](const ReplicaState& other) { return other.count_suspended_groups(now) > 0; });
  if (group_count == 0 && suspended_count >= std::max(2, (std::popcount(voters_) - 1) / 2)) return;
  const TimePoint return_time = state.suspension_time + state.suspension_duration;
  if (now >= return_time) {
    state.suspension_duration = now < return_time + state.suspension_duration
                                    ? std::min(2 * state.suspension_duration, max_suspension_duration)
                                    : min_suspension_duration;
  }
  state.suspension_time = now;
  state.suspended_group_count =
      is_stalled ? client_group_count : std::min(group_count + 1, client_group_count);
  if (state.suspended_group_count < client_group_count)
    suspicion_expiry_time_ = now + 2 * group_departure_interval;
}

ReplicaSet ReplicaHealth::get_failing_voters(TimePoint now, int group) const {
  ReplicaSet failing_voters = 0;
  ReplicaSet healthy_voters = 0;
  ReplicaSet degraded_voters = 0;  // They answer, but may be slow, as during a backfill.
  visit_replicas(voters_, [&](ReplicaId replica) {
    const ReplicaState& state = replicas_[replica];
    if (state.is_unhealthy || now < state.refusal_expiry_time || group < state.count_suspended_groups(now)) {
      failing_voters |= to_replica_set(replica);
    } else if (state.degradation_time <= now - min_degradation_duration) {
      degraded_voters |= to_replica_set(replica);
    } else if (state.degradation_time == TimePoint::max() && state.round_trip != Duration::max()) {
      healthy_voters |= to_replica_set(replica);
    }
  });
  return failing_voters | (contains_majority(healthy_voters, voters_) ? degraded_voters : 0);
}

Duration ReplicaHealth::get_round_trip(ReplicaSet replicas) const {
  Duration round_trip = Duration::max();
  visit_replicas(
      replicas, [&](ReplicaId replica) { round_trip = std::min(round_trip, replicas_[replica].round_trip); });
  return round_trip;
}

}  // namespace lemark
