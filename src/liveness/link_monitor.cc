#include "liveness/link_monitor.h"

#include <algorithm>

#include "protocol/fan_out.h"
#include "runtime/timeouts.h"

namespace lemark {
namespace {

// In heartbeat intervals. The leader is probed in every one.
constexpr int probe_interval = 3;
constexpr int high_load_duration = 50;
constexpr int probes_per_report_lifetime = 4;

constexpr Duration max_usual_timer_delay = std::chrono::milliseconds(2);
constexpr size_t max_probe_count = 16;
constexpr size_t delay_sample_count = 4;
constexpr int smoothing_factor = 8;
// The other bits of a nonce are its sender's monotonic time in milliseconds.
constexpr int random_nonce_bit_count = 20;

uint32_t to_microseconds(Duration duration) {
  return static_cast<uint32_t>(std::clamp<int64_t>(duration.count(), 0, UINT32_MAX));
}

}  // namespace

void LinkMonitor::handle_message(const Cause& cause, const LinkProbe& message) {
  if (message.report.links.size() > max_replica_count) {
    throw_error(ErrorCode::invalid_argument, "the report has {} links, expected at most {}",
                message.report.links.size(), max_replica_count);
  }
  Link& link = links_[cause.sender];
  link.report = message.report;
  link.report_time = runtime_.get_time();
  link.clock_offset_milliseconds = static_cast<int64_t>((message.nonce >> random_nonce_bit_count) -
                                                        get_monotonic_milliseconds(runtime_.environment));
  messenger_.send_message(cause.sender, LinkProbeReply{message.nonce});
}

void LinkMonitor::handle_message(const Cause& cause, const LinkProbeReply& message) {
  Link& link = links_[cause.sender];
  status_.silence_start_times.at(cause.sender).reset();
  const auto answered = std::ranges::find(link.probes, message.nonce, &Probe::nonce);
  if (answered == link.probes.end() || answered->round_trip) return;
  Duration minimum = runtime_.get_time() - answered->send_time;
  answered->round_trip = minimum;
  for (const Probe& probe : link.probes) minimum = std::min(minimum, probe.round_trip.value_or(minimum));
  // A saturated link or processor delays every probe, which must not count as distance.
  const Duration peer_timer_delay(link.report ? link.report->timer_delay_microseconds : 0);
  if (is_load_high() || std::max(timer_delay_, peer_timer_delay) > max_usual_timer_delay)
    minimum = std::min(minimum, link.min_round_trip.value_or(minimum));
  link.min_round_trip = minimum;
}

// A follower must know of a lost site before its election timeout. A leader with bad links needs late
// reports.
bool LinkMonitor::is_responsive(ReplicaId peer) const {
  const Duration now = runtime_.get_time();
  const Duration election_timeout = runtime_.options.election_timeout;
  return now - status_.silence_start_times.at(peer).value_or(now) <
         (consensus_.is_leader() ? election_timeout : election_timeout * timeouts::follower_probe);
}

// Learners do not lengthen the interval between voters.
int LinkMonitor::get_probe_interval(ReplicaId peer) const {
  const bool are_voters = consensus_.is_voter(peer) && consensus_.is_voter(runtime_.get_self());
  return probe_interval * get_fan_out_factor(are_voters ? consensus_.get_quorum().voters : replicas_);
}

const LinkReport* LinkMonitor::find_report(ReplicaId replica) const {
  if (replica == runtime_.get_self()) return &own_report_;
  const auto entry = links_.find(replica);
  if (entry == links_.end() || !is_responsive(replica)) return nullptr;
  const Link& link = entry->second;
  const Duration age = runtime_.get_time() - link.report_time;
  const Duration lifetime =
      runtime_.options.heartbeat_interval * get_probe_interval(replica) * probes_per_report_lifetime;
  return link.report && age < lifetime ? &*link.report : nullptr;
}

std::optional<uint64_t> LinkMonitor::estimate_peer_time(ReplicaId peer) const {
  const auto link = links_.find(peer);
  if (link == links_.end() || !link->second.clock_offset_milliseconds) return std::nullopt;
  return get_monotonic_milliseconds(runtime_.environment) + *link->second.clock_offset_milliseconds;
}

// A probe counts with its age until it or a later one is answered.
Duration LinkMonitor::compute_queueing_delay(const Link& link, Duration min_round_trip) const {
  Duration total_delay{};
  Duration reply_time = runtime_.get_time();
  for (size_t offset = 1; offset <= std::min(link.probes.size(), delay_sample_count); ++offset) {
    const Probe& probe = link.probes[link.probes.size() - offset];
    if (probe.round_trip) reply_time = probe.send_time + *probe.round_trip;
    total_delay += std::max(reply_time - probe.send_time - min_round_trip, Duration{});
  }
  return total_delay / int64_t{delay_sample_count};
}

void LinkMonitor::sample_sync_delay() {
  const Duration delay = std::max(runtime_.status.disk.log_stall_duration, signer_.get_save_duration());
  const EntryId durable_id = consensus_.get_durable_id();
  const bool is_idle = std::exchange(sampled_durable_id_, durable_id) == durable_id && delay == Duration{};
  if (!is_idle) sync_delay_ += (delay - sync_delay_) / smoothing_factor;
}

void LinkMonitor::sample_timer_delay() {
  const Duration now = runtime_.environment.get_monotonic_time();
  const Duration tick_gap = now - std::exchange(tick_monotonic_time_, now).value_or(now);
  const Duration delay =
      std::clamp(tick_gap - runtime_.options.heartbeat_interval / 4, {}, runtime_.options.election_timeout);
  timer_delay_ += (delay - timer_delay_) / smoothing_factor;
}

void LinkMonitor::sample_load() {
  const Duration now = runtime_.get_time();
  const std::chrono::duration<double> elapsed_time = now - std::exchange(load_sample_time_, now);
  const uint64_t appended_bytes = runtime_.status.log.appended_bytes;
  const uint64_t direct_bytes = (appended_bytes - std::exchange(load_sample_bytes_, appended_bytes)) *
                                (configurations_.get_latest()->replicas.size() - 1);
  if (static_cast<double>(direct_bytes) >
      static_cast<double>(runtime_.options.max_direct_bytes_per_second) / 2 * elapsed_time.count()) {
    high_load_deadline_ = now + runtime_.options.heartbeat_interval * high_load_duration;
  }
}

void LinkMonitor::update_own_report() {
  own_report_ = {.can_lead = !is_draining_ && consensus_.can_answer() &&
                             runtime_.status.disk.has_space_for_writes && runtime_.status.replay.is_checked &&
                             !runtime_.status.receiver.is_backlogged &&
                             !runtime_.status.snapshots.is_repairing && !runtime_.status.work.has_hung_query,
                 .sync_delay_microseconds = to_microseconds(sync_delay_),
                 .timer_delay_microseconds = to_microseconds(timer_delay_)};
  for (const auto& [peer, link] : links_) {
    // The delay of a leader matters most when its replies are overdue.
    if (!link.min_round_trip || (!is_responsive(peer) && peer != leader_monitor_.get_leader())) continue;
    own_report_.links.push_back({peer, to_microseconds(*link.min_round_trip),
                                 to_microseconds(compute_queueing_delay(link, *link.min_round_trip))});
  }
}

void LinkMonitor::send_probe(ReplicaId peer) {
  Link& link = links_[peer];
  if (link.probes.size() == max_probe_count) link.probes.pop_front();
  const uint64_t nonce = get_monotonic_milliseconds(runtime_.environment) << random_nonce_bit_count |
                         runtime_.environment.draw_random_number() >> (64 - random_nonce_bit_count);
  link.probes.push_back({nonce, runtime_.get_time()});
  if (auto& start_time = status_.silence_start_times.at(peer); !start_time) start_time = runtime_.get_time();
  messenger_.send_message(peer, LinkProbe{link.probes.back().nonce, own_report_});
}

void LinkMonitor::handle_tick() {
  sample_sync_delay();
  sample_timer_delay();
  if (runtime_.get_time() < next_round_time_) return;
  next_round_time_ = runtime_.get_time() + runtime_.options.heartbeat_interval;
  std::erase_if(links_, [this](const auto& entry) {
    const bool is_removed = !configurations_.has_replica(entry.first);
    if (is_removed) status_.silence_start_times.at(entry.first).reset();
    return is_removed;
  });
  replicas_ = configurations_.get_latest()->get_replica_set();
  const uint64_t round = round_count_++;
  if (round % probe_interval == 0) sample_load();
  update_own_report();
  for (const ReplicaRecord& replica : configurations_.get_latest()->replicas) {
    // In a large ledger, each third round probes another part of the peers.
    const bool is_due = (round + uint64_t{replica.id} * probe_interval) % get_probe_interval(replica.id) == 0;
    if (replica.id != runtime_.get_self() && (is_due || replica.id == leader_monitor_.get_leader()))
      send_probe(replica.id);
  }
}

}  // namespace lemark
