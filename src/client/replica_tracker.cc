#include "client/replica_tracker.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// While a client waits for a silent replica, the interval is this fraction of its wait, within the next two.
constexpr int poll_interval_divisor = 8;
constexpr Duration min_poll_interval = 18ms;
constexpr Duration max_requested_poll_interval = 100ms;
// While a replica answers, but may be slow.
constexpr Duration suspicion_poll_interval = 45ms;
constexpr Duration max_poll_interval = 500ms;
// Whatever its PollShare, a client that waits or suspects a replica polls at least this often.
constexpr Duration max_urgent_poll_interval = 1s;
// A member with a reduced PollShare requests no polls for a wait of up to this long, as in a burst.
constexpr Duration max_ignored_wait = 200ms;
constexpr Duration min_poll_check_interval = 10ms;
constexpr Duration max_poll_check_interval = 100ms;
// An overload keeps some client waiting at all times. So for this long after a refusal, polls have the
// longest interval that a client can request.
constexpr Duration refusal_lifetime = 2s;
// These follow each other closely. The first includes the TLS handshakes.
constexpr uint64_t initial_poll_round_count = 5;
constexpr Duration idle_timeout = 2s;
constexpr Duration min_answer_timeout = 70ms;
constexpr Duration max_suspicion_timeout = 100ms;
constexpr int answer_timeout_factor = 3;
// Bounds the timeout that a replica gains by answering slowly.
constexpr Duration max_latency_sample = 500ms;
constexpr Duration move_postponement = 3s;
// After an overdue batch, since the handshakes of optional moves would add to an overload.
constexpr Duration delay_move_postponement = 250ms;
constexpr Duration latency_lifetime = 2s;
// A site is near if its round trip is within a quarter and this much of the least. It stays so within twice
// as much.
constexpr Duration round_trip_margin = 750us;
// How long a status report counts.
constexpr Duration report_lifetime = 250ms;
// A failed replica gets one read per interval until it answers again.
constexpr Duration trial_interval = 500ms;

// The member of `replicas` at `index`, modulo their count.
ReplicaId select_member(ReplicaSet replicas, uint64_t index) {
  for (index %= std::popcount(replicas); index > 0; --index) replicas &= replicas - 1;
  return static_cast<ReplicaId>(std::countr_zero(replicas));
}

// Multiplying by the golden ratio spreads the clients of each replica evenly over the groups.
int get_client_group(uint64_t spread_index) {
  const uint64_t fraction = spread_index * 0x9e37'79b9'7f4a'7c15 >> 32;
  return client_group_count - 1 - static_cast<int>(fraction * client_group_count >> 32);
}

}  // namespace

// Processes start at different replicas.
ReplicaTracker::ReplicaTracker(std::vector<ReplicaSet> sites) : next_spread_index_(std::random_device{}()) {
  set_sites(std::move(sites));
  last_selected_ = select_member(voters_, next_spread_index_);
}

void ReplicaTracker::set_sites(std::vector<ReplicaSet> sites) {
  const std::lock_guard lock(mutex_);
  sites_ = std::move(sites);
  voters_ = 0;
  for (const ReplicaSet site : sites_) voters_ |= site;
  health_.set_voters(voters_);
  poll_round_count_ = 0;
}

void ReplicaTracker::set_member_count(size_t member_count) {
  const std::lock_guard lock(mutex_);
  poll_share_.set_member_count(member_count);
}

ReplicaSet ReplicaTracker::get_voters() const {
  const std::lock_guard lock(mutex_);
  return voters_;
}

ReplicaId ReplicaTracker::get_confirmed_leader(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return now < confirmation_expiry_time_ ? confirmed_leader_ : no_replica;
}

Term ReplicaTracker::get_majority_term() const {
  const std::lock_guard lock(mutex_);
  return majority_term_;
}

void ReplicaTracker::record_format_version(ReplicaId replica, FormatVersion version) {
  const std::lock_guard lock(mutex_);
  replicas_[replica].format_version = version;
}

