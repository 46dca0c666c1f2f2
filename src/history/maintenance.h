#pragma once

#include "history/archive_refill.h"
#include "history/archive_registry.h"
#include "history/archiver.h"
#include "history/history.h"
#include "history/shared_catalog.h"

namespace lemark {

ArchiveVerifier bind_archive_verifier(const History& history, ArchiveRegistry& registry);

// The background work on sealed segments and on the reference tree. One thread at a time calls it, and
// its methods block on the archives.
class HistoryMaintenance {
 public:
  // `seed` selects where scrubbing starts. `history` and `registry` must outlive the object.
  HistoryMaintenance(const History& history, ArchiveRegistry& registry, uint64_t local_retention_bytes,
                     uint64_t seed);

  // A refill also copies the objects of `root`.
  void set_certified_root(std::shared_ptr<const CatalogRoot> root) { certified_root_ = std::move(root); }
  // Builds a reference table if one is due, and runs a step of each archiver.
  ArchiverStep run_step(bool is_disk_low);
  // Checks and repairs all copies of the next segment, and after every few segments of the next table.
  ArchiverStep scrub_segment();
  // The log's frames before this index are in two verified archives.
  LogIndex get_first_resident_index() const { return segment_archiver_.get_first_resident_index(); }
  // The segments and tables that a new archive may still lack. Thread-safe.
  uint64_t get_refill_count() const { return refill_.get_remaining_count(); }
  std::optional<std::string> get_refill_request_id() const { return refill_.get_counted_request_id(); }

 private:
  RefillSource make_catalog_source(CatalogPage CatalogRoot::*entries);

  const History& history_;
  ArchiveRegistry& registry_;
  ReferenceTree& reference_tree_;
  Archiver segment_archiver_;
  Archiver table_archiver_;
  std::shared_ptr<const CatalogRoot> certified_root_ = std::make_shared<const CatalogRoot>();
  ArchiveRefill refill_;
  uint64_t scrub_count_ = 0;
  uint64_t deferred_refill_step_count_ = 0;
  bool has_removed_orphans_ = false;
};

}  // namespace lemark
