#include "replica/submissions.h"

#include <algorithm>

#include "replica/leader_monitor.h"
#include "replica/leadership.h"
#include "replica/receipt_lookup.h"

namespace lemark {
namespace {

// Without this limit, a few batches of old transfers fill the queue of the history, and each loses some
// lookups.
constexpr size_t max_batch_lookup_count = 32;

void extend_runs(std::vector<PendingRun>& runs, uint32_t offset, EntryId id, bool is_replay) {
  if (!runs.empty()) {
    PendingRun& run = runs.back();
    if (run.first_offset + run.count == offset && run.is_replay == is_replay &&
        EntryId{run.first_id.term, run.first_id.index + run.count} == id) {
      ++run.count;
      return;
    }
  }
  runs.push_back({offset, 1, id, is_replay});
}

}  // namespace

void Submissions::redirect_submission(const SubmitCallback& callback) const {
  const ReplicaId leader = context_.leader_monitor->get_leader();
  callback(
      {.error = Error(ErrorCode::not_leader, format_replica_name(context_.get_self()) + " is not the leader"),
       .leader_hint = leader != no_replica ? leader : context_.leadership->get_successor(),
       .is_final = true});
}

void Submissions::track_frame(std::span<const SharedBatch> batches, std::span<SubmitCallback> callbacks,
                              std::span<const TransferResult> results, LogIndex first_index) {
  for (size_t offset = 0; offset < batches.size(); ++offset) {
    const size_t transfer_count = batches[offset]->items.size();
    waiting_batches_.insert(track_batch(batches[offset], std::move(callbacks[offset]),
                                        results.first(transfer_count), first_index));
    results = results.subspan(transfer_count);
  }
}

void Submissions::answer_committed_batch(const SharedBatch& batch, SubmitCallback callback,
                                         std::span<const TransferResult> results, LogIndex first_index) {
  answer_batch(track_batch(batch, std::move(callback), results, first_index).second);
}

std::pair<LogIndex, Submissions::SharedTrackedBatch> Submissions::track_batch(
    const SharedBatch& batch, SubmitCallback callback, std::span<const TransferResult> results,
    LogIndex& next_index) {
  const Consensus& consensus = context_.consensus;
  const auto tracked = std::make_shared<TrackedBatch>(TrackedBatch{std::move(callback)});
  std::optional<Error>& error = tracked->final_update.error;
  LogIndex wait_index = 0;
  for (uint32_t offset = 0; offset < results.size(); ++offset) {
    const TransferFields& fields = batch->items[offset].fields;
    switch (results[offset].disposition) {
      case Disposition::appended:
        wait_index = std::max(wait_index, next_index);
        extend_runs(tracked->runs, offset, consensus.get_terms().get_entry_id(next_index++),
                    /*is_replay=*/false);
        break;
      case Disposition::retry: {
        const auto index = static_cast<LogIndex>(results[offset].result.detail);
        wait_index = std::max(wait_index, index);
        extend_runs(tracked->runs, offset, consensus.get_terms().get_entry_id(index), /*is_replay=*/true);
        break;
      }
      case Disposition::too_old:
        tracked->batch = batch;
        tracked->old_offsets.push_back(offset);
        // `expired` rests on committed time, which only a further entry advances.
        if (fields.created_at >= context_.ledger.get_committed_retention_horizon()) {
          wait_index = consensus.get_last_id().index + 1;
        }
        break;
      case Disposition::in_future:
        if (error) break;
        error =
            Error(ErrorCode::unavailable,
                  fmt::format("created_at of reference {} is ahead of ledger time; check the clock and retry",
                              fields.reference));
        break;
      case Disposition::unauthorized:
        error =
            Error(ErrorCode::permission_denied, fmt::format("the key of {} is not active", fields.member));
        break;
    }
  }
  if (wait_index > consensus.get_commit_id().index && !tracked->runs.empty()) {
    tracked->callback({.pending = tracked->runs});
  }
  return {wait_index, tracked};
}

bool Submissions::needs_checkpoint() const {
  return !waiting_batches_.empty() &&
         waiting_batches_.rbegin()->first > context_.consensus.get_last_id().index;
}

void Submissions::make_progress() {
  // After a loss of leadership the indexes may come to hold other entries. A retry finds the outcome.
  if (!context_.consensus.is_leader()) {
    for (const auto& [index, tracked] : std::exchange(waiting_batches_, {}))
      redirect_submission(tracked->callback);
  }
  const LogIndex commit_index = context_.consensus.get_commit_id().index;
  while (!waiting_batches_.empty() && waiting_batches_.begin()->first <= commit_index) {
    answer_batch(waiting_batches_.extract(waiting_batches_.begin()).mapped());
  }
}

void Submissions::answer_batch(const SharedTrackedBatch& tracked) {
  if (std::exchange(tracked->is_starting_lookups, true)) return;  // A lookup has finished synchronously.
  const std::optional<Error>& error = tracked->final_update.error;
  const size_t run_count = tracked->runs.size();
  while (tracked->lookup_count < max_batch_lookup_count &&
         tracked->started_lookup_count < run_count + tracked->old_offsets.size() &&
         !(error && error->get_code() == ErrorCode::overloaded)) {
    ++tracked->lookup_count;
    const size_t position = tracked->started_lookup_count++;
    if (position < run_count) {
      resolve_run(tracked, tracked->runs[position]);
    } else {
      resolve_old_transfer(tracked, tracked->old_offsets[position - run_count]);
    }
  }
  tracked->is_starting_lookups = false;
  if (tracked->lookup_count > 0) return;
  tracked->final_update.is_final = true;
  tracked->callback(std::move(tracked->final_update));
}

void Submissions::resolve_run(const SharedTrackedBatch& tracked, const PendingRun& run) {
  context_.receipt_lookup->read_receipts(
      run.first_id.index, run.count, [this, tracked, run](Result<ReceiptRange> result) {
        auto* receipts = std::get_if<ReceiptRange>(&result);
        if (receipts == nullptr) {
          tracked->final_update.error = std::get<Error>(result);
          return finish_lookup(tracked);
        }
        const auto count = static_cast<uint32_t>(receipts->leaves.size());
        tracked->final_update.receipts.push_back({run.first_offset, std::move(*receipts), {}, run.is_replay});
        if (count == run.count) return finish_lookup(tracked);
        resolve_run(tracked, {run.first_offset + count,
                              run.count - count,
                              {run.first_id.term, run.first_id.index + count},
                              run.is_replay});
      });
}

// A transfer from before the duplicate window gets its receipt from history, or `expired`.
void Submissions::resolve_old_transfer(const SharedTrackedBatch& tracked, uint32_t offset) {
  const TransferFields& fields = tracked->batch->items[offset].fields;
  if (fields.created_at >= context_.ledger.get_committed_retention_horizon()) {
    tracked->final_update.error =
        Error(ErrorCode::unavailable,
              fmt::format("committed time has not passed the window of {}", fields.reference));
    return finish_lookup(tracked);
  }
  context_.receipt_lookup->search_history(
      {std::string(fields.member),
       std::string(fields.reference),
       {fields.created_at, fields.created_at},
       tracked->batch->items[offset].transfer_digest},
      [this, tracked, offset](Result<std::optional<ReceiptRange>> result) {
        SubmitUpdate& update = tracked->final_update;
        if (const auto* error = std::get_if<Error>(&result)) {
          update.error = *error;
        } else if (auto& receipt = std::get<std::optional<ReceiptRange>>(result)) {
          update.receipts.push_back({offset, std::move(*receipt), {}, /*is_replay=*/true});
        } else {
          update.expired_offsets.push_back(offset);
        }
        finish_lookup(tracked);
      });
}

void Submissions::finish_lookup(const SharedTrackedBatch& tracked) {
  // The events come from the answer itself, so that no path can add `expired` unchecked.
  const auto& expired_offsets = tracked->final_update.expired_offsets;
  while (tracked->recorded_expiry_count < expired_offsets.size()) {
    const TransferFields& fields =
        tracked->batch->items[expired_offsets[tracked->recorded_expiry_count++]].fields;
    context_.receipt_lookup->record_expiry(fields.member, fields.reference, fields.created_at);
  }
  --tracked->lookup_count;
  answer_batch(tracked);
}

}  // namespace lemark
