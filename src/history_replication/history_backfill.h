#pragma once

#include <deque>

#include "api/requests.h"
#include "history/history.h"
#include "history/rebuild.h"
#include "history_replication/catalog_adopter.h"
#include "history_replication/history_exchange.h"
#include "history_replication/history_frame_verifier.h"
#include "history_replication/history_indexer.h"
#include "history_replication/result_confirmation.h"
#include "ledger/ledger.h"
#include "liveness/backlog_monitor.h"
#include "pipeline/log_writer.h"
#include "protocol/configuration_chain.h"
#include "runtime/runtime.h"

namespace lemark {

// Fills the missing ranges of the history and replaces its damaged segments, newest first. It tries the
// local log, then the archives, then each peer, and moves to the next source after any failure.
// It abandons a range that all of them lack, if governors have signed its loss.
class HistoryBackfill : public Component {
 public:
  HistoryBackfill(Runtime& runtime, const Ledger& ledger, const ConfigurationChain& configurations,
                  LogWriter& log_writer, const History& history, HistoryIndexer& history_indexer,
                  HistoryExchange& history_exchange, const CatalogAdopter& catalog_adopter,
                  const BacklogMonitor& backlog_monitor)
      : Component(runtime),
        ledger_(ledger),
        configurations_(configurations),
        log_writer_(log_writer),
        history_(history),
        history_indexer_(history_indexer),
        history_exchange_(history_exchange),
        catalog_adopter_(catalog_adopter),
        backlog_monitor_(backlog_monitor),
        result_confirmation_(runtime, configurations, history_exchange) {}

  // True if every source has failed twice for every range since the last installed segment.
  bool has_exhausted_sources() const { return failed_round_count_ >= 2 * range_count_; }

  void handle_tick() override;

 private:
  struct Task {
    std::shared_ptr<SegmentRebuild> rebuild;
    std::shared_ptr<HistoryFrameVerifier> verifier;
    IndexRange range;
    LogIndex fetch_index = 0;
    std::vector<SharedFrame> fetched_frames;  // Fetched while the previous ones are being added.
    bool is_fetching = false;
    bool is_building = false;
  };

  // The use of one source for one range.
  struct Attempt {
    std::string source_name;
    std::shared_ptr<HistorySource> local_source;  // Null if the source is `peer`.
    ReplicaId peer = no_replica;
    bool is_log = false;
    bool is_repair = false;  // The range must become exactly one segment.
    IndexRange unassigned_range;
    bool is_finding_start = false;
    std::optional<Error> start_error;  // Of find_next_segment. It fails the attempt once `tasks` is empty.
    bool is_installing = false;
    std::deque<Task> tasks;  // Newest segment first.
  };

  // Without the entries that are about to be adopted.
  std::vector<IndexRange> list_missing_ranges() const;
  // Returns false unless it starts to abandon any of `ranges`, which have each had their turns.
  bool abandon_lost_ranges(std::span<const std::pair<IndexRange, bool>> ranges);
  // Keeps the entries of `range` through its last archived anchor, which then get their own turns.
  void abandon_unanchored_entries(IndexRange range);
  void abandon_range(IndexRange range);
  void start_attempt(IndexRange range, bool is_repair);
  void select_source(Attempt& attempt) const;
  std::vector<ReplicaId> list_peers() const;
  void advance_attempt();
  void record_archive_failure(const Error& error);
  void fail_attempt(const Error& error);
  void find_next_segment();
  void fetch_frames(Task& task);
  void build_frames(Task& task);
  void install_segment();
  bool is_log_catching_up() const;
  Duration get_request_timeout() const;

  // Wraps the handler of an operation's result. An Error from either fails the attempt, and the result
  // of an earlier attempt is dropped.
  template <typename Value>
  Callback<Value> bind_attempt(std::function<void(Value)> handle_value);
  template <typename Value>
  void run_job(std::function<Value()> compute_value, Callback<Value> callback);

  const Ledger& ledger_;
  const ConfigurationChain& configurations_;
  LogWriter& log_writer_;
  const History& history_;
  HistoryIndexer& history_indexer_;
  HistoryExchange& history_exchange_;
  const CatalogAdopter& catalog_adopter_;
  const BacklogMonitor& backlog_monitor_;
  ResultConfirmation result_confirmation_;

  std::optional<Attempt> attempt_;
  uint64_t attempt_number_ = 0;
  size_t running_job_count_ = 0;
  size_t source_position_ = 0;
  uint64_t failed_round_count_ = 0;  // Passes over all sources since the last installed segment.
  uint64_t archive_miss_count_ = 0;  // Consecutive attempts that found an object absent or wrong.
  std::optional<Duration> first_miss_time_;
  size_t range_count_ = 1;  // The ranges that take turns.
  Duration next_attempt_time_{};
};

}  // namespace lemark
