#pragma once

#include "trace/trace_file_format.h"

namespace lemark {

// Encodes the records of one file. A returned record is valid until the next call.
class TraceFileEncoder {
 public:
  ByteView encode_header(const TraceFileHeader& header);
  ByteView encode_event(const TraceEvent& event, Timestamp wall_time);
  ByteView encode_seal(TraceFileEnd end, const SigningKey& key);

  const TraceFileContext& get_context() const { return context_; }

 private:
  // Returns the offset of the new record in context_.unsealed_bytes.
  size_t begin_record(uint8_t type);
  ByteView finish_record(size_t offset);

  TraceFileContext context_;
};

}  // namespace lemark
