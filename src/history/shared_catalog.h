#pragma once

#include "history/archiver.h"
#include "history/certified_catalog.h"
#include "history/history.h"

namespace lemark {

// Of each of the three lists in a CatalogExtension.
constexpr size_t max_extension_record_count = 32;
// More segments are proposed only to reach a boundary that all replicas share.
constexpr size_t max_extension_segment_count = 1024;
constexpr size_t max_extension_bytes =
    (3 * max_extension_record_count + 1 + max_extension_segment_count) * catalog_entry_bytes;

// One replica's records of what follows a certified catalog. Other replicas may have built other objects for
// the same entries: with another closing certificate, other segment boundaries, or another release.
struct CatalogExtension {
  uint64_t configuration_number = 0;
  std::vector<SegmentRecord> segments;
  Bytes table_format_id;
  std::vector<SegmentRecord> tables;
  std::vector<Bytes> spelling_patterns;

  static auto tie_fields(auto& self) {
    return std::tie(self.configuration_number, self.segments, self.table_format_id, self.tables,
                    self.spelling_patterns);
  }
};

// Extends, adopts and scrubs the catalog that the replicas share. One thread at a time calls the methods,
// which block on the archives. Each CatalogRoot argument is certified, or empty.
class SharedCatalog {
 public:
  using ArchivePredicate = std::function<bool(Archive&)>;

  SharedCatalog(const History& history, ArchiveVerifier verify_archive)
      : history_(history), verify_archive_(std::move(verify_archive)) {}

  // Returns nothing if this replica has archived nothing that continues `base`.
  std::optional<CatalogExtension> build_extension(const CatalogRoot& base,
                                                  uint64_t configuration_number) const;
  // Verifies the untrusted `extension` against the history, uploads the new pages, and returns the root to
  // sign. Throws Error(bad_signature) for a wrong record, and another Error if it cannot be verified yet.
  CatalogRoot apply_extension(CatalogRoot base, const CatalogExtension& extension,
                              const ConfigurationHistory& configurations) const;

  // Throws Error(bad_signature) unless the history has the root of `checkpoint`. It needs only the next
  // entry.
  void verify_checkpoint(const Checkpoint& checkpoint) const;
  // Fills the missing ranges and the reference tree from `root`, whose checkpoint is verified. Returns the
  // number of adopted segments. Throws an Error unless one archive holds the end of `root`, and another, if
  // there is any, holds it, is unreachable, or satisfies `is_being_filled`.
  uint64_t adopt_root(const CatalogRoot& root, const ArchivePredicate& is_being_filled = {}) const;
  // Checks and repairs the archived pages above one segment or table. Successive calls with one `cursor`
  // cover all.
  void scrub_pages(const CatalogRoot& root, ScrubCursor& cursor) const;
  // The same for the certified manifest of one segment, which only its proposer has in its own catalog.
  void scrub_manifest(const CatalogRoot& root, ScrubCursor& cursor) const;
  // Copies the certified manifest of the segment or table at `position` of `entries`, and the pages above it,
  // if `target` lacks them. Throws an Error unless it then holds them, or no archive does.
  void refill_objects(const CatalogPage& entries, uint64_t position, Archive& target) const;

 private:
  // Returns the checkpoint of its closing certificate.
  Checkpoint verify_segment(const SegmentRecord& record, const ConfigurationHistory& configurations) const;
  void verify_table(const SegmentRecord& record) const;
  void require_own_copies(SegmentStore& store, IndexRange range) const;
  void fold_entries(CatalogPage& entries) const;
  // Returns the record at `position`, after it has repaired the pages above it, in `target` if that is given.
  SegmentRecord synchronize_pages(CatalogPage entries, uint64_t position, Archive* target = nullptr) const;
  // Repairs the copies of an object from `content` or from each other, and returns it. Throws
  // Error(unavailable) unless `target`, or without one two archives, then hold it.
  Bytes synchronize_object(const std::string& name, const Extent& extent, Bytes content = {},
                           Archive* target = nullptr) const;
  // Throws Error(unavailable) unless `check_copy` succeeds for two archives that prove their identity.
  // One of the two may satisfy `is_excused` instead.
  void require_copies(const std::function<void(Archive&)>& check_copy,
                      const ArchivePredicate& is_excused = {}) const;

  const History& history_;
  ArchiveVerifier verify_archive_;
};

}  // namespace lemark
