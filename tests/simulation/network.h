#pragma once

#include "simulation/bottleneck.h"

namespace lemark::simulation {

struct NetworkConditions {
  Duration min_latency = 100us;
  Duration max_latency = 1ms;
  uint64_t loss_percent = 0;
  uint64_t duplication_percent = 0;
  // A reordered or duplicated packet arrives up to max_reorder_delay late. Others keep their order.
  uint64_t reorder_percent = 0;
  Duration max_reorder_delay = 20ms;
};

enum class FilterAction : uint8_t { deliver, drop, hold };
using PacketFilter = std::function<FilterAction(const Packet&)>;

// The links between replicas. Partitions and the filter apply when a packet arrives.
class SimulatedNetwork {
 public:
  SimulatedNetwork(SimulationContext& context, NetworkConditions conditions,
                   std::function<void(const Packet&)> deliver_packet)
      : context_(context), conditions_(conditions), deliver_packet_(std::move(deliver_packet)) {}

  void send_packet(const Packet& packet);
  // Delivers `packet` next, whatever the partitions and the filter.
  void inject_packet(const Packet& packet);

  const NetworkConditions& get_conditions() const { return conditions_; }
  void set_conditions(NetworkConditions conditions) { conditions_ = conditions; }
  // The frames and bulk data of `sender` then share one queue, which drains at this rate.
  void limit_uplink(ReplicaId sender, uint64_t bytes_per_second) { uplinks_[sender] = {bytes_per_second}; }
  // The frames and bulk data from `senders` to `receivers` then share one link, unless they already have one.
  Bottleneck& add_bottleneck(ReplicaSet senders, ReplicaSet receivers, uint64_t bytes_per_second);
  // Only a packet in a bottleneck arrives in parts.
  PartialMessage get_partial_message(ReplicaId sender, ReplicaId receiver, Channel channel) const;
  // Adds half of `round_trip` to the latency between `first` and `second`, in each direction.
  void set_round_trip(ReplicaSet first, ReplicaSet second, Duration round_trip);
  // As on TCP, a lost packet from or to `replicas` arrives `delay` late, and delays those behind it.
  void set_retransmissions(ReplicaSet replicas, uint64_t loss_percent, Duration delay) {
    retransmissions_ = {replicas, loss_percent, delay};
  }
  // Drops the packets from `senders` to `receivers`.
  void block_links(ReplicaSet senders, ReplicaSet receivers);
  // Drops the packets between `group` and all other replicas, in both directions.
  void isolate_group(ReplicaSet group);
  void unblock_links(ReplicaSet senders, ReplicaSet receivers);
  bool is_link_blocked(ReplicaId sender, ReplicaId receiver) const {
    return contains_replica(blocked_receivers_.at(sender), receiver);
  }

  // A new process of `replica` opens new connections. So does a link that was blocked for connection_timeout.
  void reset_connections(ReplicaId replica);
  uint64_t get_connection_generation(ReplicaId replica, ReplicaId peer) const {
    return reset_counts_.at(replica).at(peer) + reset_counts_.at(peer).at(replica);
  }

  const std::vector<Packet>& get_sent_packets() const { return sent_packets_; }

  void set_filter(PacketFilter filter) { filter_ = std::move(filter); }
  // Returns the packets that the filter has held, in order of arrival.
  std::vector<Packet> take_held_packets() { return std::exchange(held_packets_, {}); }
  // Removes all partitions and the filter.
  void heal_network();

 private:
  static constexpr Duration connection_timeout = 800ms;

  struct Uplink {
    uint64_t bytes_per_second = 0;
    Duration idle_time{};  // When its queue will be empty.
  };

  struct Retransmissions {
    ReplicaSet replicas = 0;
    uint64_t loss_percent = 0;
    Duration delay{};
  };

  RandomSource& select_random_source(const Packet& packet);
  void propagate_packet(const Packet& packet);
  Duration draw_link_latency(const Packet& packet);
  // Returns how long `packet` takes to leave its sender.
  Duration enqueue_on_uplink(const Packet& packet);
  void schedule_arrival(const Packet& packet, Duration delay);

  SimulationContext& context_;
  RandomSource survey_random_{RandomSource(context_.get_random()).draw_number()};
  NetworkConditions conditions_;
  std::function<void(const Packet&)> deliver_packet_;
  std::array<ReplicaSet, max_replica_count> blocked_receivers_{};
  // Both by sender and receiver.
  std::array<std::array<Duration, max_replica_count>, max_replica_count> block_times_{};
  std::array<std::array<uint64_t, max_replica_count>, max_replica_count> reset_counts_{};
  std::map<std::tuple<ReplicaId, ReplicaId, Channel>, Duration> last_arrival_times_;
  std::map<ReplicaId, Uplink> uplinks_;
  std::deque<Bottleneck> bottlenecks_;
  std::map<std::pair<ReplicaId, ReplicaId>, Duration> round_trips_;  // By the lower and the higher ID.
  Retransmissions retransmissions_;
  PacketFilter filter_;
  std::vector<Packet> held_packets_;
  std::vector<Packet> sent_packets_;
};

}  // namespace lemark::simulation
