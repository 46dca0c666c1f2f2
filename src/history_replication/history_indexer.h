#pragma once

#include "api/requests.h"
#include "consensus/consensus.h"
#include "history/history.h"
#include "history/maintenance.h"
#include "ledger/ledger.h"
#include "pipeline/frame_log.h"
#include "pipeline/log_writer.h"
#include "protocol/configuration_chain.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "snapshot_replication/snapshotter.h"

namespace lemark {

// Feeds commits to the History, and schedules its sealing, archiving, scrubbing and log removal.
// None of this delays consensus: if indexing falls far behind, it skips ahead and leaves a missing range.
class HistoryIndexer : public Component, public LogObserver {
 public:
  HistoryIndexer(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
                 const ConfigurationChain& configurations, ProtocolLog& log, LogWriter& log_writer,
                 History& history, FrameLog& frame_log, Snapshotter& snapshotter);

  void handle_commit(LogIndex first_index) override;

  // True if a queued job will raise the history's last index, which is still below `index`.
  bool is_awaiting_index(LogIndex index) const { return queued_job_count_ > 0 && indexed_index_ < index; }
  bool is_disk_low() const { return is_disk_low_; }
  // For jobs of the archive queue.
  ArchiveVerifier get_archive_verifier() { return bind_archive_verifier(history_, archive_registry_); }
  // `get_root` returns the latest certified catalog, whose objects a refill copies too.
  void set_root_provider(std::function<std::shared_ptr<const CatalogRoot>()> get_root) {
    get_certified_root_ = std::move(get_root);
  }
  HistoryStatus get_status() const;
  std::optional<std::string> get_refill_request_id() const { return maintenance_.get_refill_request_id(); }
  // Returns "" if the history is complete.
  std::string describe_health_problem() const;

  void handle_tick() override;

 private:
  void schedule_sealing();
  void seal_segment();
  void run_archiver();
  void finish_archiver_step(ArchiverStep step, bool is_scrub);

  const Ledger& ledger_;
  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  ProtocolLog& log_;
  LogWriter& log_writer_;
  History& history_;
  FrameLog& frame_log_;
  Snapshotter& snapshotter_;

  uint64_t random_seed_;
  ArchiveRegistry archive_registry_;
  HistoryMaintenance maintenance_;
  std::function<std::shared_ptr<const CatalogRoot>()> get_certified_root_;

  LogIndex indexed_index_;
  LogIndex next_index_ = 0;   // After the last queued frame, or 0 before the first.
  LogIndex start_index_ = 0;  // Where the unsealed entries last started afresh.
  size_t queued_job_count_ = 0;
  size_t queued_bytes_ = 0;

  bool is_sealing_ = false;
  Duration last_close_time_;
  std::optional<Duration> next_seal_time_;
  std::string seal_error_;

  bool is_archiving_ = false;
  bool was_scrub_ = false;
  bool is_disk_low_ = false;
  Duration next_archive_time_{};
  Duration next_scrub_time_;
  Duration archive_backoff_{};
  Duration claim_deadline_ = Duration::max();
  std::string archive_error_;
};

}  // namespace lemark
