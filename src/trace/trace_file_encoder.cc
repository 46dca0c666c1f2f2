#include "trace/trace_file_encoder.h"

#include "common/varint.h"

namespace lemark {

ByteView TraceFileEncoder::encode_header(const TraceFileHeader& header) {
  const size_t offset = begin_record(header_record_type);
  ByteWriter(context_.unsealed_bytes).write_fields(header);
  return finish_record(offset);
}

ByteView TraceFileEncoder::encode_event(const TraceEvent& event, Timestamp wall_time) {
  const auto type = static_cast<uint8_t>(event.step);
  LEMARK_CHECK(type < step_type_count && event.argument_count <= max_event_argument_count,
               "step {} with {} arguments cannot be encoded", type, event.argument_count);
  Bytes& output = context_.unsealed_bytes;
  const size_t offset = begin_record(type);
  const size_t mask_offset = output.size();
  uint32_t mask = uint32_t{event.argument_count} << TraceFileContext::value_count;
  output.resize(mask_offset + sizeof mask);

  size_t bit = 0;
  const auto encode_values = [&](std::span<const uint64_t> values, uint64_t* previous_values) {
    for (size_t index = 0; index < values.size(); ++index, ++bit) {
      if (values[index] == previous_values[index]) continue;
      mask |= uint32_t{1} << bit;
      append_varint(encode_zigzag(static_cast<int64_t>(values[index] - previous_values[index])), output);
      previous_values[index] = values[index];
    }
  };
  const StateSummary& state = event.state;
  const uint64_t sender = std::min(event.cause.sender, max_replica_count);
  const uint64_t role_and_vote = uint64_t{static_cast<uint8_t>(state.role)} << 8 | state.vote;
  encode_values(event.arguments, &context_.arguments[type * max_event_argument_count]);
  encode_values(
      std::array<uint64_t, TraceFileContext::common_value_count>{
          state.term.get_number(), role_and_vote, state.last_index, state.durable_index, state.commit_index,
          event.stamp.incarnation, event.stamp.sequence, event.stamp.lamport_time, wall_time, sender},
      context_.common_values.data());
  if (sender != max_replica_count) {
    const Stamp& stamp = event.cause.stamp;
    encode_values(std::array{stamp.incarnation, stamp.sequence, stamp.lamport_time},
                  &context_.cause_values[sender * TraceFileContext::cause_value_count]);
  }
  std::memcpy(&output[mask_offset], &mask, sizeof mask);
  ++context_.unsealed_event_count;
  return finish_record(offset);
}

ByteView TraceFileEncoder::encode_seal(TraceFileEnd end, const SigningKey& key) {
  const Signature signature = key.sign_message(context_.advance_seal(end));
  const size_t offset = begin_record(seal_record_type);
  ByteWriter(context_.unsealed_bytes).write_fields(end, signature);
  return finish_record(offset);
}

size_t TraceFileEncoder::begin_record(uint8_t type) {
  context_.unsealed_bytes.push_back(0);
  context_.unsealed_bytes.push_back(type);
  return context_.unsealed_bytes.size() - 2;
}

ByteView TraceFileEncoder::finish_record(size_t offset) {
  Bytes& output = context_.unsealed_bytes;
  const size_t size = output.size() - offset + sizeof context_.checksum;
  LEMARK_CHECK(size <= max_trace_record_bytes, "trace record has {} bytes", size);
  output[offset] = static_cast<uint8_t>(size);
  ByteWriter(output).write_fields(context_.advance_checksum(ByteView(output).subspan(offset)));
  return ByteView(output).subspan(offset);
}

}  // namespace lemark
