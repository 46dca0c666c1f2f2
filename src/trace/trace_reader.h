#pragma once

#include <filesystem>

#include "io/file_system.h"
#include "trace/trace_decoder.h"

namespace lemark {

std::filesystem::path get_segment_path(const std::filesystem::path& directory, uint64_t segment_number);
// In ascending order. A writer creates a segment ahead of its use, so some may hold only zeros.
std::vector<uint64_t> list_segments(const std::filesystem::path& directory);
bool is_segment_started(const std::filesystem::path& directory, uint64_t segment_number);

// Reads a replica's trace directory, also while the replica appends to it.
class TraceReader {
 public:
  // Starts at `position`, or at the next segment if that position no longer exists.
  TraceReader(std::filesystem::path directory, TracePosition position);

  // Returns no records only if all that were written before the call have been returned.
  // `max_bytes` is at least max_trace_record_bytes. Throws Error(corrupt_data) if a record is cut off.
  // No record that ends after `end` is returned.
  TraceChunk read_chunk(size_t max_bytes, TracePosition end = {UINT64_MAX, UINT64_MAX});
  TracePosition get_position() const { return position_; }
  // Once read_chunk has returned nothing: throws Error(corrupt_data) if the last segment is truncated or
  // has data after its end. `decoder` has decoded every chunk.
  void check_end(const TraceDecoder& decoder);

 private:
  Bytes read_records(size_t max_bytes);
  std::optional<uint64_t> find_next_segment() const;
  std::filesystem::path get_path() const { return get_segment_path(directory_, position_.segment_number); }

  std::filesystem::path directory_;
  TracePosition position_;
  std::shared_ptr<File> file_;
};

}  // namespace lemark
