#pragma once

#include <filesystem>

#include "io/file_system.h"
#include "trace/trace_decoder.h"

namespace lemark {

std::filesystem::path get_trace_file_path(const std::filesystem::path& directory, uint64_t file_number);
// In ascending order. A writer creates a file ahead of its use, so some may hold only zeros.
std::vector<uint64_t> list_trace_files(const std::filesystem::path& directory);
bool is_trace_file_started(const std::filesystem::path& directory, uint64_t file_number);

// Reads a replica's trace directory, also while the replica appends to it.
class TraceReader {
 public:
  // Starts at `position`, or at the next file if that position no longer exists.
  TraceReader(std::filesystem::path directory, TracePosition position);

  // Returns no records only if all that were written before the call have been returned.
  // `max_bytes` is at least max_trace_record_bytes. Throws Error(corrupt_data) if a record is cut off.
  // No record that ends after `end` is returned.
  TraceChunk read_chunk(size_t max_bytes, TracePosition end = {UINT64_MAX, UINT64_MAX});
  TracePosition get_position() const { return position_; }
  // Once read_chunk has returned nothing: throws Error(corrupt_data) if the last file is truncated or
  // has data after its end. `decoder` has decoded every chunk.
  void check_end(const TraceDecoder& decoder);

 private:
  Bytes read_records(size_t max_bytes);
  std::optional<uint64_t> find_next_file() const;
  std::filesystem::path get_path() const { return get_trace_file_path(directory_, position_.file_number); }

  std::filesystem::path directory_;
  TracePosition position_;
  std::shared_ptr<File> file_;
};

// Returns where a reader continues that has stopped at `position`, after an event of `incarnation`, which is
// 0 if unknown. That is `position`, unless a restore or a new trace has replaced its segment. Then it is the
// start of the process that has that segment, or the last one. The reader may have seen it before a restore.
TracePosition find_resume_position(const std::filesystem::path& directory, uint64_t last_file_number,
                                   TracePosition position, uint64_t incarnation);

}  // namespace lemark
