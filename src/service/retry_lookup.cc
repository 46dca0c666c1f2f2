#include "service/retry_lookup.h"

namespace lemark {
namespace {

// Small batches share a job up to this size.
constexpr size_t max_retry_job_transfer_count = 256;
// A newer transfer is almost always still in memory.
constexpr Duration min_stored_age = std::chrono::seconds(1);

BatchLookup find_stored_originals(const SharedStoredReferences& stored, const SharedBatch& batch) {
  const auto first = try_lookup(
      [&] { return look_up_reference(stored, batch->member, batch->items.front().fields.reference); });
  if (!first || first->records.empty()) return {};
  return batch->items.size() == 1 ? *first : try_look_up_batches(stored, {&batch, 1});
}

}  // namespace

// A transfer is ahead of ledger time if it has executed before a reset of that time.
bool RetryLookup::may_have_stored_originals(const SignedBatch& batch) const {
  const Timestamp created_at = batch.items.front().fields.created_at;
  return ledger_.get_stored_references() != nullptr && created_at >= ledger_.get_retention_horizon() &&
         (created_at + min_stored_age.count() < ledger_.get_time() ||
          created_at >
              std::max(ledger_.get_time(), runtime_.environment.get_wall_time()) + max_clock_skew.count());
}

void RetryLookup::look_up_originals(Submission submission, Continuation continuation) {
  const std::string_view member = submission.batch->member;
  const bool needs_job = may_have_stored_originals(*submission.batch);
  auto position = queues_.find(member);
  if (!needs_job && (position == queues_.end() || position->second.empty()))
    return continuation(std::move(submission), nullptr);
  if (position == queues_.end()) position = queues_.try_emplace(std::string(member)).first;
  LookupQueue& queue = position->second;
  queue.push_back(
      std::make_shared<Lookup>(Lookup{std::move(submission), std::move(continuation), &queue, !needs_job}));
  if (!needs_job) return;
  unstarted_lookups_.push_back(queue.back());
  runtime_.request_progress();
}

void RetryLookup::start_job() {
  std::vector<std::shared_ptr<Lookup>> lookups;
  for (size_t transfer_count = 0;
       !unstarted_lookups_.empty() && transfer_count < max_retry_job_transfer_count;
       unstarted_lookups_.pop_front()) {
    transfer_count += unstarted_lookups_.front()->submission.batch->items.size();
    lookups.push_back(std::move(unstarted_lookups_.front()));
  }
  runtime_.submit_job(
      JobQueue::pool,
      [lookups = std::move(lookups), stored = ledger_.get_stored_references()]() -> Completion {
        for (const auto& lookup : lookups)
          lookup->originals = find_stored_originals(stored, lookup->submission.batch);
        return [lookups] {
          for (const auto& lookup : lookups) {
            lookup->is_finished = true;
            for (LookupQueue& queue = *lookup->queue; !queue.empty() && queue.front()->is_finished;
                 queue.pop_front())
              queue.front()->continuation(std::move(queue.front()->submission), &queue.front()->originals);
          }
        };
      });
}

void RetryLookup::make_progress() {
  while (!unstarted_lookups_.empty()) start_job();
}

}  // namespace lemark
