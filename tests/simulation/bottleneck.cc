#include "simulation/bottleneck.h"

namespace lemark::simulation {
namespace {

constexpr uint64_t max_segment_bytes = 2048;

}  // namespace

bool Bottleneck::has_connection(const ConnectionKey& key) const {
  const auto [sender, receiver, channel] = key;
  return channel != Channel::control && contains_replica(senders_, sender) &&
         contains_replica(receivers_, receiver);
}

void Bottleneck::enqueue_packet(const Packet& packet) {
  enqueued_bytes_ += packet.bytes.size();
  Connection& connection = connections_[{packet.sender, packet.receiver, packet.channel}];
  connection.packets.push_back(packet);
  if (connection.packets.size() > 1) return;
  busy_connections_.push_back(&connection);
  if (busy_connections_.size() == 1) transmit_segment();
}

PartialMessage Bottleneck::get_partial_message(const ConnectionKey& key) const {
  const auto connection = connections_.find(key);
  return connection == connections_.end() ? PartialMessage{} : connection->second.first_packet;
}

void Bottleneck::transmit_segment() {
  Connection& connection = *busy_connections_.front();
  const uint64_t byte_count = std::min<uint64_t>(
      max_segment_bytes, connection.packets.front().bytes.size() - connection.first_packet.received_bytes);
  context_.schedule_event(Duration(1s) * byte_count / bytes_per_second_, [this, &connection, byte_count] {
    connection.first_packet.received_bytes += byte_count;
    if (connection.first_packet.received_bytes == connection.packets.front().bytes.size()) {
      forward_packet_(connection.packets.front());
      connection.packets.pop_front();
      connection.first_packet = {.sequence = connection.first_packet.sequence + 1};
    }
    busy_connections_.pop_front();
    if (!connection.packets.empty()) busy_connections_.push_back(&connection);
    if (!busy_connections_.empty()) transmit_segment();
  });
}

}  // namespace lemark::simulation
