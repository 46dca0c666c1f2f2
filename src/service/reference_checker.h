#pragma once

#include <deque>
#include <map>

#include "api/unused_references.h"
#include "history/history.h"
#include "history_replication/history_indexer.h"
#include "history_replication/history_queries.h"
#include "ledger/ledger.h"
#include "pipeline/frame_log.h"
#include "protocol/leadership.h"
#include "protocol/read_barrier.h"
#include "runtime/runtime.h"
#include "service/submission.h"

namespace lemark {

// Serves the programs of release 1.2.0, which ask the origin whether a reference is new. It runs the
// reference_checks of a submission, and passes it on or refuses it. One member's batches stay in order.
//
// From format version 4 on, the permanent keys answer a check. Until an upgraded ledger has imported its
// keys, a check probes each spelling in the duplicate window and the history. If it cannot exclude an earlier
// use, the client looks the reference up. The leader's check of lookup_index covers the entries that this
// replica lacks, and the spellings that it has not indexed yet.
class ReferenceChecker : public Component {
 public:
  ReferenceChecker(Runtime& runtime, const FrameLog& frame_log, const Ledger& ledger,
                   const Consensus& consensus, const Leadership& leadership, const History& history,
                   const HistoryIndexer& history_indexer, HistoryQueries& history_queries,
                   ReadBarrier& read_barrier)
      : Component(runtime),
        frame_log_(frame_log),
        ledger_(ledger),
        consensus_(consensus),
        leadership_(leadership),
        history_(history),
        history_indexer_(history_indexer),
        history_queries_(history_queries),
        read_barrier_(read_barrier) {}

  using Continuation = std::function<void(Submission submission)>;
  void check_batch(Submission submission, Continuation continuation);
  bool has_waiting_batch(std::string_view member) const {
    const auto position = queues_.find(member);
    return position != queues_.end() && !position->second.empty();
  }
  // Runs the check `any_age` for a batch that the member has yet to sign. It covers each entry that
  // had committed max_barrier_age before the call.
  void check_references(std::string member, ReferenceQuery query, Callback<ReferenceAnswer> callback);
  void make_progress() override;

 private:
  struct Check;
  using SharedCheck = std::shared_ptr<Check>;
  struct CheckJob;

  static std::vector<SharedCheck> take_job_checks(std::deque<SharedCheck>& unstarted);
  std::optional<Error> find_input_error(const Submission& submission) const;
  bool has_permanent_keys() const { return frame_log_.get_format_version() >= format_version_4; }
  // A check covers every spelling of `member` through this index.
  LogIndex get_known_index(std::string_view member) const;
  // `known_index` is a get_known_index from before this call.
  bool needs_check(const Submission& submission, LogIndex known_index) const;
  // Completes a check that has covered the spellings through `known_index`, and lets the leader check the
  // entries that this replica lacks. Returns the refusal, if there is one.
  std::optional<SubmitUpdate> check_recent_variants(Submission& submission, LogIndex known_index) const;
  bool lacks_spellings(LogIndex known_index) const;
  // True if this replica should redirect a batch whose member's spellings it knows only through
  // `known_index`.
  bool should_redirect(LogIndex known_index) const;
  // Adds `check`, unless it is null, to unstarted_checks_ after a new barrier.
  void start_barrier(const SharedCheck& check);
  void start_job();
  void search_history(const std::shared_ptr<CheckJob>& job);
  void finish_job(const CheckJob& job);
  Result<ReferenceAnswer> answer_query(const CheckJob& job, const Check& check) const;
  std::vector<UsedReference> find_used_references(const CheckJob& job, const Check& check) const;
  void release_submissions(std::deque<SharedCheck>& queue);

  const FrameLog& frame_log_;
  const Ledger& ledger_;
  const Consensus& consensus_;
  const Leadership& leadership_;
  const History& history_;
  const HistoryIndexer& history_indexer_;
  HistoryQueries& history_queries_;
  ReadBarrier& read_barrier_;

  std::map<std::string, std::deque<SharedCheck>, std::less<>> queues_;  // By member.
  std::deque<SharedCheck> unstarted_checks_;
  // By member, the references of the checks that may wait for a barrier beyond options.read_timeout.
  std::map<std::string, size_t> held_reference_counts_;
  // By member, the references of all checks that wait for a barrier.
  std::map<std::string, size_t> waiting_reference_counts_;
  // When the latest barrier was requested, and the latest one that has finished, on the monotonic clock.
  Duration barrier_request_time_ = Duration::min();
  Duration confirmed_time_ = Duration::min();
};

}  // namespace lemark
