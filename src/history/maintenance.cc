#include "history/maintenance.h"

#include "common/error.h"
#include "history/orphaned_files.h"

namespace lemark {
namespace {

// Reference tables get this fraction of the local retention and of the scrubs.
constexpr uint64_t table_share_divisor = 8;
// A backlog of uploads fills the disk, so it defers a refill. This limit keeps the refill from starving.
constexpr uint64_t max_deferred_refill_step_count = 64;
// After an upgrade each step also reads old segments, and several new ones are sealed meanwhile. At other
// times, several uploads per step would delay the tables and the certification while archives are slow.
constexpr size_t max_step_upload_count = 8;

void merge_step(const std::function<ArchiverStep()>& run_step, ArchiverStep& total) {
  ArchiverStep step;
  if (std::string error = describe_failure([&] { step = run_step(); }); !error.empty()) step.error = error;
  total.add_step(step);
}

RefillSource make_archiver_source(Archiver& archiver) {
  return {std::bind_front(&Archiver::get_segment_count, &archiver),
          std::bind_front(&Archiver::refill_segment, &archiver)};
}

}  // namespace

ArchiveVerifier bind_archive_verifier(const History& history, ArchiveRegistry& registry) {
  return [&history, &registry](Archive& archive) {
    registry.verify_archive(archive, history.get_store().get_catalog());
  };
}

HistoryMaintenance::HistoryMaintenance(const History& history, ArchiveRegistry& registry,
                                       uint64_t local_retention_bytes, uint64_t seed)
    : history_(history),
      registry_(registry),
      reference_tree_(history.get_reference_tree()),
      segment_archiver_(history.get_store(), bind_archive_verifier(history, registry),
                        local_retention_bytes - local_retention_bytes / table_share_divisor, seed),
      table_archiver_(reference_tree_.get_store(), bind_archive_verifier(history, registry),
                      local_retention_bytes / table_share_divisor, seed),
      refill_(registry.get_file_system(), registry.get_signer_directory(), history.get_options().archives,
              bind_archive_verifier(history, registry),
              {make_archiver_source(segment_archiver_), make_archiver_source(table_archiver_),
               make_catalog_source(&CatalogRoot::segments), make_catalog_source(&CatalogRoot::tables)}) {}

RefillSource HistoryMaintenance::make_catalog_source(CatalogPage CatalogRoot::*entries) {
  return {[=, this] { return count_segments((*certified_root_).*entries); },
          [=, this](uint64_t position, Archive& target) {
            SharedCatalog(history_, bind_archive_verifier(history_, registry_))
                .refill_objects((*certified_root_).*entries, position, target);
            return ArchiverStep{.has_progressed = true};
          }};
}

ArchiverStep HistoryMaintenance::run_step(bool is_disk_low) {
  ArchiverStep total;
  // A table only speeds up searches, so it waits while space is short.
  if (!is_disk_low) {
    total.error = describe_failure([&] { total.has_progressed = reference_tree_.build_next_table(); });
  }
  merge_step([&] { return ArchiverStep{.has_progressed = history_.extend_spelling_index()}; }, total);
  // An upgrade also starts a refill, which ends last.
  const bool is_reading_old_segments = total.has_progressed && get_refill_count() > 0;
  total.add_step({.error = describe_failure([&] { registry_.record_configured_locations(); })});
  ArchiverStep upload_step;
  merge_step([&] { return table_archiver_.run_step(is_disk_low); }, upload_step);
  for (size_t count = 0; count < (is_reading_old_segments ? max_step_upload_count : 1); ++count) {
    ArchiverStep step;
    merge_step([&] { return segment_archiver_.run_step(is_disk_low); }, step);
    upload_step.add_step(step);
    if (!step.has_progressed || !step.error.empty()) break;
  }
  total.add_step(upload_step);
  const bool is_refill_deferred =
      upload_step.has_progressed && deferred_refill_step_count_ < max_deferred_refill_step_count;
  deferred_refill_step_count_ = is_refill_deferred ? deferred_refill_step_count_ + 1 : 0;
  merge_step([&] { return segment_archiver_.verify_logged_segment(history_.get_log()); }, total);
  // A restore can also leave gaps, whose files become orphans only when the backfill ends.
  if (!history_.get_missing_ranges().empty() || segment_archiver_.get_segment_count() == 0) {
    has_removed_orphans_ = false;
  } else if (!has_removed_orphans_) {
    has_removed_orphans_ = describe_failure([&] {
                             remove_orphaned_files(registry_.get_file_system(), history_.get_store());
                             remove_orphaned_files(registry_.get_file_system(), reference_tree_.get_store());
                           }).empty();
  }
  // The history of a wiped replica is empty until it has a snapshot.
  const auto run_refill_step = [&] {
    // The replicas that began a pass may all be replaced before it ends. A certified catalog shows that this
    // one has the segments of the whole ledger, and without one it adopts none.
    if (registry_.has_joined_running_ledger() && !certified_root_->segments.empty())
      refill_.inherit_passes([&](const Archive& archive) { registry_.request_refill(archive); });
    return refill_.run_step(!is_refill_deferred && history_.get_missing_ranges().empty() &&
                            segment_archiver_.get_segment_count() > 0);
  };
  if (history_.get_options().archives.size() >= min_verified_archive_count)
    merge_step(run_refill_step, total);
  return total;
}

ArchiverStep HistoryMaintenance::scrub_segment() {
  ArchiverStep total;
  merge_step([&] { return segment_archiver_.scrub_segment(); }, total);
  if (++scrub_count_ % table_share_divisor == 0) {
    merge_step([&] { return table_archiver_.scrub_segment(); }, total);
  }
  return total;
}

}  // namespace lemark
