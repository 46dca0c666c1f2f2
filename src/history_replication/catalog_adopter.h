#pragma once

#include <map>

#include "history/shared_catalog.h"
#include "protocol/configuration_chain.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"

namespace lemark {

// Keeps the latest certified catalog: it loads, announces, fetches and saves it, fills the missing ranges of
// the history from it, and scrubs its pages. Without archives it does nothing.
// With one, the Archiver then copies the adopted segments to the local disk.
class CatalogAdopter : public Component {
 public:
  CatalogAdopter(Runtime& runtime, const ConfigurationChain& configurations, Messenger& messenger,
                 const History& history, const SharedCatalog& shared_catalog);

  bool is_enabled() const { return runtime_.options.history.archives.size() >= min_verified_archive_count; }
  // Both are empty before the first catalog.
  const CatalogVersion& get_version() const { return current_->version; }
  std::shared_ptr<const CatalogRoot> get_root() const { return {current_, &current_->root}; }
  // Includes a catalog that is certified, but not yet found in the tree.
  std::shared_ptr<const CatalogRoot> get_latest_root() const {
    return candidate_ && !has_candidate_failed_
               ? std::shared_ptr<const CatalogRoot>(candidate_, &candidate_->root)
               : get_root();
  }
  // The missing entries through this index are about to be adopted.
  LogIndex get_pending_index() const;
  // Takes `catalog`, whose signatures are verified, if it is the latest.
  void add_catalog(CertifiedCatalog catalog);

  void handle_message(const Cause& cause, const CatalogAnnouncement& message);
  void handle_message(const Cause& cause, const CatalogRequest& message);
  void handle_message(const Cause& cause, const CatalogOffer& message);
  void handle_tick() override;

 private:
  struct KnownCatalog {
    CatalogVersion version;
    SharedBytes encoded;
    CatalogRoot root;
  };
  struct Peer {
    bool is_requested = false;
    Duration next_request_time{};
    Duration next_offer_time{};
  };

  bool has_archive() const { return !runtime_.options.history.archives.empty(); }
  std::filesystem::path get_file_path() const;
  bool can_verify_candidate() const;
  bool has_untried_range() const;
  bool needs_adoption() const;
  void verify_candidate();
  void adopt_entries();
  void scrub_pages();
  // Runs `job` on the archive queue, and passes its result to `callback`.
  void run_job(std::function<uint64_t()> job, std::function<void(Result<uint64_t>)> callback);

  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  const History& history_;
  const SharedCatalog& shared_catalog_;

  std::shared_ptr<const KnownCatalog> current_ = std::make_shared<const KnownCatalog>();
  std::shared_ptr<const KnownCatalog> candidate_;  // Later than current_, but not yet found in the tree.
  bool has_candidate_failed_ = false;
  // The first indexes of the ranges that the last adoption has left missing. A backfill does not change them.
  std::set<LogIndex> tried_indexes_;
  std::map<ReplicaId, Peer> peers_;
  bool is_job_running_ = false;
  ScrubCursor page_cursor_;  // Only jobs use the cursors.
  ScrubCursor manifest_cursor_;
  Duration next_announcement_time_{};
  Duration next_verification_time_{};
  Duration next_adoption_time_{};
  Duration next_scrub_time_{};
};

}  // namespace lemark
