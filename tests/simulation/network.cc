#include "simulation/network.h"

#include "simulation/messages.h"

namespace lemark::simulation {

void SimulatedNetwork::send_packet(const Packet& packet) {
  context_.update_fingerprint(packet.bytes.get_view());
  sent_packets_.push_back(packet);
  for (Bottleneck& bottleneck : bottlenecks_) {
    if (bottleneck.has_connection({packet.sender, packet.receiver, packet.channel}))
      return bottleneck.enqueue_packet(packet);
  }
  propagate_packet(packet);
}

Bottleneck& SimulatedNetwork::add_bottleneck(ReplicaSet senders, ReplicaSet receivers,
                                             uint64_t bytes_per_second) {
  return bottlenecks_.emplace_back(context_, senders, receivers, bytes_per_second,
                                   [this](const Packet& packet) { propagate_packet(packet); });
}

PartialMessage SimulatedNetwork::get_partial_message(ReplicaId sender, ReplicaId receiver,
                                                     Channel channel) const {
  for (const Bottleneck& bottleneck : bottlenecks_) {
    if (bottleneck.has_connection({sender, receiver, channel}) && !is_link_blocked(sender, receiver))
      return bottleneck.get_partial_message({sender, receiver, channel});
  }
  return {};
}

// Every start has a survey. With its own source, it leaves the other draws of a seed unchanged.
RandomSource& SimulatedNetwork::select_random_source(const Packet& packet) {
  const Result<bool> is_survey = capture_error([&] {
    return packet.channel == Channel::control && is_message<CheckpointRequest, CheckpointReply>(packet);
  });
  return std::holds_alternative<bool>(is_survey) && std::get<bool>(is_survey) ? survey_random_
                                                                              : context_.get_random();
}

void SimulatedNetwork::propagate_packet(const Packet& packet) {
  RandomSource& random = select_random_source(packet);
  if (random.draw_percent(conditions_.loss_percent)) return context_.increment_counter("fault.packet_lost");

  const Duration latency = enqueue_on_uplink(packet) + draw_link_latency(packet);
  const auto draw_late_delay = [&] {
    return latency + random.draw_log_duration(100us, conditions_.max_reorder_delay);
  };
  if (random.draw_percent(conditions_.duplication_percent)) {
    context_.increment_counter("fault.packet_duplicated");
    schedule_arrival(packet, draw_late_delay());
  }
  if (random.draw_percent(conditions_.reorder_percent)) {
    context_.increment_counter("fault.packet_reordered");
    return schedule_arrival(packet, draw_late_delay());
  }
  Duration& arrival_time = last_arrival_times_[{packet.sender, packet.receiver, packet.channel}];
  arrival_time = std::max(arrival_time, context_.get_time() + latency);
  schedule_arrival(packet, arrival_time - context_.get_time());
}

void SimulatedNetwork::set_round_trip(ReplicaSet first, ReplicaSet second, Duration round_trip) {
  for (const ReplicaId replica : list_replica_ids(first)) {
    for (const ReplicaId peer : list_replica_ids(second))
      round_trips_[std::minmax(replica, peer)] = round_trip;
  }
}

Duration SimulatedNetwork::draw_link_latency(const Packet& packet) {
  RandomSource& random = select_random_source(packet);
  Duration latency = random.draw_duration(conditions_.min_latency, conditions_.max_latency);
  const auto round_trip = round_trips_.find(std::minmax(packet.sender, packet.receiver));
  if (round_trip != round_trips_.end()) latency += round_trip->second / 2;
  const ReplicaSet endpoints = to_replica_set(packet.sender) | to_replica_set(packet.receiver);
  if ((retransmissions_.replicas & endpoints) != 0 && random.draw_percent(retransmissions_.loss_percent))
    latency += retransmissions_.delay;
  return latency;
}

Duration SimulatedNetwork::enqueue_on_uplink(const Packet& packet) {
  const auto uplink = uplinks_.find(packet.sender);
  if (uplink == uplinks_.end() || packet.channel == Channel::control) return {};
  auto& [bytes_per_second, idle_time] = uplink->second;
  idle_time =
      std::max(idle_time, context_.get_time()) + Duration(1s) * packet.bytes.size() / bytes_per_second;
  return idle_time - context_.get_time();
}

void SimulatedNetwork::inject_packet(const Packet& packet) {
  context_.schedule_event(0us, [this, packet] { deliver_packet_(packet); });
}

void SimulatedNetwork::schedule_arrival(const Packet& packet, Duration delay) {
  context_.schedule_event(delay, [this, packet] {
    if (is_link_blocked(packet.sender, packet.receiver)) return;
    const FilterAction action = filter_ ? filter_(packet) : FilterAction::deliver;
    if (action == FilterAction::hold) held_packets_.push_back(packet);
    if (action == FilterAction::deliver) deliver_packet_(packet);
  });
}

void SimulatedNetwork::block_links(ReplicaSet senders, ReplicaSet receivers) {
  context_.log_line("links from {:b} to {:b} are blocked", senders & 0x3ff, receivers & 0x3ff);
  for (const ReplicaId sender : list_replica_ids(senders)) {
    for (const ReplicaId receiver : list_replica_ids(receivers & ~blocked_receivers_.at(sender)))
      block_times_[sender][receiver] = context_.get_time();
    blocked_receivers_[sender] |= receivers;
  }
}

void SimulatedNetwork::isolate_group(ReplicaSet group) {
  block_links(group, ~group);
  block_links(~group, group);
}

void SimulatedNetwork::unblock_links(ReplicaSet senders, ReplicaSet receivers) {
  context_.log_line("links from {:b} to {:b} are unblocked", senders & 0x3ff, receivers & 0x3ff);
  for (const ReplicaId sender : list_replica_ids(senders)) {
    for (const ReplicaId receiver : list_replica_ids(receivers & blocked_receivers_.at(sender))) {
      if (context_.get_time() - block_times_[sender][receiver] >= connection_timeout)
        ++reset_counts_[sender][receiver];
    }
    blocked_receivers_[sender] &= ~receivers;
  }
}

void SimulatedNetwork::reset_connections(ReplicaId replica) {
  for (uint64_t& reset_count : reset_counts_.at(replica)) ++reset_count;
}

void SimulatedNetwork::heal_network() {
  context_.log_line("the network is healed");
  unblock_links(~ReplicaSet{0}, ~ReplicaSet{0});
  filter_ = nullptr;
}

}  // namespace lemark::simulation