std::optional<FormatVersion> ReplicaTracker::confirm_format_version(ReplicaId origin) const {
  const std::lock_guard lock(mutex_);
  int current_count = 0;
  int old_count = 0;
  visit_replicas(voters_, [&](ReplicaId replica) {
    const FormatVersion version = replicas_[replica].format_version;
    if (version != 0) ++(version >= format_version_4 ? current_count : old_count);
  });
  if (replicas_[origin].format_version >= format_version_4 || current_count >= 2) return format_version_4;
  if (old_count >= std::min(2, std::popcount(voters_))) return salted_format_version;
  return std::nullopt;
}

bool ReplicaTracker::record_activity(TimePoint now) {
  activity_time_.store(now, std::memory_order_relaxed);
  if (has_active_poller_) return false;
  const std::lock_guard lock(mutex_);
  if (has_active_poller_.exchange(true)) return false;
  if (!resume_polling_) return true;
  std::exchange(resume_polling_, nullptr)();
  return false;
}

void ReplicaTracker::suspend_polling(std::function<void()> resume_polling) {
  const std::lock_guard lock(mutex_);
  resume_polling_ = std::move(resume_polling);
  has_active_poller_ = false;
}

void ReplicaTracker::cancel_suspension() {
  const std::lock_guard lock(mutex_);
  resume_polling_ = nullptr;
}

bool ReplicaTracker::is_idle(TimePoint now) const { return now - activity_time_.load() > idle_timeout; }

void ReplicaTracker::request_polls(Clock::duration wait_duration) {
  const Duration interval = std::clamp(std::chrono::ceil<Duration>(wait_duration / poll_interval_divisor),
                                       min_poll_interval, max_requested_poll_interval);
  const std::lock_guard lock(mutex_);
  if (wait_duration <
      std::min(poll_share_.scale_interval(min_poll_interval) - min_poll_interval, max_ignored_wait))
    return;
  requested_poll_interval_ = std::min(requested_poll_interval_, interval);
}

Duration ReplicaTracker::get_poll_check_interval() const {
  const std::lock_guard lock(mutex_);
  return std::min(poll_share_.scale_interval(min_poll_check_interval), max_poll_check_interval);
}

Duration ReplicaTracker::scale_urgent_interval(Duration interval) const {
  return std::min(poll_share_.scale_interval(interval), max_urgent_poll_interval);
}

std::vector<ReplicaId> ReplicaTracker::start_polls(TimePoint now) {
  const std::lock_guard lock(mutex_);
  poll_share_.advance_time(now);
  const Duration own_interval = poll_round_count_ < initial_poll_round_count ? min_poll_interval
                                : health_.has_suspected_replica(now)         ? suspicion_poll_interval
                                                                             : max_poll_interval;
  const Duration interval = std::min(own_interval, requested_poll_interval_);
  if (now - last_poll_time_ <
      (interval < max_poll_interval ? scale_urgent_interval(interval) : poll_share_.scale_interval(interval)))
    return {};
  if (now < overload_expiry_time_ && now - last_poll_time_ < max_requested_poll_interval) return {};
  last_poll_time_ = now;
  requested_poll_interval_ = Duration::max();
  std::vector<ReplicaId> due_replicas;
  const ReplicaSet replicas = health_.start_polls(compute_answer_timeout(now) / 2, now);
  visit_replicas(replicas, [&](ReplicaId replica) { due_replicas.push_back(replica); });
  if (contains_majority(replicas, voters_)) ++poll_round_count_;
  return due_replicas;
}

void ReplicaTracker::finish_poll(ReplicaId replica, const ReplicaStatus* status, TimePoint now) {
  const std::lock_guard lock(mutex_);
  replicas_[replica].format_version = status != nullptr ? status->format_version : 0;
  if (status != nullptr) {
    ReplicaState& state = replicas_[replica];
    state.report_expiry_time = now + report_lifetime;
    state.reported_term = status->term;
    state.reported_leader = status->leader;
    update_leader(now);
  }
  // The first answers of a round precede its majority, so the previous round's counts.
  const bool has_leader = now < confirmation_expiry_time_ + max_poll_interval &&
                          replicas_[confirmed_leader_].reported_leader == confirmed_leader_;
  health_.finish_poll(replica, status, has_leader ? confirmed_leader_ : no_replica, now);
}

