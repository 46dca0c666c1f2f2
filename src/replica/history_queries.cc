#include "replica/history_queries.h"

#include "replica/history_keeper.h"

namespace lemark {
namespace {

// A job's completion waits for the replica thread, so one query per job would leave its thread mostly idle.
constexpr size_t max_job_query_count = 16;
constexpr size_t max_queued_query_count = 16'384;
constexpr Duration queue_timeout = std::chrono::seconds(5);
// Behind a longer backlog, the newest queries run first: the callers of the oldest have probably retried.
constexpr Duration max_fifo_delay = std::chrono::milliseconds(200);

template <typename Query>
Query pop_front(std::deque<Query>& queue) {
  Query query = std::move(queue.front());
  queue.pop_front();
  return query;
}

template <typename Query>
Query pop_back(std::deque<Query>& queue) {
  Query query = std::move(queue.back());
  queue.pop_back();
  return query;
}

}  // namespace

void HistoryQueries::enqueue_query(Query query) {
  if (waiting_queries_.size() + ready_queries_.size() >= max_queued_query_count) {
    context_.environment.increment_counter("history_query_refused");
    return query.fail(Error(ErrorCode::overloaded,
                            fmt::format("{} reads of history are already queued", max_queued_query_count)));
  }
  const bool is_waiting = context_.history->is_awaiting_index(query.last_index);
  (is_waiting ? waiting_queries_ : ready_queries_).push_back(std::move(query));
  make_progress();
}

void HistoryQueries::make_progress() {
  while (!waiting_queries_.empty() && !context_.history->is_awaiting_index(waiting_queries_[0].last_index)) {
    ready_queries_.push_back(pop_front(waiting_queries_));
  }
  while (!ready_queries_.empty() && running_job_count_ < context_.options.history.lookup_thread_count)
    start_job();
}

Completion HistoryQueries::Query::run_on(const History& history) const {
  if (history.get_last_index() >= last_index) return run(history);
  return [fail = fail, index = last_index] {
    fail(Error(ErrorCode::unavailable, fmt::format("entry {} is not in this replica's history yet", index)));
  };
}

void HistoryQueries::start_job() {
  std::vector<Query> queries(std::min(
      ready_queries_.size() / context_.options.history.lookup_thread_count + 1, max_job_query_count));
  const bool is_backlogged = context_.get_time() - ready_queries_.front().enqueue_time > max_fifo_delay;
  for (Query& query : queries) query = is_backlogged ? pop_back(ready_queries_) : pop_front(ready_queries_);
  ++running_job_count_;
  const History& history = context_.history->get_history();
  context_.submit_job(Lane::history, [this, &history, queries = std::move(queries)]() -> Completion {
    std::vector<Completion> completions;
    completions.reserve(queries.size());
    for (const Query& query : queries) completions.push_back(query.run_on(history));
    return [this, completions = std::move(completions)] {
      --running_job_count_;
      for (const Completion& completion : completions) completion();
    };
  });
}

void HistoryQueries::handle_tick() {
  for (std::deque<Query>* queue : {&waiting_queries_, &ready_queries_}) {
    while (!queue->empty() && context_.get_time() - queue->front().enqueue_time > queue_timeout) {
      context_.environment.increment_counter("history_query_timed_out");
      pop_front(*queue).fail(Error(ErrorCode::unavailable, "the read of history timed out in its queue"));
    }
  }
}

}  // namespace lemark
