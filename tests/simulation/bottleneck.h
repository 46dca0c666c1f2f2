#pragma once

#include <deque>

#include "runtime/environment.h"
#include "simulation/context.h"

namespace lemark::simulation {

struct Packet {
  ReplicaId sender = 0;
  ReplicaId receiver = 0;
  Channel channel = Channel::control;
  SharedBytes bytes;
};

// A link of limited bandwidth. As with TCP, its busy connections get equal shares, and a packet arrives in
// segments.
class Bottleneck {
 public:
  using ConnectionKey = std::tuple<ReplicaId, ReplicaId, Channel>;  // The sender comes first.

  // `forward_packet` gets each packet that has passed.
  Bottleneck(SimulationContext& context, ReplicaSet senders, ReplicaSet receivers, uint64_t bytes_per_second,
             std::function<void(const Packet&)> forward_packet)
      : context_(context),
        senders_(senders),
        receivers_(receivers),
        bytes_per_second_(bytes_per_second),
        forward_packet_(std::move(forward_packet)) {}

  // The control channel is never limited.
  bool has_connection(const ConnectionKey& key) const;
  void enqueue_packet(const Packet& packet);
  PartialMessage get_partial_message(const ConnectionKey& key) const;
  void set_rate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  uint64_t get_enqueued_bytes() const { return enqueued_bytes_; }

 private:
  struct Connection {
    std::deque<Packet> packets;
    PartialMessage first_packet;
  };

  void transmit_segment();

  SimulationContext& context_;
  ReplicaSet senders_;
  ReplicaSet receivers_;
  uint64_t bytes_per_second_;
  std::function<void(const Packet&)> forward_packet_;
  std::map<ConnectionKey, Connection> connections_;
  std::deque<Connection*> busy_connections_;  // The first one is transmitting.
  uint64_t enqueued_bytes_ = 0;
};

}  // namespace lemark::simulation
