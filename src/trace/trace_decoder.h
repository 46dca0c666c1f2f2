#pragma once

#include <optional>

#include "trace/trace_file_format.h"

namespace lemark {

// Whole records of one file, which start at `position`.
struct TraceChunk {
  TracePosition position;
  Bytes records;

  static auto tie_fields(auto& self) { return std::tie(self.position, self.records); }
};

// The base class ignores everything.
class TraceConsumer {
 public:
  virtual ~TraceConsumer() = default;
  virtual void consume_header(const TraceFileHeader& /*header*/) {}
  virtual void consume_record(const TraceRecord& /*record*/) {}
};

// A seal signs everything before it, so a reader that goes on may leave its verification to a later chunk,
// which may be empty.
enum class SealCheck : uint8_t { immediate, deferred };

// Decodes one replica's trace, and checks its checksums, its seals and the chain of its files.
// The first chunk may start any file. The consumer decides whether to trust the header's key.
class TraceDecoder {
 public:
  // Throws Error(corrupt_data). The decoder then stands after the last intact record.
  void decode_chunk(const TraceChunk& chunk, TraceConsumer& consumer, SealCheck check = SealCheck::immediate);
  // Declares that the next chunk comes from a new reader. Only then may a header declare lost what this
  // decoder has already seen, which it saw before that power loss or restore.
  void mark_resumed() { is_resumed_ = true; }
  bool is_resumed() const { return is_resumed_; }

  // Performs a check that was deferred.
  bool is_last_seal_valid() const;

  TracePosition get_position() const { return position_; }
  // That of the current file's events, or 0 before the first.
  uint64_t get_incarnation() const {
    return context_.common_values[TraceFileContext::incarnation_value_index];
  }
  // Whether the current file starts a process that has yet to record its second event. Only that event shows
  // whether its machine may have been restored, which would explain events that the trace lacks.
  bool is_process_starting() const {
    return has_seal_ && header_.previous_end != TraceFileEnd::rotated && end_ == TraceFileEnd::none &&
           context_.common_values[TraceFileContext::sequence_value_index] < 2;
  }
  const TraceFileHeader& get_header() const { return header_; }
  // The kind of the last seal of the current file.
  TraceFileEnd get_end() const { return end_; }
  const TraceFileContext& get_context() const { return context_; }

  static auto tie_fields(auto& self) {
    return std::tie(self.position_, self.header_, self.end_, self.has_seal_, self.context_);
  }

 private:
  struct Seal {
    Bytes message;
    Signature signature{};
  };

  void decode_nonempty_chunk(const TraceChunk& chunk, TraceConsumer& consumer);
  void start_file(uint64_t file_number, ByteView record);
  void check_continuity(const TraceFileHeader& header) const;
  void decode_records(ByteView records, TraceConsumer& consumer);
  void decode_event(uint8_t type, ByteReader payload, TraceRecord& record);
  Seal decode_seal(ByteReader payload);
  void verify_last_seal();

  TracePosition position_;
  TraceFileHeader header_;
  TraceFileEnd end_ = TraceFileEnd::none;
  bool has_seal_ = false;
  bool is_resumed_ = false;
  TraceFileContext context_;
  std::optional<Seal> unverified_seal_;
};

}  // namespace lemark
