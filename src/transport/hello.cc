#include "transport/hello.h"

#include "common/text.h"

namespace lemark {

Bytes encode_hello(const Hello& hello, uint64_t configuration_number) {
  return encode_fields(hello, configuration_number);
}

std::optional<uint64_t> parse_hello_configuration_number(ByteView encoded) {
  ByteReader reader(encoded);
  reader.read_value<Hello>();
  return reader.get_remaining().size() < sizeof(uint64_t) ? std::nullopt
                                                          : std::optional(reader.read_value<uint64_t>());
}

bool offers_later_configuration(const Configuration& configuration, ByteView encoded) {
  const auto hello = ByteReader(encoded).read_value<Hello>();
  return hello.origin == configuration.origin && hello.channel == Channel::bulk &&
         parse_hello_configuration_number(encoded).value_or(0) > configuration.number;
}

Hello verify_hello(const Configuration& configuration, const PublicKey& peer_key, ByteView encoded) {
  auto hello = ByteReader(encoded).read_value<Hello>();
  if (hello.min_version > max_peer_protocol_version || hello.max_version < min_peer_protocol_version) {
    throw_error(ErrorCode::invalid_argument,
                "the peer speaks protocol versions {} to {}, this build {} to {}", hello.min_version,
                hello.max_version, min_peer_protocol_version, max_peer_protocol_version);
  }
  if (hello.origin != configuration.origin) {
    throw_error(ErrorCode::permission_denied, "the peer's origin is {}, expected {}",
                quote_text(hello.origin), quote_text(configuration.origin));
  }
  const ReplicaRecord* record = configuration.find_replica(hello.sender);
  if (record == nullptr || record->public_key != peer_key) {
    throw_error(ErrorCode::permission_denied, "key {} is not the key of r{} in configuration {}",
                to_hex(peer_key), hello.sender, configuration.number);
  }
  if (static_cast<size_t>(hello.channel) >= channel_count) {
    throw_error(ErrorCode::invalid_argument, "unknown channel {}", static_cast<int>(hello.channel));
  }
  return hello;
}

size_t get_max_message_bytes(Channel channel) {
  return channel == Channel::control ? size_t{1} << 20 : size_t{24} << 20;
}

std::string_view get_channel_name(Channel channel) {
  constexpr std::array<std::string_view, channel_count> names = {"control", "frames", "bulk"};
  return names.at(static_cast<size_t>(channel));
}

}  // namespace lemark
