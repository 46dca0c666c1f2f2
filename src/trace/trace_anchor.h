#pragma once

// The anchor is a small file in the signer directory, which the host can neither read nor edit. It states
// how much trace must exist, and authenticates the records that no seal covers yet.

#include <optional>

#include "crypto/short_hash.h"
#include "trace/mapped_file.h"
#include "trace/trace_reader.h"

namespace lemark {

struct TraceAnchor {
  ShortHashKey tag_key{};
  // The end of the last record, and the tag of its file up to there. A power loss can leave both
  // ahead of the trace or behind it.
  TracePosition written_position;
  uint64_t written_tag = 0;
  // The end of a seal through which the trace is durable.
  TracePosition synced_position;
  // A copy proves what existed, but not that nothing followed.
  bool is_copy = false;
};

inline std::filesystem::path get_anchor_path(const std::filesystem::path& signer_directory) {
  return signer_directory / "trace-anchor";
}

// Returns nothing if the file is missing or is not an anchor. Its writer may be running.
std::optional<TraceAnchor> load_trace_anchor(const std::filesystem::path& path);

// Throws Error(corrupt_data) unless `directory` holds the records through anchor.written_position unchanged.
void verify_anchored_file(const std::filesystem::path& directory, const TraceAnchor& anchor);

// Whether exactly one record follows the position of a current anchor, as after a kill between the two writes
// of an append. That record is not part of the trace: nothing authenticates it, and its step had no effect.
bool has_interrupted_append(const std::filesystem::path& directory, const TraceAnchor& anchor);

// The anchor of one process. It is a shared mapping, so an update needs no system call and survives a kill.
class TraceAnchorWriter {
 public:
  explicit TraceAnchorWriter(std::filesystem::path path);

  // Durably replaces the previous process's anchor.
  void publish_anchor(TracePosition synced_position);
  // `records` start at `position`. If `file` is set, both write to it instead of the mapping.
  void add_records(TracePosition position, ByteView records, File* file = nullptr);
  // Durable on return. Another thread than that of add_records may call it.
  void save_synced_position(TracePosition position, File* file = nullptr);
  // Of the published anchor.
  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  ShortHashKey tag_key_{};
  MappedFile file_;
  uint64_t tag_ = 0;
  size_t slot_index_ = 0;
};

// A TraceReader that returns exactly the records which an anchor describes.
class AnchoredTraceReader {
 public:
  AnchoredTraceReader(const std::filesystem::path& directory, TracePosition position)
      : directory_(directory), reader_(directory, position) {}

  // Returns no records once anchor.written_position is reached. Throws Error(corrupt_data) if the trace ends
  // before it, or has another tag there. All calls must pass the anchor of one process.
  TraceChunk read_chunk(size_t max_bytes, const TraceAnchor& anchor);

 private:
  void absorb_chunk(const TraceChunk& chunk, const TraceAnchor& anchor);

  std::filesystem::path directory_;
  TraceReader reader_;
  TracePosition tagged_position_;
  uint64_t tag_ = 0;
};

}  // namespace lemark
