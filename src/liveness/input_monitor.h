#pragma once

#include "runtime/runtime.h"

namespace lemark {

// The input that postpones a timeout. It sets the rate below which a sender counts as silent.
constexpr uint64_t min_progress_bytes = 4096;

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

  void handle_tick() override;

 private:
  struct Input {
    PartialMessage message;  // As of start_time or progress_time, whichever is later.
    Duration start_time{};
    Duration progress_time{};
    Duration slow_deadline{};
  };

  void sample_input(ReplicaId peer, Channel channel);

  std::array<std::array<Input, static_cast<size_t>(Channel::bulk) + 1>, max_replica_count> inputs_{};
};

}  // namespace lemark
