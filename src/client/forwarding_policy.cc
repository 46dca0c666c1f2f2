#include "client/forwarding_policy.h"

#include "client/replica_tracker.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// A longer gap between checks is idle time, or a pause of this process.
constexpr Duration max_check_gap = 50ms;
constexpr Duration poll_delay = 1s;
constexpr Duration stall_timeout = 3s;
constexpr Duration follower_retry_delay = 250ms;
// Forwarding is slower, and the cause may have been a short overload. So the client returns to the leader,
// and the duration doubles while that leader keeps stalling.
constexpr Duration min_forwarding_duration = 4s;
constexpr Duration max_forwarding_duration = 64s;

}  // namespace

ForwardingPolicy::ForwardingPolicy(Connections& connections)
    : connections_(connections), forwarding_duration_(min_forwarding_duration) {}

void ForwardingPolicy::start_forwarding(ReplicaId leader, TimePoint now) {
  bypassed_leader_ = leader;
  forwarding_deadline_ = now + forwarding_duration_;
  stall_time_ = {};
}

bool ForwardingPolicy::check_progress(TimePoint now) {
  const Duration elapsed_time = std::min(
      std::chrono::duration_cast<Duration>(now - std::exchange(last_check_time_, now)), max_check_gap);
  wait_time_ += elapsed_time;
  if (wait_time_ < poll_delay) {
    if (!is_forwarding() || now < forwarding_deadline_) return false;
    bypassed_leader_ = no_replica;
    forwarding_duration_ = std::min(2 * forwarding_duration_, max_forwarding_duration);
    return true;
  }

  connections_.poll_replicas(now);
  const ReplicaId leader = connections_.get_context().get_tracker().get_confirmed_leader(now);
  if (leader == no_replica) return false;
  if (std::exchange(stalled_leader_, leader) != leader) {
    stall_time_ = {};
    forwarding_duration_ = min_forwarding_duration;
    return std::exchange(bypassed_leader_, no_replica) != no_replica;
  }
  // A follower keeps a batch until it commits, so the next follower is only for the case that this one fails.
  stall_time_ += elapsed_time;
  if (stall_time_ < (is_forwarding() ? 2 * stall_timeout : stall_timeout)) return false;
  start_forwarding(leader, now);
  return true;
}

void ForwardingPolicy::record_receipt() {
  wait_time_ = stall_time_ = {};
  has_retried_refusal_ = false;
  if (!is_forwarding()) forwarding_duration_ = min_forwarding_duration;
}

void ForwardingPolicy::record_failure() {
  if (std::exchange(bypassed_leader_, no_replica) != no_replica)
    stall_time_ = stall_timeout - follower_retry_delay;
}

bool ForwardingPolicy::retry_refusal(ReplicaId replica) {
  if (std::exchange(has_retried_refusal_, true) && is_forwarding()) return false;
  stalled_leader_ = replica;
  start_forwarding(replica, Clock::now());
  return true;
}

}  // namespace lemark
