#pragma once

#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Finds out whether a slow transfer would be faster with another peer, or is limited by this replica's own
// link. It sends probes only while it is polled.
// A bad peer can answer probes quickly and then serve nothing, so callers must limit how often they switch.
class BandwidthMonitor : public Component {
 public:
  BandwidthMonitor(Runtime& runtime, Messenger& messenger) : Component(runtime), messenger_(messenger) {}

  // True if one of `candidates` has recently sent several times as fast as the incomplete message on the bulk
  // channel of `slow_peer` arrived meanwhile. Starts the probes that are due.
  bool poll_faster_sender(ReplicaId slow_peer, ReplicaSet candidates);
  // Returns one of `candidates` that has recently received a probe quickly, or no_replica. Starts the probes
  // that are due.
  ReplicaId poll_fast_receiver(ReplicaSet candidates);
  // Twice the time in which `byte_count` bytes would reach the fastest of `candidates`, or Duration::max()
  // before a probe is answered. Starts the probes that are due.
  Duration poll_upload_timeout(ReplicaSet candidates, size_t byte_count);

  void handle_message(const Cause& cause, const BandwidthProbe& message);
  void handle_message(const Cause& cause, const BandwidthProbeReply& message);

 private:
  struct Probe {
    std::optional<uint64_t> nonce;  // Empty once it is answered.
    bool is_upload = false;
    Duration send_time{};
    Duration next_send_time{};
    std::array<PartialMessage, max_replica_count> partial_messages{};  // On the bulk channels, at send_time.
    Duration result_expiry_time{};
    ReplicaSet slower_senders = 0;
    bool is_fast_receiver = false;
  };

  // Returns nullptr unless the last probe of `peer` has a recent result.
  const Probe* poll_probe(ReplicaId peer, bool is_upload);

  Messenger& messenger_;

  std::array<Probe, max_replica_count> probes_{};
  std::array<std::optional<Duration>, max_replica_count> upload_durations_{};  // Of the last answered probes.
  std::array<Duration, max_replica_count> next_reply_times_{};
};

}  // namespace lemark
