#include "service/batch_answers.h"

#include <algorithm>

#include "api/lost_entries.h"
#include "api/reference.h"
#include "common/text.h"

namespace lemark {
namespace {

// Without this limit, a few batches of old transfers fill the queue of the history, and each loses some
// lookups.
constexpr size_t max_batch_lookup_count = 32;

// A range proof and a callback cost about as much as copying this many leaves.
constexpr size_t batch_overhead_transfer_count = 5;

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

// A client applies a permanent error to every unresolved transfer of the batch, so a retryable one prevails.
void add_permanent_error(SubmitUpdate& update, const std::string& message) {
  if (!update.error || is_lost_entries_error(*update.error))
    update.error = Error(ErrorCode::invalid_argument, message);
}

// The same holds for a loss of entries, which must reach only the transfers that have no other failure.
void add_lookup_error(SubmitUpdate& update, const Error& error) {
  const bool is_loss = is_lost_entries_error(error);
  if (is_loss &&
      std::ranges::count(update.skipped_transfers, SkipReason::out_of_order, &SkippedTransfer::reason) > 0)
    return;
  if (!is_loss || !update.error) update.error = error;
}

bool has_reference_check(const Submission& submission, uint32_t offset) {
  return !submission.reference_checks.empty() && submission.reference_checks[offset] != ReferenceCheck::none;
}

// The sender of a batch below version 4 does not know skipped_transfers. It gets the refusal that its own
// check of the reference could have had. `spelling` is that of the earlier use, if it is known to differ.
void refuse_used_reference(const Submission& submission, uint32_t offset, std::string_view spelling,
                           SubmitUpdate& update) {
  const BatchItem& item = submission.batch->items[offset];
  const std::string message =
      fmt::format("reference {} has been used before; query its status", quote_text(item.fields.reference));
  if (has_reference_check(submission, offset)) {
    update.used_references.push_back({offset, std::string(spelling)});
  } else if (item.condition.is_checked || (submission.lookup_index && submission.reference_checks.empty())) {
    update.is_lookup_stale = true;
  } else {
    return add_permanent_error(update, message);
  }
  update.error = Error(ErrorCode::unavailable, message);
}

// Returns the first transfer of `run` whose entry has its reference in another spelling, if the batch has a
// version below 4. Its sender would take that receipt for a wrong answer.
std::optional<UsedReference> find_other_spelling(const SignedBatch& batch, const ReceiptRun& run) {
  if (!run.is_replay || batch.get_version() >= format_version_4) return std::nullopt;
  for (uint32_t position = 0; position < run.get_count(); ++position) {
    const Leaf leaf = parse_leaf(run.receipts.leaves.get_leaf(position));
    const auto* transfer = std::get_if<TransferBody>(&leaf.body);
    const std::string_view reference = batch.items[run.first_offset + position].fields.reference;
    if (transfer != nullptr && transfer->fields.reference != reference &&
        is_same_reference(transfer->fields.reference, reference))
      return UsedReference{run.first_offset + position, std::string(transfer->fields.reference)};
  }
  return std::nullopt;
}

void add_replayed_receipt(const Submission& submission, uint32_t offset, ReceiptRange receipt,
                          SubmitUpdate& update) {
  ReceiptRun run{offset, std::move(receipt), {}, /*is_replay=*/true};
  if (const auto used = find_other_spelling(*submission.batch, run))
    return refuse_used_reference(submission, offset, used->spelling, update);
  update.receipts.push_back(std::move(run));
}

ReferenceSearch create_transfer_search(const Submission& submission, uint32_t offset) {
  const BatchItem& item = submission.batch->items[offset];
  return {.member = std::string(item.fields.member),
          .reference = std::string(item.fields.reference),
          .created_at = {item.fields.created_at, item.fields.created_at},
          .transfer_digest = item.transfer_digest,
          .any_spelling =
              submission.batch->get_version() >= format_version_4 || has_reference_check(submission, offset)};
}

}  // namespace

std::vector<PendingRun> BatchAnswers::list_runs(const BatchExecution& execution) const {
  const TermRuns& terms = consensus_.get_terms();
  std::vector<PendingRun> runs;
  LogIndex next_index = execution.first_index;
  for (uint32_t offset = 0; offset < execution.results.size(); ++offset) {
    const auto& [disposition, result] = execution.results[offset];
    if (disposition == Disposition::appended) {
      extend_runs(runs, offset, terms.get_entry_id(next_index++), execution.is_replay);
    } else if (disposition == Disposition::retry) {
      extend_runs(runs, offset, terms.get_entry_id(static_cast<LogIndex>(result.detail)), /*is_replay=*/true);
    }
  }
  return runs;
}

void BatchAnswers::report_pending(const Submission& submission, const BatchExecution& execution) {
  pending_updates_.push_back({submission, list_runs(execution)});
}

void BatchAnswers::send_pending_updates() {
  if (!pending_updates_.empty()) answer_gate_.send_pending_updates(std::exchange(pending_updates_, {}));
}

void BatchAnswers::send_receipts() {
  if (appended_batches_.empty()) return;
  std::vector<AppendedBatch> batches = std::exchange(appended_batches_, {});
  appended_batches_.reserve(batches.size());
  const PendingRun& last_run = batches.back().run;
  auto receipts = receipt_lookup_.open_recent_receipts(
      {batches.front().run.first_id.index, last_run.first_id.index + last_run.count - 1});
  if (!receipts) {
    for (auto& [submission, run] : batches) {
      answer_batch(std::make_shared<TrackedBatch>(TrackedBatch{std::move(submission), {run}}));
    }
    return;
  }
  size_t transfer_count = 0;
  for (const AppendedBatch& batch : batches)
    transfer_count += batch.run.count + batch_overhead_transfer_count;
  Job job = [batches = std::move(batches), receipts = std::move(*receipts),
             group = answer_gate_.open_receipt_group()]() mutable {
    for (const auto& [submission, run] : batches) {
      SubmitUpdate update{.is_final = true};
      update.receipts.push_back({0, receipts.build_range(run.first_id.index, run.count), {}, run.is_replay});
      group.send_update(submission, std::move(update));
    }
    return group.finish_group();
  };
  if (transfer_count >= runtime_.options.min_job_transfer_count) {
    // The job changes no state, so no make_progress needs to follow it.
    return runtime_.environment.submit_job(JobQueue::pool, std::move(job));
  }
  if (const Completion completion = job()) completion();
}

void BatchAnswers::answer_committed_batch(Submission submission, const BatchExecution& execution) {
  const auto transfer_count = static_cast<uint32_t>(execution.results.size());
  if (std::ranges::count(execution.results, Disposition::appended, &TransferResult::disposition) ==
      transfer_count) {
    const EntryId first_id = consensus_.get_terms().get_entry_id(execution.first_index);
    return appended_batches_.push_back(
        {std::move(submission), {0, transfer_count, first_id, execution.is_replay}});
  }
  const SharedBatch batch = submission.batch;
  const auto tracked =
      std::make_shared<TrackedBatch>(TrackedBatch{std::move(submission), list_runs(execution)});
  std::optional<Error>& error = tracked->final_update.error;
  std::vector<SkippedTransfer>& skipped_transfers = tracked->final_update.skipped_transfers;
  // A skip promises that this very batch never executes, which the result of a copy cannot show.
  const auto report_skip = [&](SkippedTransfer skipped) {
    if (!execution.has_other_signature) return skipped_transfers.push_back(skipped);
    error =
        Error(ErrorCode::unavailable, "a concurrent batch of the same transfer was skipped; send it again");
  };
  for (uint32_t offset = 0; offset < execution.results.size(); ++offset) {
    const TransferFields& fields = batch->items[offset].fields;
    switch (execution.results[offset].disposition) {
      case Disposition::appended:
      case Disposition::retry:
        break;
      case Disposition::too_old:
        tracked->skipped_offsets.push_back({offset, Disposition::too_old});
        break;
      case Disposition::in_future:
        if (error) break;
        error = Error(ErrorCode::unavailable,
                      fmt::format("created_at of reference {} is ahead of ledger time, or the clocks "
                                  "disagree about its deadline; check the clock and retry",
                                  fields.reference));
        break;
      case Disposition::check_expired:
        error = Error(ErrorCode::unavailable, "the check_time of the batch is outside the duplicate window");
        tracked->final_update.is_lookup_stale = true;
        break;
      case Disposition::reference_used:
        if (batch->get_version() >= format_version_4) {
          report_skip({offset, SkipReason::reference_used});
        } else {
          tracked->skipped_offsets.push_back({offset, Disposition::reference_used});
        }
        break;
      case Disposition::search_required:
        report_skip({offset, SkipReason::search_required});
        break;
      case Disposition::out_of_order:
        report_skip({offset, SkipReason::out_of_order});
        break;
      case Disposition::marker_refused:
        add_permanent_error(
            tracked->final_update,
            fmt::format("{} has sent ISO 20022 payments with release 1.3.0 or later, so the ledger accepts "
                        "no more markers from it; upgrade this program, and send the message again",
                        fields.member));
        break;
      case Disposition::unreconciled:
        add_permanent_error(
            tracked->final_update,
            fmt::format(
                "a disaster recovery has lost references of {}, so its payments cannot be shown to be "
                "new; run `lemark reconcile` for that member, and send them again unchanged",
                fields.member));
        break;
      case Disposition::unauthorized:
        error =
            Error(ErrorCode::permission_denied, fmt::format("the key of {} is not active", fields.member));
        break;
    }
  }
  answer_batch(tracked);
}

void BatchAnswers::answer_batch(const SharedTrackedBatch& tracked) {
  if (std::exchange(tracked->is_starting_lookups, true)) return;  // A lookup has finished synchronously.
  const std::optional<Error>& error = tracked->final_update.error;
  const size_t run_count = tracked->runs.size();
  while (tracked->lookup_count < max_batch_lookup_count &&
         tracked->started_lookup_count < run_count + tracked->skipped_offsets.size() &&
         !(error && error->get_code() == ErrorCode::overloaded)) {
    ++tracked->lookup_count;
    const size_t position = tracked->started_lookup_count++;
    if (position < run_count) {
      resolve_run(tracked, tracked->runs[position]);
    } else {
      resolve_old_transfer(tracked, tracked->skipped_offsets[position - run_count]);
    }
  }
  tracked->is_starting_lookups = false;
  if (tracked->lookup_count > 0) return;
  tracked->final_update.is_final = true;
  answer_gate_.send_final_update(std::move(tracked->submission), std::move(tracked->final_update),
                                 tracked->expiries);
}

void BatchAnswers::resolve_run(const SharedTrackedBatch& tracked, const PendingRun& run, uint32_t max_count) {
  receipt_lookup_.read_receipts(
      tracked->submission.batch->member, run.first_id.index, std::min(run.count, max_count),
      [this, tracked, run](Result<ReceiptRange> result) {
        auto* receipts = std::get_if<ReceiptRange>(&result);
        const auto resolve_rest = [&](uint32_t count) {
          if (count == run.count) return finish_lookup(tracked);
          resolve_run(tracked, {run.first_offset + count,
                                run.count - count,
                                {run.first_id.term, run.first_id.index + count},
                                run.is_replay});
        };
        if (receipts == nullptr) {
          const auto& error = std::get<Error>(result);
          add_lookup_error(tracked->final_update, error);
          const LogIndex last_lost_index = parse_last_lost_index(error);
          if (last_lost_index < run.first_id.index) return finish_lookup(tracked);
          return resolve_rest(
              static_cast<uint32_t>(std::min<uint64_t>(run.count, last_lost_index + 1 - run.first_id.index)));
        }
        auto count = static_cast<uint32_t>(receipts->leaves.size());
        ReceiptRun receipt_run{run.first_offset, std::move(*receipts), {}, run.is_replay};
        if (const auto used = find_other_spelling(*tracked->submission.batch, receipt_run)) {
          if (used->offset > run.first_offset)
            return resolve_run(tracked, run, used->offset - run.first_offset);
          refuse_used_reference(tracked->submission, used->offset, used->spelling, tracked->final_update);
          count = 1;
        } else {
          tracked->final_update.receipts.push_back(std::move(receipt_run));
        }
        resolve_rest(count);
      });
}

// A transfer from before the duplicate window gets its receipt from history, or `expired`.
void BatchAnswers::resolve_old_transfer(const SharedTrackedBatch& tracked, SkippedOffset skipped) {
  const uint32_t offset = skipped.offset;
  const TransferFields& fields = tracked->submission.batch->items[offset].fields;
  if (fields.created_at >= ledger_.get_committed_retention_horizon()) {
    if (skipped.disposition == Disposition::reference_used) return resolve_used_reference(tracked, offset);
    tracked->final_update.error =
        Error(ErrorCode::unavailable,
              fmt::format("committed time has not passed the window of {}", fields.reference));
    return finish_lookup(tracked);
  }
  receipt_lookup_.search_history(
      fields.member, create_transfer_search(tracked->submission, offset),
      [this, tracked, offset, expiry_error = expiry_guard_.find_early_expiry_error(fields.created_at)](
          Result<std::optional<ReceiptRange>> result) {
        SubmitUpdate& update = tracked->final_update;
        if (const auto* error = std::get_if<Error>(&result)) {
          add_lookup_error(update, *error);
        } else if (auto& receipt = std::get<std::optional<ReceiptRange>>(result)) {
          add_replayed_receipt(tracked->submission, offset, std::move(*receipt), update);
        } else if (expiry_error) {
          add_lookup_error(update, *expiry_error);
        } else {
          update.expired_offsets.push_back(offset);
        }
        finish_lookup(tracked);
      });
}

void BatchAnswers::resolve_used_reference(const SharedTrackedBatch& tracked, uint32_t offset) {
  receipt_lookup_.find_reference(
      tracked->submission.batch->member, create_transfer_search(tracked->submission, offset),
      [this, tracked, offset](Result<std::optional<ReceiptRange>> result) {
        if (const auto* error = std::get_if<Error>(&result)) {
          add_lookup_error(tracked->final_update, *error);
        } else if (auto& receipt = std::get<std::optional<ReceiptRange>>(result)) {
          add_replayed_receipt(tracked->submission, offset, std::move(*receipt), tracked->final_update);
        } else {
          refuse_used_reference(tracked->submission, offset, {}, tracked->final_update);
        }
        finish_lookup(tracked);
      });
}

void BatchAnswers::finish_lookup(const SharedTrackedBatch& tracked) {
  const auto& expired_offsets = tracked->final_update.expired_offsets;
  while (tracked->expiries.size() < expired_offsets.size()) {
    const BatchItem& item = tracked->submission.batch->items[expired_offsets[tracked->expiries.size()]];
    tracked->expiries.push_back(answer_gate_.record_expiry(item.fields));
  }
  --tracked->lookup_count;
  answer_batch(tracked);
}

}  // namespace lemark
