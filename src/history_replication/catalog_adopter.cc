#include "history_replication/catalog_adopter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "history/archive_refill.h"
#include "runtime/timeouts.h"

namespace lemark {
namespace {

constexpr int segment_scrubs_per_page = 4;

}  // namespace

CatalogAdopter::CatalogAdopter(Runtime& runtime, const ConfigurationChain& configurations,
                               Messenger& messenger, const History& history,
                               const SharedCatalog& shared_catalog)
    : Component(runtime),
      configurations_(configurations),
      messenger_(messenger),
      history_(history),
      shared_catalog_(shared_catalog) {
  if (!has_archive()) return;
  page_cursor_ = manifest_cursor_ = ScrubCursor(runtime_.environment.draw_random_number());
  FileSystem& file_system = runtime_.environment.get_file_system();
  try {
    if (!file_system.has_path(get_file_path())) return;
    CertifiedCatalog catalog = parse_certified_catalog(read_file(file_system, get_file_path()));
    verify_certified_catalog(*configurations_.get_configurations(), catalog);
    add_catalog(std::move(catalog));
  } catch (const Error& error) {
    spdlog::warn("ignoring {}: {}", get_file_path().string(), error.what());
  }
}

std::filesystem::path CatalogAdopter::get_file_path() const {
  return runtime_.options.data_directory / "history" / certified_catalog_file_name;
}

void CatalogAdopter::add_catalog(CertifiedCatalog catalog) {
  const CatalogVersion version = catalog.root.compute_version();
  if (version <= (candidate_ ? candidate_ : current_)->version) return;
  candidate_ = std::make_shared<const KnownCatalog>(
      KnownCatalog{version, SharedBytes(encode_certified_catalog(catalog)), std::move(catalog.root)});
  has_candidate_failed_ = false;
}

// A replica that is catching up keeps its candidate, since it might never reach the latest.
void CatalogAdopter::handle_message(const Cause& cause, const CatalogAnnouncement& message) {
  Peer& peer = peers_[cause.sender];
  if (!has_archive() || message.version <= current_->version || (candidate_ && !has_candidate_failed_) ||
      runtime_.get_time() < peer.next_request_time) {
    return;
  }
  peer.is_requested = true;
  peer.next_request_time = runtime_.get_time() + runtime_.options.heartbeat_interval;
  messenger_.send_message(cause.sender, CatalogRequest{(candidate_ ? candidate_ : current_)->version});
}

void CatalogAdopter::handle_message(const Cause& cause, const CatalogRequest& message) {
  Peer& peer = peers_[cause.sender];
  if (current_->version <= message.known_version || runtime_.get_time() < peer.next_offer_time) return;
  peer.next_offer_time = runtime_.get_time() + runtime_.options.heartbeat_interval;
  messenger_.send_message(cause.sender, CatalogOffer{current_->encoded});
}

void CatalogAdopter::handle_message(const Cause& cause, const CatalogOffer& message) {
  if (!std::exchange(peers_[cause.sender].is_requested, false)) return;
  CertifiedCatalog catalog = parse_certified_catalog(message.tail.get_view());
  verify_certified_catalog(*configurations_.get_configurations(), catalog);
  // A replica that once was the only voter is a majority of that configuration by itself.
  const auto has_one_voter = [](const Configuration& configuration) {
    return std::has_single_bit(configuration.get_voters());
  };
  if (has_one_voter(
          *configurations_.get_configurations()->find_configuration(catalog.root.configuration_number)) &&
      !has_one_voter(*configurations_.get_latest()))
    return;
  add_catalog(std::move(catalog));
}

bool CatalogAdopter::can_verify_candidate() const {
  if (!candidate_ || (has_candidate_failed_ && runtime_.get_time() < next_verification_time_)) return false;
  const LogIndex index = candidate_->root.checkpoint.id.index;
  return history_.get_last_index() >= index &&
         std::ranges::none_of(
             subtract_ranges(history_.list_gaps(), history_.get_lost_ranges().get_signed_ranges()),
             [&](IndexRange range) { return range.contains_index(index + 1); });
}

bool CatalogAdopter::has_untried_range() const {
  return std::ranges::any_of(history_.list_gaps(), [&](IndexRange range) {
    return range.first_index <= current_->version.last_index && !tried_indexes_.contains(range.first_index);
  });
}

// A replica that is only a few tables behind builds them itself, and so has local copies.
bool CatalogAdopter::needs_adoption() const {
  if (has_untried_range()) return true;
  if (runtime_.get_time() < next_adoption_time_) return false;
  const std::vector<IndexRange> missing_ranges = history_.get_missing_ranges();
  const bool has_adoptable_range =
      !missing_ranges.empty() && missing_ranges.front().first_index <= current_->version.last_index;
  const uint64_t table_count =
      history_.get_reference_tree().get_store().get_catalog().get_totals().segment_count;
  return has_adoptable_range ||
         table_count + runtime_.options.history.catalog_page_entry_count <= current_->version.table_count;
}

LogIndex CatalogAdopter::get_pending_index() const {
  if (candidate_ && !has_candidate_failed_) return candidate_->version.last_index;
  return has_untried_range() ? current_->version.last_index : 0;
}

void CatalogAdopter::run_job(std::function<uint64_t()> job, std::function<void(Result<uint64_t>)> callback) {
  is_job_running_ = true;
  runtime_.submit_job(JobQueue::archive,
                      [this, job = std::move(job), callback = std::move(callback)]() -> Completion {
                        return [this, callback, result = capture_error(job)] {
                          is_job_running_ = false;
                          callback(result);
                        };
                      });
}

void CatalogAdopter::verify_candidate() {
  FileSystem& file_system = runtime_.environment.get_file_system();
  const auto save_catalog = [this, &file_system, catalog = candidate_] {
    shared_catalog_.verify_checkpoint(catalog->root.checkpoint);
    file_system.create_directories(get_file_path().parent_path());
    replace_file(file_system, get_file_path(), catalog->encoded.get_view());
    return 0;
  };
  run_job(save_catalog, [this, catalog = candidate_](const Result<uint64_t>& result) {
    const auto* error = std::get_if<Error>(&result);
    if (error == nullptr) {
      current_ = catalog;
      next_announcement_time_ = {};
      if (candidate_ == catalog) candidate_ = nullptr;
      return runtime_.environment.increment_counter("catalog_saved");
    }
    // Such a candidate would keep the replicas from certifying any catalog that ends earlier.
    const LogIndex index = catalog->root.checkpoint.id.index;
    if (candidate_ == catalog && history_.get_lost_ranges().is_abandoned({index, index}))
      candidate_ = nullptr;
    next_verification_time_ =
        runtime_.get_time() + runtime_.options.election_timeout * timeouts::catalog_retry_interval;
    if (!std::exchange(has_candidate_failed_, true)) {
      spdlog::warn("cannot use the certified catalog through index {}: {}", catalog->version.last_index,
                   error->what());
    }
  });
}

void CatalogAdopter::adopt_entries() {
  const auto is_being_filled = [this,
                                &file_system = runtime_.environment.get_file_system()](Archive& archive) {
    return is_refill_pending(file_system, runtime_.options.signer_directory, archive.get_location());
  };
  run_job([=, this, root = get_root()] { return shared_catalog_.adopt_root(*root, is_being_filled); },
          [this](const Result<uint64_t>& result) {
            next_adoption_time_ =
                runtime_.get_time() + runtime_.options.election_timeout * timeouts::catalog_retry_interval;
            if (const auto* error = std::get_if<Error>(&result)) {
              if (has_untried_range())
                spdlog::warn("cannot adopt the archived history, so it is read: {}", error->what());
            } else if (const uint64_t segment_count = std::get<uint64_t>(result); segment_count > 0) {
              spdlog::info("adopted {} archived segments from the certified catalog", segment_count);
              runtime_.environment.increment_counter("catalog_adopted");
            }
            tried_indexes_.clear();
            for (const IndexRange range : history_.list_gaps()) tried_indexes_.insert(range.first_index);
          });
}

void CatalogAdopter::scrub_pages() {
  run_job(
      [this, root = get_root()] {
        shared_catalog_.scrub_pages(*root, page_cursor_);
        for (int offset = 0; offset < segment_scrubs_per_page; ++offset)
          shared_catalog_.scrub_manifest(*root, manifest_cursor_);
        return 0;
      },
      [this](const Result<uint64_t>& result) {
        next_scrub_time_ =
            runtime_.get_time() + runtime_.options.history.scrub_interval * segment_scrubs_per_page;
        if (result.index() != 0) runtime_.environment.increment_counter("catalog_scrub_failed");
      });
}

void CatalogAdopter::handle_tick() {
  const Duration now = runtime_.get_time();
  const bool has_catalog = current_->version.last_index > 0;
  if (has_catalog && now >= next_announcement_time_) {
    next_announcement_time_ = now + runtime_.options.election_timeout;
    messenger_.broadcast_message(CatalogAnnouncement{current_->version});
  }
  if (is_job_running_) return;
  if (can_verify_candidate()) return verify_candidate();
  if (has_catalog && needs_adoption()) return adopt_entries();
  if (has_catalog && is_enabled() && now >= next_scrub_time_) scrub_pages();
}

}  // namespace lemark
