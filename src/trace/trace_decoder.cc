#include "trace/trace_decoder.h"

#include "common/varint.h"

namespace lemark {
namespace {

constexpr size_t record_prefix_bytes = 2;
constexpr size_t checksum_bytes = sizeof(uint32_t);

// Returns the record at the start of `records`, which is not empty.
inline ByteView get_first_record(ByteView records) {
  const size_t size = records[0];
  if (size < record_prefix_bytes + checksum_bytes || size > records.size()) {
    throw_error(ErrorCode::corrupt_data, "record size {} is invalid, with {} bytes left", size,
                records.size());
  }
  return records.first(size);
}

// Verifies the checksum of `record` and returns its payload.
inline ByteView open_record(ByteView record, TraceFileContext& context) {
  const ByteView content = record.first(record.size() - checksum_bytes);
  if (context.advance_checksum(content) != decode_value<uint32_t>(record.last(checksum_bytes))) {
    throw_error(ErrorCode::corrupt_data, "record checksum does not match");
  }
  return content.subspan(record_prefix_bytes);
}

// Nearly every difference has one or two bytes, in no predictable order, so those take no branch.
[[gnu::always_inline]] inline uint64_t read_difference(ByteReader& payload) {
  // The record's checksum follows the payload, so both bytes exist.
  const uint8_t* bytes = payload.get_remaining().data();
  const uint64_t first_byte = bytes[0];
  const uint64_t second_byte = bytes[1];
  if ((first_byte & second_byte) >= 0x80) [[unlikely]]
    return read_varint(payload);
  const uint64_t extra_byte_count = first_byte >> 7;
  payload.read_raw(1 + extra_byte_count);
  return (first_byte & 0x7f) | ((second_byte << 7) * extra_byte_count);
}

// Also stores each new value in `copies`.
[[gnu::always_inline]] inline void add_differences(uint32_t mask, ByteReader& payload, uint64_t* values,
                                                   auto*... copies) {
  for (; mask != 0; mask &= mask - 1) {
    const int index = std::countr_zero(mask);
    values[index] += static_cast<uint64_t>(decode_zigzag(read_difference(payload)));
    ((copies[index] = values[index]), ...);
  }
}

// Removes the low `bit_count` bits from `mask` and returns them.
uint32_t take_bits(uint32_t& mask, size_t bit_count) {
  const uint32_t bits = mask & ((uint32_t{1} << bit_count) - 1);
  mask >>= bit_count;
  return bits;
}

}  // namespace

void TraceDecoder::decode_chunk(const TraceChunk& chunk, TraceConsumer& consumer, SealCheck check) {
  if (!chunk.records.empty()) decode_nonempty_chunk(chunk, consumer);
  if (check == SealCheck::immediate) verify_last_seal();
}

void TraceDecoder::decode_nonempty_chunk(const TraceChunk& chunk, TraceConsumer& consumer) {
  ByteView records = chunk.records;
  try {
    if (chunk.position.offset == 0) {
      const ByteView record = get_first_record(records);
      start_file(chunk.position.file_number, record);
      records = records.subspan(record.size());
      consumer.consume_header(header_);
    } else if (chunk.position != position_) {
      throw_error(ErrorCode::corrupt_data, "the next chunk starts at offset {} of segment {}",
                  chunk.position.offset, chunk.position.file_number);
    }
    is_resumed_ = false;
    decode_records(records, consumer);
  } catch (const Error& error) {
    const bool is_started = position_.file_number == chunk.position.file_number;
    throw_error(ErrorCode::corrupt_data, "trace segment {}, offset {}: {}", chunk.position.file_number,
                is_started ? position_.offset : 0, error.what());
  }
}

void TraceDecoder::start_file(uint64_t file_number, ByteView record) {
  if (record[1] != header_record_type) throw_error(ErrorCode::corrupt_data, "not a Lemark trace segment");
  TraceFileContext context;
  const ByteView payload = open_record(record, context);
  const auto version = ByteReader(payload).read_value<uint32_t>();
  if (version != trace_format_version) {
    throw_error(ErrorCode::corrupt_data, "format version is {}, expected {}", version, trace_format_version);
  }
  const auto header = decode_value<TraceFileHeader>(payload);
  if (header.file_number != file_number || header.replica >= max_replica_count ||
      header.previous_end > TraceFileEnd::bounded) {
    throw_error(ErrorCode::corrupt_data, "the header describes segment {} of replica {}, with end kind {}",
                header.file_number, header.replica, static_cast<int>(header.previous_end));
  }
  if (position_.file_number != 0) check_continuity(header);
  // Such a header does not cover the records before it.
  if (header.previous_position != position_) verify_last_seal();
  context.unsealed_bytes = to_bytes(record);
  context_ = std::move(context);
  header_ = header;
  position_ = {file_number, record.size()};
  end_ = TraceFileEnd::none;
  has_seal_ = false;
}

void TraceDecoder::check_continuity(const TraceFileHeader& header) const {
  if (header.replica != header_.replica || header.public_key != header_.public_key) {
    throw_error(ErrorCode::corrupt_data, "the replica or the key differs from that of the previous segment");
  }
  // After a restore of the machine, or in a trace that replaces a destroyed one, the numbers can repeat.
  if (is_resumed_ && header.previous_position < position_) return;
  if (header.file_number <= position_.file_number) {
    throw_error(ErrorCode::corrupt_data, "the segment is replayed after segment {}", position_.file_number);
  }
  if (header.previous_position != position_) {
    throw_error(ErrorCode::corrupt_data,
                "the segment continues offset {} of segment {}, but the trace before it ends at offset {} of "
                "segment {}",
                header.previous_position.offset, header.previous_position.file_number, position_.offset,
                position_.file_number);
  }
  if (header.previous_digest != context_.compute_digest()) {
    throw_error(ErrorCode::corrupt_data, "the digest of the previous segment does not match");
  }
}

void TraceDecoder::decode_records(ByteView records, TraceConsumer& consumer) {
  TraceRecord event_record;
  size_t offset = 0;
  size_t absorbed_offset = 0;
  const auto absorb_records = [&] {
    ByteWriter(context_.unsealed_bytes).write_raw(records.subspan(absorbed_offset, offset - absorbed_offset));
    position_.offset += offset - std::exchange(absorbed_offset, offset);
  };
  try {
    while (offset < records.size()) {
      const ByteView record = get_first_record(records.subspan(offset));
      const ByteView payload = open_record(record, context_);
      if (end_ != TraceFileEnd::none)
        throw_error(ErrorCode::corrupt_data, "a record follows the closing seal");
      if (record[1] == seal_record_type) {
        absorb_records();
        unverified_seal_ = decode_seal(ByteReader(payload));
      } else {
        decode_event(record[1], ByteReader(payload), event_record);
        consumer.consume_record(event_record);
      }
      offset += record.size();
    }
  } catch (const Error&) {
    absorb_records();
    throw;
  }
  absorb_records();
}

[[gnu::always_inline]] inline void TraceDecoder::decode_event(uint8_t type, ByteReader payload,
                                                              TraceRecord& record) {
  if (type >= step_type_count) throw_error(ErrorCode::corrupt_data, "record type {} is unknown", type);
  if (!has_seal_ || ++context_.unsealed_event_count > max_unsealed_event_count) {
    throw_error(ErrorCode::corrupt_data, "a seal is missing");
  }
  auto mask = payload.read_value<uint32_t>();
  uint64_t* arguments = &context_.arguments[type * max_event_argument_count];
  auto& values = context_.common_values;
  // A wide load directly after a narrow store stalls, so the copy precedes the changes.
  TraceEvent& event = record.event;
  std::memcpy(event.arguments.data(), arguments, sizeof event.arguments);
  add_differences(take_bits(mask, max_event_argument_count), payload, arguments, event.arguments.data());
  add_differences(take_bits(mask, TraceFileContext::common_value_count), payload, values.data());
  const uint32_t cause_mask = take_bits(mask, TraceFileContext::cause_value_count);
  const uint32_t argument_count = mask;
  const uint64_t sender = values[TraceFileContext::sender_value_index];
  if (sender > max_replica_count || argument_count > max_event_argument_count) {
    throw_error(ErrorCode::corrupt_data, "sender {} or argument count {} is out of range", sender,
                argument_count);
  }
  uint64_t* cause = &context_.cause_values[sender * TraceFileContext::cause_value_count];
  add_differences(cause_mask, payload, cause);
  payload.expect_end();

  const auto& [term, role_and_vote, last_index, durable_index, commit_index, incarnation, sequence,
               lamport_time, wall_time, unused_sender] = values;
  event.step = static_cast<Step>(type);
  event.argument_count = static_cast<uint8_t>(argument_count);
  event.state = {Term(term),
                 static_cast<Role>(role_and_vote >> 8),
                 static_cast<ReplicaId>(role_and_vote),
                 last_index,
                 durable_index,
                 commit_index};
  event.stamp = {incarnation, sequence, lamport_time};
  event.cause = {sender == max_replica_count ? no_replica : static_cast<ReplicaId>(sender),
                 {cause[0], cause[1], cause[2]}};
  record.wall_time = wall_time;
}

TraceDecoder::Seal TraceDecoder::decode_seal(ByteReader payload) {
  Seal seal;
  payload.read_fields(end_, seal.signature);
  payload.expect_end();
  seal.message = context_.advance_seal(end_);
  has_seal_ = true;
  return seal;
}

bool TraceDecoder::is_last_seal_valid() const {
  return !unverified_seal_ ||
         is_signature_valid(header_.public_key, unverified_seal_->message, unverified_seal_->signature);
}

void TraceDecoder::verify_last_seal() {
  const bool is_valid = is_last_seal_valid();
  unverified_seal_.reset();
  if (!is_valid) {
    throw_error(ErrorCode::corrupt_data,
                "trace segment {}: the signature of the last seal does not verify, so the trace before "
                "offset {} was edited",
                position_.file_number, position_.offset);
  }
}

}  // namespace lemark
