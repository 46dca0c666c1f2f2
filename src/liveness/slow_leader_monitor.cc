#include "liveness/slow_leader_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// Another leader must be twice as fast. A probe can overstate that twofold, since a link that drops packets
// serves short transfers one after another.
constexpr uint64_t min_speedup_factor = 4;
// A probe has the bytes that the leader sends per election timeout, so that TCP's slow start does not
// dominate.
constexpr uint64_t min_broadcast_probe_bytes = uint64_t{64} << 10;
constexpr uint64_t max_broadcast_probe_bytes = uint64_t{2} << 20;
constexpr size_t min_rate_sample_count = 4;
constexpr size_t max_rate_sample_count = 32;
constexpr int max_slow_frame_doubling_count = 8;
// wait_duration falls this many times more slowly than it rises, so that a leader which interrupts its delays
// with single commits still reaches the timeout.
constexpr int wait_decay_divisor = 4;

// Bursts cannot raise a median. Returns zero if `rates` is empty.
uint64_t compute_median_rate(std::deque<uint64_t> rates) {
  std::ranges::sort(rates);
  return rates.empty() ? 0 : rates[rates.size() / 2];
}

}  // namespace

void SlowLeaderMonitor::handle_message(const Cause& cause, const BroadcastProbe& message) {
  if (!period_) return;
  ReceivedProbe& probe = period_->probes.at(cause.sender);
  const Duration now = runtime_.environment.get_monotonic_time();
  if (message.tail.empty()) {
    probe.nonce = message.nonce;
    probe.start_time = now;
  } else if (std::exchange(probe.nonce, std::nullopt) == message.nonce) {
    probe.rate = message.tail.size() * runtime_.options.election_timeout.count() /
                 std::max<int64_t>((now - probe.start_time).count(), 1);
  }
}

Duration SlowLeaderMonitor::get_timeout() const {
  return runtime_.options.election_timeout * timeouts::slow_frames * (1 << replacement_count_);
}

// An origin's blocks can arrive slowly at every replica while the leader has nothing to commit.
bool SlowLeaderMonitor::is_waiting_for_leader(ReplicaId leader) const {
  const EntryId last_id = std::max(consensus_.get_last_id(), leader_monitor_.get_leader_last_id());
  return runtime_.status.replication.is_commit_waiting_for_links && leader != runtime_.get_self() &&
         consensus_.is_voter(runtime_.get_self()) &&
         (last_id > consensus_.get_commit_id() || backlog_monitor_.is_slow_sender(leader));
}

void SlowLeaderMonitor::sample_leader_rate(SlowPeriod& period, bool is_waiting) const {
  if (!is_waiting || !backlog_monitor_.is_slow_sender(period.leader)) return period.open_sample.reset();
  const RateSample next{runtime_.get_time(), input_monitor_.get_received_bytes(period.leader)};
  if (const auto& sample = period.open_sample) {
    const Duration duration = next.start_time - sample->start_time;
    if (duration < runtime_.options.election_timeout / 2) return;
    if (period.leader_rates.size() == max_rate_sample_count) period.leader_rates.pop_front();
    period.leader_rates.push_back((next.start_bytes - sample->start_bytes) *
                                  runtime_.options.election_timeout.count() / duration.count());
  }
  period.open_sample = next;
}

// The pause doubles, so that probes take little of a link that is slow for everybody.
void SlowLeaderMonitor::broadcast_probe(SlowPeriod& period) {
  const int doubling_count = std::min(period.probe_count++, max_slow_frame_doubling_count);
  period.next_probe_time =
      runtime_.get_time() + runtime_.options.election_timeout * timeouts::slow_frames * (2 << doubling_count);
  const uint64_t nonce = runtime_.environment.draw_random_number();
  const uint64_t byte_count = std::clamp(compute_median_rate(period.leader_rates), min_broadcast_probe_bytes,
                                         max_broadcast_probe_bytes);
  runtime_.environment.increment_counter("broadcast_probe_sent");
  messenger_.broadcast_message(BroadcastProbe{nonce});
  messenger_.broadcast_message(BroadcastProbe{nonce, SharedBytes(Bytes(byte_count))});
}

bool SlowLeaderMonitor::has_faster_peers(const SlowPeriod& period) const {
  if (!backlog_monitor_.is_slow_sender(period.leader) || period.leader_rates.size() < min_rate_sample_count)
    return false;
  const uint64_t min_rate = compute_median_rate(period.leader_rates) * min_speedup_factor;
  const auto [fast_replicas, slow_replicas] = backlog_monitor_.classify_replicas();
  int peer_count = 0;
  int faster_peer_count = 0;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (peer == period.leader || peer == runtime_.get_self() || !consensus_.is_voter(peer) ||
        !contains_replica(fast_replicas | slow_replicas, peer))
      continue;
    ++peer_count;
    if (period.probes[peer].rate > min_rate) ++faster_peer_count;
  }
  // A bad peer can send its probe to one receiver at a time, and a link that drops packets favours some.
  return 2 * faster_peer_count > peer_count;
}

// The followers that a leader must slow down to stop commits can be too few to replace it.
bool SlowLeaderMonitor::does_quorum_need_complainant() const {
  const auto [fast_replicas, slow_replicas] = backlog_monitor_.classify_replicas();
  const ReplicaSet other_complainants =
      leader_monitor_.get_complainants() & ~to_replica_set(runtime_.get_self());
  return !consensus_.has_quorum(fast_replicas | (slow_replicas & ~other_complainants));
}

void SlowLeaderMonitor::handle_tick() {
  const Duration now = runtime_.get_time();
  const Duration elapsed_time = now - std::exchange(tick_time_, now);
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader == no_replica) return;
  if (period_ && period_->leader != leader) {
    if (period_->has_complained)
      replacement_count_ = std::min(replacement_count_ + 1, max_slow_frame_doubling_count);
    period_.reset();
  }
  const bool is_waiting = is_waiting_for_leader(leader);
  if (is_waiting) last_wait_time_ = now;
  if (now - last_wait_time_ > runtime_.options.election_timeout * timeouts::slow_leader_memory)
    replacement_count_ = 0;
  if (!period_ && !is_waiting) return;
  SlowPeriod& period = period_ ? *period_ : period_.emplace(SlowPeriod{.leader = leader});
  period.wait_duration = std::min(
      period.wait_duration + (is_waiting ? elapsed_time : -elapsed_time / wait_decay_divisor), get_timeout());
  if (period.wait_duration <= Duration::zero()) return period_.reset();
  sample_leader_rate(period, is_waiting);
  if (!is_waiting || period.wait_duration < get_timeout()) return;
  if (now >= period.next_probe_time) broadcast_probe(period);
  if (!has_faster_peers(period) && !does_quorum_need_complainant()) return;
  if (!std::exchange(period.has_complained, true)) {
    spdlog::warn("commits wait for the frames of {}, although other replicas send faster",
                 format_replica_name(leader));
  }
  leader_monitor_.send_complaint();
}

}  // namespace lemark
