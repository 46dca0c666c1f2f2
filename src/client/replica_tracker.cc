#include "client/replica_tracker.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr Duration poll_interval = 15ms;
// How long a status report counts, and how long a search waits for a majority of reports.
constexpr Duration report_lifetime = 250ms;
// A failed replica gets one read per interval until it answers again.
constexpr Duration trial_interval = 500ms;
constexpr size_t max_read_group_size = 512;

}  // namespace

ReplicaTracker::ReplicaTracker(ReplicaSet voters) : voters_(voters) {
  // Short-lived processes start at different replicas.
  for (auto count = std::random_device{}() % std::popcount(voters); count > 0; --count) {
    select_replica(no_replica, {});
  }
}

void ReplicaTracker::set_voters(ReplicaSet voters) {
  const std::lock_guard lock(mutex_);
  voters_ = voters;
  if (!contains_replica(voters_, leader_)) leader_ = no_replica;
}

ReplicaSet ReplicaTracker::get_voters() const {
  const std::lock_guard lock(mutex_);
  return voters_;
}

ReplicaId ReplicaTracker::get_leader() const {
  const std::lock_guard lock(mutex_);
  return leader_;
}

ReplicaId ReplicaTracker::get_confirmed_leader(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return now < confirmation_expiry_time_ ? confirmed_leader_ : no_replica;
}

Term ReplicaTracker::get_majority_term() const {
  const std::lock_guard lock(mutex_);
  return majority_term_;
}

void ReplicaTracker::record_leader(ReplicaId replica) {
  const std::lock_guard lock(mutex_);
  if (leader_ == no_replica) leader_ = replica;
}

void ReplicaTracker::record_redirect(ReplicaId replica, ReplicaId leader_hint) {
  const std::lock_guard lock(mutex_);
  if (leader_ != replica && leader_ != no_replica) return;
  leader_ = contains_replica(voters_, leader_hint) ? leader_hint : no_replica;
  for (ReplicaState& state : replicas_) {
    if (state.reported_leader == replica) state.reported_leader = no_replica;
  }
}

std::vector<ReplicaId> ReplicaTracker::start_polls(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now - last_poll_time_ > report_lifetime) search_start_time_ = now;
  last_poll_time_ = now;
  std::vector<ReplicaId> due_replicas;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    ReplicaState& state = replicas_[replica];
    if (!contains_replica(voters_, replica) || state.is_polling || now < state.next_poll_time) continue;
    state.is_polling = true;
    state.next_poll_time = now + poll_interval;
    due_replicas.push_back(replica);
  }
  return due_replicas;
}

void ReplicaTracker::finish_poll(ReplicaId replica, const ReplicaStatus* status, TimePoint now) {
  const std::lock_guard lock(mutex_);
  ReplicaState& state = replicas_[replica];
  state.is_polling = false;
  if (status == nullptr) return;
  state.report_expiry_time = now + report_lifetime;
  state.reported_term = status->term;
  state.reported_leader = status->leader;
  update_leader(now);
}

void ReplicaTracker::update_leader(TimePoint now) {
  struct Support {
    ReplicaSet reporters = 0;
    Term min_term = UINT64_MAX;
  };
  std::array<Support, max_replica_count> supports;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    const ReplicaState& state = replicas_[replica];
    if (now >= state.report_expiry_time || !contains_replica(voters_, state.reported_leader)) continue;
    Support& support = supports[state.reported_leader];
    support.reporters |= to_replica_set(replica);
    support.min_term = std::min(support.min_term, state.reported_term);
  }
  const auto* best = std::ranges::max_element(
      supports, {}, [](const Support& support) { return std::popcount(support.reporters); });
  if (contains_majority(best->reporters, voters_)) {
    majority_term_ = best->min_term;
    confirmed_leader_ = static_cast<ReplicaId>(best - supports.begin());
    confirmation_expiry_time_ = now + report_lifetime;
  } else if (best->reporters == 0 || best->min_term < majority_term_ ||
             now - search_start_time_ < report_lifetime) {
    return;
  }
  leader_ = static_cast<ReplicaId>(best - supports.begin());
}

ReplicaId ReplicaTracker::select_replica(ReplicaId excluded_replica, TimePoint now) {
  const std::lock_guard lock(mutex_);
  return select_next_replica(excluded_replica, now);
}

ReplicaId ReplicaTracker::select_read_replica(size_t query_count, TimePoint now) {
  const std::lock_guard lock(mutex_);
  ReadGroup& group = read_group_;
  if (group.answer_count >= group.query_count || group.query_count >= max_read_group_size ||
      !contains_replica(get_live_voters(now), group.replica) || replicas_[group.replica].next_trial_time) {
    group = {select_next_replica(no_replica, now)};
  }
  group.query_count += query_count;
  return group.replica;
}

// The voters that have answered a recent poll if they are a majority, or else all.
ReplicaSet ReplicaTracker::get_live_voters(TimePoint now) const {
  ReplicaSet reporters = 0;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (now < replicas_[replica].report_expiry_time) reporters |= to_replica_set(replica);
  }
  return contains_majority(reporters, voters_) ? reporters & voters_ : voters_;
}

ReplicaId ReplicaTracker::select_next_replica(ReplicaId excluded_replica, TimePoint now) {
  const ReplicaSet candidates = get_live_voters(now);
  for (const bool accept_failed : {false, true}) {
    for (int step = 1; step <= max_replica_count; ++step) {
      const auto replica = static_cast<ReplicaId>((last_selected_ + step) % max_replica_count);
      if (!contains_replica(candidates, replica) || replica == excluded_replica) continue;
      if (auto& next_trial_time = replicas_[replica].next_trial_time; next_trial_time && !accept_failed) {
        if (now < *next_trial_time) continue;
        next_trial_time = now + trial_interval;
      }
      last_selected_ = replica;
      return replica;
    }
  }
  return excluded_replica;
}

void ReplicaTracker::record_success(ReplicaId replica) {
  const std::lock_guard lock(mutex_);
  replicas_[replica].next_trial_time.reset();
  if (replica == read_group_.replica) ++read_group_.answer_count;
}

void ReplicaTracker::record_failure(ReplicaId replica, TimePoint now) {
  const std::lock_guard lock(mutex_);
  replicas_[replica].next_trial_time = now + trial_interval;
}

}  // namespace lemark
