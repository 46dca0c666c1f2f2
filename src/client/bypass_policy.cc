#include "client/bypass_policy.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// A longer gap between checks is idle time, or a pause of this process.
constexpr Duration max_check_gap = 50ms;
constexpr Duration poll_delay = 1s;
constexpr Duration origin_stall_timeout = 1s;
// A replica keeps a batch until it commits, and needs this long to depose a leader that ignores it.
constexpr Duration repeated_stall_timeout = 6s;
constexpr Duration max_commit_allowance = 12s;
// The cause may have been a short overload. So the client returns, and the duration doubles while the stalls
// recur.
constexpr Duration min_bypass_duration = 4s;
constexpr Duration max_bypass_duration = 64s;

}  // namespace

BypassPolicy::BypassPolicy(ReplicaTracker& tracker)
    : tracker_(tracker), bypass_duration_(min_bypass_duration) {}

void BypassPolicy::bypass_replica(ReplicaId replica, TimePoint now) {
  if (contains_majority(bypassed_replicas_, tracker_.get_voters())) bypassed_replicas_ = 0;
  bypassed_replicas_ |= to_replica_set(replica);
  bypass_deadline_ = now + bypass_duration_;
  stall_time_ = {};
}

bool BypassPolicy::check_progress(ReplicaId origin, TimePoint now) {
  const Duration elapsed_time = std::min(
      std::chrono::duration_cast<Duration>(now - std::exchange(last_check_time_, now)), max_check_gap);
  wait_time_ += elapsed_time;
  if (wait_time_ < poll_delay) {
    if (!is_bypassing() || now < bypass_deadline_) return false;
    bypassed_replicas_ = 0;
    bypass_duration_ = std::min(2 * bypass_duration_, max_bypass_duration);
    return false;
  }

  tracker_.request_polls(wait_time_);
  const ReplicaId leader = tracker_.get_confirmed_leader(now);
  if (leader == no_replica || origin == no_replica) return false;
  if (std::exchange(stalled_leader_, leader) != leader) {
    stall_time_ = {};
    bypass_duration_ = min_bypass_duration;
    return false;
  }
  stall_time_ += elapsed_time;
  // An origin that answers the context's other clients probably has a backlog.
  const bool is_busy = now - tracker_.get_receipt_time(origin) < poll_delay;
  const Duration timeout = is_bypassing() || is_busy ? repeated_stall_timeout : origin_stall_timeout;
  // No origin answers sooner than the majority commits, and a move would cancel the batches in flight.
  const Duration commit_allowance = std::min(2 * tracker_.get_commit_delay(now), max_commit_allowance);
  if (stall_time_ < timeout + commit_allowance + tracker_.get_answer_timeout(now)) return false;
  bypass_replica(origin, now);
  return true;
}

void BypassPolicy::record_receipt() {
  wait_time_ = stall_time_ = {};
  has_retried_refusal_ = false;
  if (!is_bypassing()) bypass_duration_ = min_bypass_duration;
}

bool BypassPolicy::retry_refusal(ReplicaId replica) {
  if (std::exchange(has_retried_refusal_, true) && is_bypassing()) return false;
  stalled_leader_ = replica;
  bypass_replica(replica, Clock::now());
  return true;
}

}  // namespace lemark
