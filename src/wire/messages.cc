#include "wire/messages.h"

#include "common/codec.h"

namespace lemark {
namespace {

constexpr uint8_t message_format_version = 1;

template <typename Message>
SharedBytes take_tail(Message& message) {
  if constexpr (requires { message.tail; }) return std::exchange(message.tail, {});
  return {};
}

}  // namespace

EncodedEnvelope encode_envelope(Envelope envelope) {
  EncodedEnvelope encoded;
  encoded.tail = std::visit([](auto& message) { return take_tail(message); }, envelope.message);
  encoded.head = encode_fields(message_format_version, envelope);
  if (!encoded.tail.empty()) {
    // The head ends with the length prefix of the emptied tail.
    encoded.head.resize(encoded.head.size() - sizeof(uint32_t));
    ByteWriter(encoded.head).write_fields(static_cast<uint32_t>(encoded.tail.size()));
  }
  return encoded;
}

Envelope decode_envelope(const SharedBytes& encoded) {
  ByteReader reader(encoded);
  const auto version = reader.read_value<uint8_t>();
  if (version != message_format_version) {
    throw_error(ErrorCode::invalid_argument, "message format version is {}, expected {}", version,
                message_format_version);
  }
  auto envelope = reader.read_value<Envelope>();
  reader.expect_end();
  return envelope;
}

}  // namespace lemark
