#pragma once

#include "history/segment_store.h"

namespace lemark {

struct ArchiverStep {
  bool has_progressed = false;  // If so, call run_step again at once.
  std::string error;            // Why a copy could not be verified or repaired, or empty.
  uint64_t repaired_copy_count = 0;
};

// Throws an Error unless the archive may be written and counted as a copy.
using ArchiveVerifier = std::function<void(Archive&)>;

// Uploads, verifies, repairs and evicts sealed segments. Every step can be interrupted and repeated.
// One thread at a time calls it, and its methods block on the archives.
class Archiver {
 public:
  // `seed` selects where scrubbing starts, so that restarts and replicas do not repeat the same segments.
  Archiver(SegmentStore& store, ArchiveVerifier verify_archive, uint64_t local_retention_bytes, uint64_t seed)
      : store_(store),
        verify_archive_(std::move(verify_archive)),
        local_retention_bytes_(local_retention_bytes),
        scrub_position_(seed) {}

  // Both throw an Error if the catalog is unreadable or unwritable.
  // Handles one segment, if any is suspect, due for eviction or not yet archived.
  ArchiverStep run_step(bool is_disk_low);
  // Checks and repairs all copies of the next segment.
  ArchiverStep scrub_segment();
  // No sealed segment needs the log's frames before this index.
  LogIndex get_first_resident_index() const;

 private:
  std::optional<SegmentRecord> find_undamaged_record(LogIndex index, SegmentState state) const;
  ArchiverStep process_segment(const SegmentRecord& record, bool should_evict);

  SegmentStore& store_;
  ArchiveVerifier verify_archive_;
  const uint64_t local_retention_bytes_;
  uint64_t scrub_position_;
  LogIndex upload_index_ = 0;
};

}  // namespace lemark