void ReplicaTracker::cancel_poll(ReplicaId replica) {
  const std::lock_guard lock(mutex_);
  health_.cancel_poll(replica);
}

void ReplicaTracker::update_leader(TimePoint now) {
  struct Support {
    ReplicaSet reporters = 0;
    Term min_term = Term(UINT64_MAX);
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
  if (!contains_majority(best->reporters, voters_)) return;
  majority_term_ = best->min_term;
  confirmed_leader_ = static_cast<ReplicaId>(best - supports.begin());
  // It must last until the next round of a waiting client, which a reduced PollShare postpones.
  confirmation_expiry_time_ = now + report_lifetime + scale_urgent_interval(max_requested_poll_interval) -
                              max_requested_poll_interval;
}

void ReplicaTracker::record_receipt(ReplicaId replica, Duration latency, TimePoint now) {
  const std::lock_guard lock(mutex_);
  ReplicaState& state = replicas_[replica];
  const int divisor = now - state.receipt_time < latency_lifetime ? 8 : 1;
  state.smoothed_latency += (std::min(latency, max_latency_sample) - state.smoothed_latency) / divisor;
  state.receipt_time = now;
  poll_share_.record_receipt();
}

TimePoint ReplicaTracker::get_receipt_time(ReplicaId replica) const {
  const std::lock_guard lock(mutex_);
  return replicas_[replica].receipt_time;
}

Duration ReplicaTracker::get_answer_timeout(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return compute_answer_timeout(now);
}

Duration ReplicaTracker::get_commit_delay(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return health_.get_commit_delay(now);
}

Duration ReplicaTracker::get_suspicion_timeout(TimePoint now) const {
  return std::min(get_answer_timeout(now) / 2, max_suspicion_timeout);
}

Duration ReplicaTracker::compute_answer_timeout(TimePoint now) const {
  std::optional<Duration> latency;
  visit_replicas(voters_, [&](ReplicaId replica) {
    const ReplicaState& state = replicas_[replica];
    if (now - state.receipt_time < latency_lifetime)
      latency = std::min(latency.value_or(Duration::max()), state.smoothed_latency);
  });
  return std::max(min_answer_timeout, answer_timeout_factor * latency.value_or(Duration()));
}

bool ReplicaTracker::reserve_move(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now < next_move_time_) return false;
  next_move_time_ = now + min_answer_timeout;
  return true;
}

void ReplicaTracker::postpone_moves(TimePoint now) {
  const std::lock_guard lock(mutex_);
  next_move_time_ = now + move_postponement;
}

void ReplicaTracker::record_overload(TimePoint now) {
  const std::lock_guard lock(mutex_);
  overload_expiry_time_ = now + refusal_lifetime;
  next_move_time_ = std::max(next_move_time_, overload_expiry_time_);
}

void ReplicaTracker::record_refusal(ReplicaId replica, TimePoint now) {
  const std::lock_guard lock(mutex_);
  health_.record_refusal(replica, now);
}

void ReplicaTracker::record_delay(ReplicaId replica, TimePoint start_time, TimePoint now) {
  const std::lock_guard lock(mutex_);
  next_move_time_ = std::max(next_move_time_, now + delay_move_postponement);
  health_.record_delay(replica, start_time, replicas_[replica].receipt_time, now);
}

bool ReplicaTracker::is_failing(ReplicaId replica, uint64_t spread_index, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return !contains_replica(voters_ & ~health_.get_failing_voters(now, get_client_group(spread_index)),
                           replica);
}

bool ReplicaTracker::is_suspended(ReplicaId replica, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return health_.is_suspended(replica, now);
}

ReplicaSet ReplicaTracker::get_healthy_voters(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return voters_ & ~health_.get_failing_voters(now);
}

