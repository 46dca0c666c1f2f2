#pragma once

#include <deque>
#include <list>
#include <map>

#include "api/requests.h"
#include "history/history.h"
#include "history_replication/background_pacer.h"
#include "history_replication/history_indexer.h"
#include "runtime/runtime.h"

namespace lemark {

// The last three kinds take a thousand times the CPU time of a lookup or more, so they get few threads.
enum class QueryKind : uint8_t { lookup, backfill, live_feed, feed_backlog, payment_search };

// Runs reads of the History on JobQueue::history. Their concurrency and their queues are bounded, so that
// they leave threads for lagging peers, and cores for the write path. Each party has a queue, and the queues
// take turns. The queries that no payment waits for use only spare capacity; see BackgroundPacer.
class HistoryQueries : public Component {
 public:
  // The party of the reads that governance needs.
  static constexpr std::string_view unnamed_party{};

  HistoryQueries(Runtime& runtime, const ConfigurationChain& configurations, const History& history,
                 HistoryIndexer& history_indexer)
      : Component(runtime),
        configurations_(configurations),
        history_(history),
        history_indexer_(history_indexer) {}

  // Calls `read_value` on another thread, once the history reaches the committed `last_index`, and passes
  // its result or its Error to `callback`. With full queues, `callback` may get Error(overloaded) at once.
  // All queries of a party have one `kind`.
  template <typename Value>
  void run_query(std::string_view party, LogIndex last_index, std::function<Value(const History&)> read_value,
                 Callback<Value> callback, QueryKind kind = QueryKind::lookup) {
    auto run = [read_value = std::move(read_value), callback](const History& history) -> Completion {
      return [callback, result = capture_error([&] { return read_value(history); })]() mutable {
        callback(std::move(result));
      };
    };
    enqueue_query(party, {last_index, std::move(run), std::move(callback), runtime_.get_time(), kind});
  }

  // True if a read of the local disk has exceeded its timeout, and a job has waited for `wait_duration`,
  // which is long enough for that read to be the cause.
  bool is_delayed_by_hung_read(Duration wait_duration) const;
  // The same for the oldest running query. Queries fail meanwhile, so that their clients ask another replica.
  bool is_blocked_by_hung_read() const;

  void make_progress() override;
  void handle_tick() override;

 private:
  struct Query {
    LogIndex last_index = 0;
    std::function<Completion(const History&)> run;
    std::function<void(Error)> fail;
    Duration enqueue_time{};
    QueryKind kind = QueryKind::lookup;

    Completion run_on(const History& history) const;
  };
  struct PartyQueue {
    std::deque<Query> waiting_queries;  // Until their last_index is indexed.
    std::deque<Query> ready_queries;
    QueryKind kind = QueryKind::lookup;
    bool is_background = false;
    size_t running_job_count = 0;
    uint64_t last_job_number = 0;

    size_t get_query_count() const { return waiting_queries.size() + ready_queries.size(); }
  };
  struct RunningJob {
    Duration start_time{};
    std::shared_ptr<const std::vector<Query>> queries;  // Null once they have failed.
  };

  bool is_background_query(std::string_view party, QueryKind kind) const;
  void enqueue_query(std::string_view party, Query query);
  // Removes the newest query of the longest queue, and fails it.
  void refuse_query();
  bool can_start_job(const PartyQueue& queue);
  // Returns nullptr if no queue may start a job.
  PartyQueue* select_queue();
  void start_job(PartyQueue& queue);
  void fail_queued_queries(Duration min_age, const Error& error);

  const ConfigurationChain& configurations_;
  const History& history_;
  HistoryIndexer& history_indexer_;

  std::map<std::string, PartyQueue, std::less<>> queues_;
  size_t queued_query_count_ = 0;
  std::list<RunningJob> running_jobs_;  // Oldest first.
  std::map<QueryKind, size_t> running_job_counts_;
  uint64_t job_count_ = 0;
  BackgroundPacer pacer_;
};

}  // namespace lemark
