#pragma once

#include "simulation/network.h"
#include "wire/messages.h"

namespace lemark::simulation {

template <typename... Messages>
bool is_message(const Packet& packet) {
  const PeerMessage message = decode_envelope(packet.bytes).message;
  return (std::holds_alternative<Messages>(message) || ...);
}

// Returns nullptr if `packet` delivers no frame.
SharedFrame find_delivered_frame(const Packet& packet);

// The sender, the receiver, the message's name and its integer fields.
std::string describe_packet(const Packet& packet);

}  // namespace lemark::simulation