ReplicaId ReplicaTracker::find_nearest_replica(uint64_t spread_index, ReplicaSet excluded_replicas,
                                               TimePoint now) {
  const std::lock_guard lock(mutex_);
  return select_nearest_replica(spread_index, excluded_replicas, now);
}

ReplicaId ReplicaTracker::select_nearest_replica(uint64_t spread_index, ReplicaSet excluded_replicas,
                                                 TimePoint now) {
  const ReplicaSet candidates =
      voters_ & ~excluded_replicas & ~health_.get_failing_voters(now, get_client_group(spread_index));
  Duration min_round_trip = Duration::max();
  for (const ReplicaSet site : sites_) {
    if ((site & candidates) != 0) min_round_trip = std::min(min_round_trip, health_.get_round_trip(site));
  }
  if (min_round_trip == Duration::max()) return no_replica;
  ReplicaSet near_voters = 0;
  for (const ReplicaSet site : sites_) {
    const Duration margin = round_trip_margin * ((site & near_voters_) != 0 ? 2 : 1);
    if ((site & candidates) != 0 && health_.get_round_trip(site) <= min_round_trip * 5 / 4 + margin)
      near_voters |= site;
  }
  if (excluded_replicas == 0) near_voters_ = near_voters;
  // The leader saturates first, and its site's clients can afford a further hop if other sites are remote.
  const ReplicaSet near_followers = near_voters & candidates & ~to_excluded_set(confirmed_leader_);
  const ReplicaSet targets = near_voters != voters_ && std::popcount(near_followers) >= 2
                                 ? near_followers
                                 : near_voters & candidates;
  const ReplicaId replica = select_member(near_voters, spread_index);
  if (contains_replica(targets, replica)) return replica;
  return select_member(targets, spread_index / std::popcount(near_voters));
}

ReplicaId ReplicaTracker::select_replica(ReplicaSet excluded_replicas, TimePoint now) {
  const std::lock_guard lock(mutex_);
  return select_next_replica(excluded_replicas, now);
}

ReplicaId ReplicaTracker::select_read_replica(uint64_t spread_index, ReplicaSet excluded_replicas,
                                              TimePoint now) {
  const std::lock_guard lock(mutex_);
  ReplicaSet failed_replicas = 0;
  visit_replicas(voters_, [&](ReplicaId replica) {
    if (now < replicas_[replica].next_trial_time) failed_replicas |= to_replica_set(replica);
  });
  const ReplicaId replica = select_nearest_replica(spread_index, excluded_replicas | failed_replicas, now);
  if (replica == no_replica) return select_next_replica(excluded_replicas, now);
  if (auto& next_trial_time = replicas_[replica].next_trial_time) next_trial_time = now + trial_interval;
  return replica;
}

ReplicaId ReplicaTracker::select_next_replica(ReplicaSet excluded_replicas, TimePoint now) {
  ReplicaSet candidates = voters_;
  for (const ReplicaSet avoided_replicas : {excluded_replicas, health_.get_failing_voters(now)}) {
    if ((candidates & ~avoided_replicas) != 0) candidates &= ~avoided_replicas;
  }
  for (int step = 1;; ++step) {
    const auto replica = static_cast<ReplicaId>((last_selected_ + step) % max_replica_count);
    if (!contains_replica(candidates, replica)) continue;
    if (auto& next_trial_time = replicas_[replica].next_trial_time;
        next_trial_time && step <= max_replica_count) {
      if (now < *next_trial_time) continue;
      next_trial_time = now + trial_interval;
    }
    return last_selected_ = replica;
  }
}

void ReplicaTracker::record_success(ReplicaId replica) {
  const std::lock_guard lock(mutex_);
  replicas_[replica].next_trial_time.reset();
}

void ReplicaTracker::record_failure(ReplicaId replica, TimePoint now) {
  const std::lock_guard lock(mutex_);
  replicas_[replica].next_trial_time = now + trial_interval;
}

}  // namespace lemark
