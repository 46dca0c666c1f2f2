#include "trace/trace_file_format.h"

#include "io/checksum.h"

namespace lemark {

uint32_t TraceFileContext::advance_checksum(ByteView record) {
  checksum = static_cast<uint32_t>(compute_checksum(record, checksum));
  return checksum;
}

Digest TraceFileContext::compute_digest() const { return compute_sha256({sealed_digest, unsealed_bytes}); }

Bytes TraceFileContext::advance_seal(TraceFileEnd end) {
  sealed_digest = compute_digest();
  unsealed_bytes.clear();
  unsealed_event_count = 0;
  return encode_fields(std::string_view("lemark trace seal v1"), sealed_digest, end);
}

size_t measure_whole_records(ByteView bytes) {
  size_t size = 0;
  while (size < bytes.size() && bytes[size] != 0 && bytes[size] <= bytes.size() - size) size += bytes[size];
  return size;
}

}  // namespace lemark
