#pragma once

#include "runtime/runtime.h"

namespace lemark {

// The input that postpones a timeout. It sets the rate below which a sender counts as silent.
constexpr uint64_t min_progress_bytes = 4096;
// The input from one sender that may postpone a timeout without a result: a whole window and one more frame.
constexpr uint64_t max_unproductive_bytes = uint64_t{23} << 20;

// Observes the messages that are still arriving on the frames and bulk channels, so that timeouts can count
// bytes. The sender controls these results, so every caller must limit how long it relies on them.
class InputMonitor : public Component {
 public:
  explicit InputMonitor(Runtime& runtime) : Component(runtime) {}

  // When an incomplete message from `peer` last grew by min_progress_bytes.
  Duration get_progress_time(ReplicaId peer, Channel channel) const {
    return inputs_.at(peer).at(static_cast<size_t>(channel)).progress_time;
  }
  // The peers of which a message on the frames channel has recently taken over a heartbeat interval.
  ReplicaSet get_slow_senders() const;

  // The total on the frames channel from `peer`, with its incomplete message. It never decreases.
  uint64_t get_received_bytes(ReplicaId peer) const { return totals_.at(peer).received_bytes; }

  void record_message(ReplicaId peer, Channel channel, size_t byte_count) {
    if (channel == Channel::frames) totals_.at(peer).completed_bytes += byte_count;
  }
  void handle_tick() override;

 private:
  struct Input {
    PartialMessage message;  // As of start_time or progress_time, whichever is later.
    Duration start_time{};
    Duration progress_time{};
    Duration slow_deadline{};
  };

  struct Total {
    uint64_t completed_bytes = 0;
    uint64_t received_bytes = 0;
  };

  void sample_input(ReplicaId peer, Channel channel);

  std::array<std::array<Input, static_cast<size_t>(Channel::bulk) + 1>, max_replica_count> inputs_{};
  std::array<Total, max_replica_count> totals_{};
};

}  // namespace lemark
