#pragma once

#include "trace/segment_format.h"

namespace lemark {

// Encodes the records of one segment. A returned record is valid until the next call.
class SegmentEncoder {
 public:
  ByteView encode_header(const SegmentHeader& header);
  ByteView encode_event(const TraceEvent& event, Timestamp wall_time);
  ByteView encode_seal(SegmentEnd end, const SigningKey& key);

  const SegmentContext& get_context() const { return context_; }

 private:
  // Returns the offset of the new record in context_.unsealed_bytes.
  size_t begin_record(uint8_t type);
  ByteView finish_record(size_t offset);

  SegmentContext context_;
};

}  // namespace lemark
