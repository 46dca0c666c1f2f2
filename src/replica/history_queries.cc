#include "replica/history_queries.h"

#include "replica/history_keeper.h"

namespace lemark {
namespace {

constexpr size_t max_running_query_count = 8;
constexpr size_t max_queued_query_count = 16'384;
constexpr Duration queue_timeout = std::chrono::seconds(5);

template <typename Query>
Query pop_front(std::deque<Query>& queue) {
  Query query = std::move(queue.front());
  queue.pop_front();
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
  while (!ready_queries_.empty() && running_count_ < max_running_query_count) {
    start_query(pop_front(ready_queries_));
  }
}

void HistoryQueries::start_query(Query query) {
  ++running_count_;
  const History& history = context_.history->get_history();
  context_.submit_job(Lane::history, [this, &history, query = std::move(query)]() -> Completion {
    const auto report_lag = [&]() -> Completion {
      return [query] {
        query.fail(Error(ErrorCode::unavailable,
                         fmt::format("entry {} is not in this replica's history yet", query.last_index)));
      };
    };
    return [this, finish = history.get_last_index() < query.last_index ? report_lag() : query.run(history)] {
      --running_count_;
      finish();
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
