#include "wire/messages.h"

#include "common/codec.h"

namespace lemark {
namespace {

constexpr uint8_t message_format_version = 1;
// Only for a BatchGroup with submission_ids. They and its deadline precede the envelope.
constexpr uint8_t identified_group_format_version = 2;

template <typename Message>
SharedBytes take_tail(Message& message) {
  if constexpr (requires { message.tail; }) return std::exchange(message.tail, {});
  return {};
}

Envelope read_identified_group(ByteReader& reader) {
  auto submission_ids = reader.read_value<std::vector<SubmissionId>>();
  const auto deadline_milliseconds = reader.read_value<uint64_t>();
  auto envelope = reader.read_value<Envelope>();
  reader.expect_end();
  auto* group = std::get_if<BatchGroup>(&envelope.message);
  if (group == nullptr || submission_ids.empty() || submission_ids.size() != group->lookup_indexes.size()) {
    throw_error(ErrorCode::invalid_argument,
                "the message has {} submission IDs, and is no group of as many batches",
                submission_ids.size());
  }
  group->submission_ids = std::move(submission_ids);
  group->deadline_milliseconds = deadline_milliseconds;
  return envelope;
}

}  // namespace

EncodedEnvelope encode_envelope(Envelope envelope) {
  EncodedEnvelope encoded;
  encoded.tail = std::visit([](auto& message) { return take_tail(message); }, envelope.message);
  const auto* group = std::get_if<BatchGroup>(&envelope.message);
  encoded.head = group != nullptr && !group->submission_ids.empty()
                     ? encode_fields(identified_group_format_version, group->submission_ids,
                                     group->deadline_milliseconds, envelope)
                     : encode_fields(message_format_version, envelope);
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
  if (version == identified_group_format_version) return read_identified_group(reader);
  if (version != message_format_version) {
    throw_error(ErrorCode::invalid_argument, "message format version is {}, expected {}", version,
                message_format_version);
  }
  auto envelope = reader.read_value<Envelope>();
  reader.expect_end();
  return envelope;
}

}  // namespace lemark
