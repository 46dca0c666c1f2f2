#pragma once

#include "history/scrub_cursor.h"
#include "history/segment_store.h"

namespace lemark {

struct ArchiverStep {
  bool has_progressed = false;  // If so, call run_step again at once.
  std::string error;            // Why a copy could not be verified or repaired, or empty.
  uint64_t repaired_copy_count = 0;
  bool is_awaiting_claims = false;  // A new archive lacks those of other replicas.
  bool has_checked_copies = false;  // Without that, an empty `error` says nothing about the archives.

  // Keeps the later error.
  void add_step(const ArchiverStep& other);
};

// Throws an Error unless the archive may be written and counted as a copy.
using ArchiveVerifier = std::function<void(Archive&)>;

constexpr size_t min_verified_archive_count = 2;

// Reads every copy of `record` in full, and repairs the bad ones. The record need not be in the catalog.
// Returns the number of archives that hold it.
size_t count_verified_copies(SegmentStore& store, const ArchiveVerifier& verify_archive,
                             const SegmentRecord& record);

// Throws Error(unavailable) unless two archives hold the resident or evicted `record` of `store`. It reads
// and repairs every copy, unless that has been done recently and the objects are still there.
void require_verified_copies(SegmentStore& store, const ArchiveVerifier& verify_archive,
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
        scrub_cursor_(seed) {}

  // Both throw an Error if the catalog is unreadable or unwritable.
  // Checks a suspect segment, or evicts, uploads or downloads one, as far as any is due.
  ArchiverStep run_step(bool is_disk_low);
  // Checks and repairs all copies of the next segment. If that awaits its upload, it runs the next upload.
  ArchiverStep scrub_segment();
  // Verifies the segment at `position` in `target` in full, and repairs it. The step has progressed if
  // `target` holds the segment, or gets it with an upload.
  ArchiverStep refill_segment(uint64_t position, Archive& target);
  // Verifies the oldest evicted segment whose frames are in `log`, unless this object has evicted it. An
  // adoption or a restart leaves such segments.
  ArchiverStep verify_logged_segment(const LogStore& log);
  // The log's frames before this index are in two verified archives.
  LogIndex get_first_resident_index() const;
  uint64_t get_segment_count() const { return store_.get_catalog().get_totals().segment_count; }

 private:
  struct CheckResult {
    ArchiverStep step;
    std::vector<Archive*> verified_archives;
  };

  std::optional<SegmentRecord> find_undamaged_record(LogIndex index, SegmentState state) const;
  // Continues at the oldest record after the newest.
  std::optional<SegmentRecord> find_next_record(LogIndex index, SegmentState state) const;
  std::optional<SegmentRecord> select_upload() const;
  size_t count_available_archives() const;
  ArchiverStep evict_segment();
  // See SegmentStore::require_local_copies.
  ArchiverStep download_segment();
  ArchiverStep upload_segment(bool should_evict);
  CheckResult process_segment(const SegmentRecord& record, bool should_evict);

  SegmentStore& store_;
  ArchiveVerifier verify_archive_;
  const uint64_t local_retention_bytes_;
  ScrubCursor scrub_cursor_;
  bool is_oldest_first_ = true;         // False from a failed upload until another archive is available.
  size_t available_archive_count_ = 0;  // Before the latest upload.
  LogIndex upload_index_ = 0;
  LogIndex download_index_ = 0;
  LogIndex eviction_index_ = 0;  // Nonzero while older segments cannot be evicted.
  // The first indexes of the unarchived segments that one archive has.
  std::set<LogIndex> single_copy_indexes_;
  LogIndex first_unverified_index_ = 1;  // Earlier frames are verified in two archives, or not in the log.
};

}  // namespace lemark
