#pragma once

#include <deque>

#include "history/history.h"
#include "replica/context.h"

namespace lemark {

// Runs reads of the History on Lane::history. Their concurrency and their queue are bounded, so that
// they leave threads for lagging peers, and cores for the write path.
class HistoryQueries {
 public:
  explicit HistoryQueries(ReplicaContext& context) : context_(context) {}

  // Calls `read_value` on another thread, once the history reaches the committed `last_index`, and passes
  // its result or its Error to `callback`. With a full queue, `callback` gets Error(overloaded) at once.
  template <typename Value>
  void run_query(LogIndex last_index, std::function<Value(const History&)> read_value,
                 Callback<Value> callback) {
    auto run = [read_value = std::move(read_value), callback](const History& history) -> Completion {
      return [callback, result = capture_error([&] { return read_value(history); })]() mutable {
        callback(std::move(result));
      };
    };
    enqueue_query({last_index, std::move(run), std::move(callback), context_.get_time()});
  }

  void make_progress();
  void handle_tick();

 private:
  struct Query {
    LogIndex last_index = 0;
    std::function<Completion(const History&)> run;
    std::function<void(Error)> fail;
    Duration enqueue_time{};

    Completion run_on(const History& history) const;
  };

  void enqueue_query(Query query);
  void start_job();

  ReplicaContext& context_;
  std::deque<Query> waiting_queries_;  // Until their last_index is indexed.
  std::deque<Query> ready_queries_;
  size_t running_job_count_ = 0;
};

}  // namespace lemark
