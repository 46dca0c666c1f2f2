#pragma once

// A trace is a chain of files. A file is a header, a seal, and then events and seals, each in a
// record: u8 record size, u8 type, payload, u32 checksum. A size of zero ends the file.
// docs/traces.md describes the format.

#include <string>

#include "common/codec.h"
#include "crypto/signature.h"
#include "trace/event.h"

namespace lemark {

constexpr uint32_t trace_format_version = 1;
constexpr size_t max_trace_record_bytes = 255;
// Each seal signs the whole trace before it, and at most this many events follow the last one.
constexpr uint32_t max_unsealed_event_count = 4096;
// A record type below this is the Step of an event.
constexpr uint8_t step_type_count = 64;
constexpr uint8_t header_record_type = 128;
constexpr uint8_t seal_record_type = 129;

struct TraceRecord {
  TraceEvent event;
  Timestamp wall_time = 0;  // Only for lag and display.

  static auto tie_fields(auto& self) { return std::tie(self.event, self.wall_time); }
};

enum class TraceFileEnd : uint8_t {
  none,         // In a header: the directory was empty. In a seal: more records follow.
  rotated,      // The same process continues in the next file.
  stopped,      // The process closed the trace.
  killed,       // The process died, and every event that it recorded is in the file.
  lost,         // The page cache was lost or the volume restored, so later events may have existed.
  damaged,      // The next process found the file altered.
  dropped,      // The next process found less trace than was durable, and no intact anchor.
  unconfirmed,  // Nothing seems lost, but the next process had no current anchor to confirm that.
  bounded,      // As `lost`, but every event before the last save of the signer state is in the file.
};

struct TracePosition {
  uint64_t file_number = 0;  // From 1, increasing but not consecutive.
  uint64_t offset = 0;

  auto operator<=>(const TracePosition&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.file_number, self.offset); }
};

// A position as one word, which can be stored atomically.
constexpr unsigned packed_offset_bit_count = 28;
inline uint64_t pack_position(TracePosition position) {
  return position.file_number << packed_offset_bit_count | position.offset;
}
inline TracePosition unpack_position(uint64_t word) {
  return {word >> packed_offset_bit_count, word & ((uint64_t{1} << packed_offset_bit_count) - 1)};
}

struct TraceFileHeader {
  uint32_t version = trace_format_version;
  ReplicaId replica = 0;
  PublicKey public_key{};
  uint64_t file_number = 0;
  uint64_t capacity_bytes = 0;  // The size of the file while it is open.
  TraceFileEnd previous_end = TraceFileEnd::none;
  TracePosition previous_position;  // The end of the previous file's last record.
  Digest previous_digest{};

  static auto tie_fields(auto& self) {
    return std::tie(self.version, self.replica, self.public_key, self.file_number, self.capacity_bytes,
                    self.previous_end, self.previous_position, self.previous_digest);
  }
};

// The state that the encoder and the decoder of a file both keep: the running checksum and digest,
// and the previous value of each event field, from which an event stores only the differences.
struct TraceFileContext {
  static constexpr size_t common_value_count = 10;
  static constexpr size_t cause_value_count = 3;
  static constexpr size_t value_count = max_event_argument_count + common_value_count + cause_value_count;
  static constexpr size_t incarnation_value_index = 5;
  static constexpr size_t sequence_value_index = 6;
  // The last common value is the sender of the cause, or max_replica_count for none.
  static constexpr size_t sender_value_index = common_value_count - 1;

  // Returns the checksum of the next record, given without its checksum, and chains from it.
  uint32_t advance_checksum(ByteView record);
  // The digest of all records so far.
  Digest compute_digest() const;
  // Starts the next run of unsealed records, and returns the message that the seal signs.
  Bytes advance_seal(TraceFileEnd end);

  std::array<uint64_t, step_type_count * max_event_argument_count> arguments{};  // By step.
  std::array<uint64_t, common_value_count> common_values{};
  std::array<uint64_t, (max_replica_count + 1) * cause_value_count> cause_values{};  // By sender.
  uint32_t checksum = 0;
  Digest sealed_digest{};
  Bytes unsealed_bytes;
  uint32_t unsealed_event_count = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.arguments, self.common_values, self.cause_values, self.checksum, self.sealed_digest,
                    self.unsealed_bytes, self.unsealed_event_count);
  }
};

// The size of the longest prefix of `bytes` that consists of whole records.
size_t measure_whole_records(ByteView bytes);

}  // namespace lemark
