#pragma once

#include <string>

#include "common/codec.h"
#include "runtime/environment.h"

namespace lemark {

// Two builds connect if their ranges of versions overlap, so a replica runs only beside its own release and
// the previous one.
constexpr uint16_t max_peer_protocol_version = max_format_version;

// From this version on, a replica also reads messages on the control and frames connections that it has
// opened to a higher ID.
constexpr uint16_t duplex_peer_protocol_version = format_version_4;

constexpr size_t channel_count = 3;

// The first message of each side of a peer connection. Later versions may append fields.
struct Hello {
  uint16_t min_version = min_peer_protocol_version;
  uint16_t max_version = max_peer_protocol_version;
  std::string origin;
  ReplicaId sender = no_replica;
  Channel channel = Channel::control;  // Only the connecting side's value matters.

  static auto tie_fields(auto& self) {
    return std::tie(self.min_version, self.max_version, self.origin, self.sender, self.channel);
  }
};

// The builds of protocol version 3 and later append the number of their latest configuration.
Bytes encode_hello(const Hello& hello, uint64_t configuration_number);
// Throws an Error if `encoded` is malformed.
std::optional<uint64_t> parse_hello_configuration_number(ByteView encoded);
// True if the sender opens the bulk channel, and claims a later configuration of the same ledger. It may then
// send the links to that configuration, which prove themselves.
bool offers_later_configuration(const Configuration& configuration, ByteView encoded);

// Decodes the hello of a peer that proved possession of `peer_key`. Throws an Error unless the peer
// speaks a common version and is the replica of `configuration` that it claims to be.
Hello verify_hello(const Configuration& configuration, const PublicKey& peer_key, ByteView encoded);

size_t get_max_message_bytes(Channel channel);
std::string_view get_channel_name(Channel channel);

}  // namespace lemark
