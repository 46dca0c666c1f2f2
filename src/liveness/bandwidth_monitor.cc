#include "liveness/bandwidth_monitor.h"

#include "runtime/timeouts.h"

namespace lemark {
namespace {

constexpr size_t download_probe_bytes = size_t{128} << 10;
constexpr size_t upload_probe_bytes = size_t{32} << 10;
constexpr size_t min_rate_ratio = 4;
// The pause after a probe lasts this many times as long as the probe, which bounds its share of a slow link.
constexpr int pause_factor = 16;

}  // namespace

const BandwidthMonitor::Probe* BandwidthMonitor::poll_probe(ReplicaId peer, bool is_upload) {
  Environment& environment = runtime_.environment;
  if (peer == runtime_.get_self()) return nullptr;
  const Duration now = runtime_.get_time();
  Probe& probe = probes_.at(peer);
  if (now >= probe.next_send_time) {
    probe = {.nonce = environment.draw_random_number(),
             .is_upload = is_upload,
             .send_time = now,
             .next_send_time = now + runtime_.options.election_timeout * timeouts::bandwidth_probe};
    for (ReplicaId sender = 0; sender < max_replica_count; ++sender)
      probe.partial_messages[sender] = environment.get_partial_message(sender, Channel::bulk);
    messenger_.send_message(
        peer, BandwidthProbe{*probe.nonce, SharedBytes(Bytes(is_upload ? upload_probe_bytes : 0))});
  }
  return now < probe.result_expiry_time ? &probe : nullptr;
}

bool BandwidthMonitor::poll_faster_sender(ReplicaId slow_peer, ReplicaSet candidates) {
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (peer == slow_peer || !contains_replica(candidates, peer)) continue;
    const Probe* probe = poll_probe(peer, /*is_upload=*/false);
    if (probe != nullptr && contains_replica(probe->slower_senders, slow_peer)) return true;
  }
  return false;
}

ReplicaId BandwidthMonitor::poll_fast_receiver(ReplicaSet candidates) {
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (!contains_replica(candidates, peer)) continue;
    const Probe* probe = poll_probe(peer, /*is_upload=*/true);
    if (probe != nullptr && probe->is_fast_receiver) return peer;
  }
  return no_replica;
}

Duration BandwidthMonitor::poll_upload_timeout(ReplicaSet candidates, size_t byte_count) {
  const auto probe_count = static_cast<int64_t>(byte_count / upload_probe_bytes + 1);
  Duration timeout = Duration::max();
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (!contains_replica(candidates, peer)) continue;
    poll_probe(peer, /*is_upload=*/true);
    if (const auto duration = upload_durations_[peer])
      timeout = std::min(timeout, *duration * probe_count * 2);
  }
  return timeout;
}

void BandwidthMonitor::handle_message(const Cause& cause, const BandwidthProbe& message) {
  Duration& next_reply_time = next_reply_times_.at(cause.sender);
  if (runtime_.get_time() < next_reply_time) return;
  next_reply_time = runtime_.get_time() + runtime_.options.election_timeout;
  const size_t padding_bytes = message.tail.empty() ? download_probe_bytes : 0;
  messenger_.send_message(cause.sender,
                          BandwidthProbeReply{message.nonce, SharedBytes(Bytes(padding_bytes))});
}

void BandwidthMonitor::handle_message(const Cause& cause, const BandwidthProbeReply& message) {
  Probe& probe = probes_.at(cause.sender);
  if (probe.nonce != message.nonce) return;
  const Duration now = runtime_.get_time();
  const Duration election_timeout = runtime_.options.election_timeout;
  const Duration probe_duration = now - probe.send_time;
  probe.nonce.reset();
  if (probe.is_upload) upload_durations_[cause.sender] = probe_duration;
  probe.next_send_time =
      now + std::max(probe_duration * pause_factor, election_timeout * timeouts::min_bandwidth_probe_pause);
  probe.result_expiry_time = now + election_timeout;
  probe.is_fast_receiver = probe.is_upload && probe_duration < election_timeout / 2;
  for (ReplicaId sender = 0; sender < max_replica_count; ++sender) {
    const PartialMessage& initial = probe.partial_messages[sender];
    const PartialMessage current = runtime_.environment.get_partial_message(sender, Channel::bulk);
    if (initial.received_bytes > 0 && current.sequence == initial.sequence &&
        current.received_bytes < initial.received_bytes + message.tail.size() / min_rate_ratio) {
      probe.slower_senders |= to_replica_set(sender);
    }
  }
}

}  // namespace lemark
