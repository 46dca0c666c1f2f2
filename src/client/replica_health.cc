#include "client/replica_health.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr Duration refusal_duration = 500ms;
// Moving a replica's clients costs handshakes and resends, and doubles the load of its neighbour. A burst or
// the stall of one link ends sooner than this.
constexpr Duration min_slowness_duration = 300ms;
// A replica also reports itself unhealthy for moments, in an election or a burst.
constexpr Duration min_degradation_duration = 2s;
// A suspension doubles if the replica is slow again within its duration.
constexpr Duration min_suspension_duration = 4s;
constexpr Duration max_suspension_duration = 32s;
// These two bound the resends that wrong suspensions can cause.
constexpr Duration min_suspension_interval = 1s;
constexpr int max_suspension_count = 2;
// A longer time without a commit is a stall of the whole ledger.
constexpr Duration max_progress_gap = 60ms;
// The round trip is the least sample, since queueing only adds to one. It can double in this time.
constexpr Duration round_trip_growth_time = 60s;

}  // namespace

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
  return polled_replicas;
}

void ReplicaHealth::finish_poll(ReplicaId replica, const ReplicaStatus* status, ReplicaId leader,
                                TimePoint now) {
  ReplicaState& state = replicas_[replica];
  const TimePoint poll_time = std::exchange(state.poll_time, std::nullopt).value_or(now);
  if (status == nullptr) {
    state.is_unhealthy = true;
    return;
  }
  if (state.round_trip != Duration::max()) {
    const auto age = std::min<Clock::duration>(poll_time - state.answered_poll_time, 1s);
    state.round_trip += state.round_trip * (age / 1ms) / (round_trip_growth_time / 1ms);
  }
  state.round_trip = std::min(state.round_trip, std::chrono::ceil<Duration>(now - poll_time));
  state.answered_poll_time = poll_time;
  state.commit_index = status->commit_index;
  state.degradation_time = status->is_healthy ? TimePoint::max() : std::min(state.degradation_time, now);

  const LogIndex commit_index = compute_majority_value(&ReplicaState::commit_index);
  if (std::exchange(commit_index_, commit_index) < commit_index &&
      now - std::exchange(progress_time_, now) > max_progress_gap) {
    progress_start_time_ = now;
  }

  // Unless the leader has answered since, a mismatch can be the start of an election.
  state.leader_mismatch_time = leader == no_replica || status->leader == leader
                                   ? TimePoint::max()
                                   : std::min(state.leader_mismatch_time, now);
  const bool is_cut_off =
      leader != no_replica && replicas_[leader].answered_poll_time > state.leader_mismatch_time;
  state.lag_start_time = status->commit_index < std::min(state.required_commit_index, commit_index_)
                             ? std::min(state.lag_start_time, now)
                             : TimePoint::max();
  const bool is_lagging = state.lag_start_time <= now - min_slowness_duration;
  if (is_lagging && !state.is_unhealthy) suspend_replica(replica, now);
  state.is_unhealthy = is_lagging || is_cut_off || status->role == "recovering";

  const TimePoint majority_poll_time = compute_majority_value(&ReplicaState::answered_poll_time);
  visit_replicas(voters_, [&](ReplicaId voter) {
    ReplicaState& other = replicas_[voter];
    const Duration round_trip = other.round_trip == Duration::max() ? Duration() : other.round_trip;
    other.is_unhealthy |=
        other.poll_time && majority_poll_time - *other.poll_time > 2 * tolerance_ + round_trip;
  });
}

void ReplicaHealth::record_refusal(ReplicaId replica, TimePoint now) {
  replicas_[replica].refusal_expiry_time = now + refusal_duration;
}

// After a stall, the ledger gets as long again to commit its backlog.
bool ReplicaHealth::record_delay(ReplicaId replica, TimePoint start_time, TimePoint now) {
  if (progress_time_ - std::max(progress_start_time_, start_time) < (now - start_time) / 2 ||
      now - progress_time_ > max_progress_gap / 2) {
    return false;
  }
  ReplicaState& state = replicas_[replica];
  if (start_time - std::exchange(state.last_delay_time, now) > min_slowness_duration)
    state.delay_start_time = start_time;
  return now - state.delay_start_time >= min_slowness_duration && suspend_replica(replica, now);
}

bool ReplicaHealth::has_unconfirmed_lag(TimePoint now) const {
  return std::ranges::any_of(replicas_, [&](const ReplicaState& state) {
    return state.lag_start_time <= now && now - state.lag_start_time <= 2 * min_slowness_duration &&
           now >= state.suspension_expiry_time;
  });
}

bool ReplicaHealth::suspend_replica(ReplicaId replica, TimePoint now) {
  ReplicaState& state = replicas_[replica];
  if (now < state.suspension_expiry_time) return true;
  const auto suspension_count = std::ranges::count_if(
      replicas_, [&](const ReplicaState& other) { return now < other.suspension_expiry_time; });
  if (now < next_suspension_time_ || suspension_count >= max_suspension_count) return false;
  next_suspension_time_ = now + min_suspension_interval;
  state.suspension_duration = now < state.suspension_expiry_time + state.suspension_duration
                                  ? std::min(2 * state.suspension_duration, max_suspension_duration)
                                  : min_suspension_duration;
  state.suspension_expiry_time = now + state.suspension_duration;
  return true;
}

ReplicaSet ReplicaHealth::get_failing_voters(TimePoint now) const {
  ReplicaSet failing_voters = 0;
  ReplicaSet healthy_voters = 0;
  ReplicaSet degraded_voters = 0;  // They answer, but may be slow, as during a backfill.
  visit_replicas(voters_, [&](ReplicaId replica) {
    const ReplicaState& state = replicas_[replica];
    if (state.is_unhealthy || now < std::max(state.refusal_expiry_time, state.suspension_expiry_time)) {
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
