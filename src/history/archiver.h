#pragma once

#include "history/segment_store.h"

namespace lemark {

struct ArchiverStep {
  bool has_progressed = false;  // If so, call run_step again at once.
  std::string error;            // Why a copy could not be verified or repaired, or empty.
  uint64_t repaired_copy_count = 0;
  bool is_awaiting_claims = false;  // A new archive lacks those of other replicas.
};

// Throws an Error unless the archive may be written and counted as a copy.
using ArchiveVerifier = std::function<void(Archive&)>;

constexpr size_t min_verified_archive_count = 2;

// Replicas take turns at reading a segment back in full, before they count it as archived and again before
// they evict it. That replica leaves a note in the archive, and the others then check only each object's end.
struct CheckRotation {
  size_t replica_index = 0;
  size_t replica_count = 1;
  LogIndex commit_index = 0;  // A note expires when this index enters another directory of the archive.
};

// Reads every copy of `record` in full, and repairs the bad ones. The record need not be in the catalog.
// Returns the number of archives that hold it.
size_t count_verified_copies(SegmentStore& store, const ArchiveVerifier& verify_archive,
                             const SegmentRecord& record);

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
  ArchiverStep run_step(bool is_disk_low, const CheckRotation& rotation = {});
  // Checks and repairs all copies of the next segment.
  ArchiverStep scrub_segment();
  // No sealed segment needs the log's frames before this index.
  LogIndex get_first_resident_index() const;

 private:
  std::optional<SegmentRecord> find_undamaged_record(LogIndex index, SegmentState state) const;
  // True while the replica whose turn it is may still write the note `note_name`.
  bool should_await_note(const SegmentRecord& record, const CheckRotation& rotation,
                         const std::string& note_name);
  // With an empty `note_name`, it reads every copy in full.
  ArchiverStep process_segment(const SegmentRecord& record, bool should_evict,
                               const std::string& note_name = "");

  SegmentStore& store_;
  ArchiveVerifier verify_archive_;
  const uint64_t local_retention_bytes_;
  uint64_t scrub_position_;
  LogIndex upload_index_ = 0;
  uint64_t waiting_step_count_ = 0;
  uint64_t remaining_full_check_count_ = 0;  // After a failure, notes are ignored for this many segments.
};

}  // namespace lemark
