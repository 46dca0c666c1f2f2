#include "history_replication/history_queries.h"

#include <algorithm>

namespace lemark {
namespace {

// A job's completion waits for the replica thread, so one query per job would leave its thread mostly idle.
constexpr size_t max_job_query_count = 16;
// Each kind of feed gets this fraction of the threads.
constexpr size_t feed_thread_divisor = 6;
constexpr size_t max_party_feed_job_count = 2;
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

Error create_hung_read_error() {
  return {ErrorCode::unavailable, "a read of this replica's disk has not returned"};
}

}  // namespace

bool HistoryQueries::is_delayed_by_hung_read(Duration wait_duration) const {
  const Duration timeout = runtime_.options.election_timeout;
  return wait_duration > timeout && runtime_.environment.get_read_stall_duration() > timeout * 3 / 2;
}

bool HistoryQueries::is_blocked_by_hung_read() const {
  return !running_jobs_.empty() &&
         is_delayed_by_hung_read(runtime_.get_time() - running_jobs_.front().start_time);
}

bool HistoryQueries::is_background_query(std::string_view party, QueryKind kind) const {
  return kind == QueryKind::backfill || kind == QueryKind::feed_backlog ||
         std::ranges::count(configurations_.get_latest()->auditors, party, &PartyRecord::name) > 0;
}

void HistoryQueries::enqueue_query(std::string_view party, Query query) {
  if (is_blocked_by_hung_read()) return query.fail(create_hung_read_error());
  PartyQueue& queue = queues_[std::string(party)];
  queue.kind = query.kind;
  queue.is_background = is_background_query(party, query.kind);
  const bool is_waiting = history_indexer_.is_awaiting_index(query.last_index);
  (is_waiting ? queue.waiting_queries : queue.ready_queries).push_back(std::move(query));
  if (++queued_query_count_ > max_queued_query_count) refuse_query();
  make_progress();
}

void HistoryQueries::refuse_query() {
  PartyQueue& queue = std::ranges::max_element(queues_, {}, [](const auto& entry) {
                        return entry.second.get_query_count();
                      })->second;
  --queued_query_count_;
  runtime_.environment.increment_counter("history_query_refused");
  pop_back(queue.waiting_queries.empty() ? queue.ready_queries : queue.waiting_queries)
      .fail(Error(ErrorCode::overloaded,
                  fmt::format("{} reads of history are already queued", max_queued_query_count)));
}

// One party leaves a quarter of the threads to the others, since its reads may all wait for an archive.
bool HistoryQueries::can_start_job(const PartyQueue& queue) {
  const size_t thread_count = runtime_.options.history.lookup_thread_count;
  if (queue.is_background && !pacer_.can_start_job(runtime_.get_time())) return false;
  if (queue.kind == QueryKind::lookup || queue.kind == QueryKind::backfill)
    return queue.running_job_count < thread_count - thread_count / 4;
  if (queue.kind == QueryKind::payment_search)
    return queue.running_job_count * 4 < thread_count && running_job_counts_[queue.kind] * 3 < thread_count;
  return queue.running_job_count < max_party_feed_job_count &&
         running_job_counts_[queue.kind] * feed_thread_divisor < thread_count;
}

HistoryQueries::PartyQueue* HistoryQueries::select_queue() {
  if (running_jobs_.size() >= runtime_.options.history.lookup_thread_count) return nullptr;
  const auto get_rank = [](const PartyQueue& queue) {
    return std::pair(queue.running_job_count, queue.last_job_number);
  };
  PartyQueue* selected_queue = nullptr;
  for (auto& [party, queue] : queues_) {
    if (queue.ready_queries.empty() || !can_start_job(queue)) continue;
    if (selected_queue == nullptr || get_rank(queue) < get_rank(*selected_queue)) selected_queue = &queue;
  }
  return selected_queue;
}

void HistoryQueries::make_progress() {
  if (queued_query_count_ == 0) return;
  for (auto& [party, queue] : queues_) {
    while (!queue.waiting_queries.empty() &&
           !history_indexer_.is_awaiting_index(queue.waiting_queries.front().last_index)) {
      queue.ready_queries.push_back(pop_front(queue.waiting_queries));
    }
  }
  while (PartyQueue* queue = select_queue()) start_job(*queue);
}

Completion HistoryQueries::Query::run_on(const History& history) const {
  if (history.get_last_index() >= last_index) return run(history);
  return [fail = fail, index = last_index] {
    fail(Error(ErrorCode::unavailable, fmt::format("entry {} is not in this replica's history yet", index)));
  };
}

void HistoryQueries::start_job(PartyQueue& queue) {
  std::deque<Query>& ready_queries = queue.ready_queries;
  const auto queries = std::make_shared<std::vector<Query>>(std::min(
      (ready_queries.size() - 1) / runtime_.options.history.lookup_thread_count + 1, max_job_query_count));
  const bool is_backlogged = runtime_.get_time() - ready_queries.front().enqueue_time > max_fifo_delay;
  for (Query& query : *queries) query = is_backlogged ? pop_back(ready_queries) : pop_front(ready_queries);
  queued_query_count_ -= queries->size();
  ++queue.running_job_count;
  ++running_job_counts_[queue.kind];
  queue.last_job_number = ++job_count_;
  const auto job = running_jobs_.insert(running_jobs_.end(), {runtime_.get_time(), queries});
  if (queue.is_background) pacer_.record_job_start(job->start_time);
  const History& history = history_;
  runtime_.submit_job(JobQueue::history, [this, &history, &queue, job, queries]() -> Completion {
    std::vector<Completion> completions;
    completions.reserve(queries->size());
    for (const Query& query : *queries) completions.push_back(query.run_on(history));
    return [this, &queue, job, completions = std::move(completions)] {
      const bool has_failed = job->queries == nullptr;
      if (queue.is_background) pacer_.record_job_end(job->start_time, runtime_.get_time());
      running_jobs_.erase(job);
      --queue.running_job_count;
      --running_job_counts_[queue.kind];
      if (has_failed) return;
      for (const Completion& completion : completions) completion();
    };
  });
}

void HistoryQueries::fail_queued_queries(Duration min_age, const Error& error) {
  std::vector<Query> failed_queries;
  for (auto& [party, queue] : queues_) {
    for (std::deque<Query>* queries : {&queue.waiting_queries, &queue.ready_queries}) {
      while (!queries->empty() && runtime_.get_time() - queries->front().enqueue_time >= min_age) {
        failed_queries.push_back(pop_front(*queries));
      }
    }
  }
  queued_query_count_ -= failed_queries.size();
  for (const Query& query : failed_queries) {
    runtime_.environment.increment_counter("history_query_timed_out");
    query.fail(error);
  }
}

void HistoryQueries::handle_tick() {
  if (runtime_.status.work.has_write_backlog) pacer_.record_write_backlog(runtime_.get_time());
  if (is_blocked_by_hung_read()) {
    fail_queued_queries({}, create_hung_read_error());
    for (RunningJob& job : running_jobs_) {
      const auto queries = std::exchange(job.queries, nullptr);
      if (queries == nullptr) continue;
      runtime_.environment.increment_counter("history_job_timed_out");
      for (const Query& query : *queries) query.fail(create_hung_read_error());
    }
  } else if (queued_query_count_ > 0) {
    fail_queued_queries(queue_timeout,
                        Error(ErrorCode::unavailable, "the read of history timed out in its queue"));
  }
  std::erase_if(queues_, [](const auto& entry) {
    return entry.second.get_query_count() + entry.second.running_job_count == 0;
  });
}

}  // namespace lemark
