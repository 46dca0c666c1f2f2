#include "service/answer_gate.h"

#include <algorithm>
#include <set>

namespace lemark {
namespace {

// Verifying a range proof costs about as much as hashing this many leaves.
constexpr size_t range_overhead_leaf_count = 5;

EntryStatus to_entry_status(TransferStatus status) {
  switch (status) {
    case TransferStatus::pending:
      return EntryStatus::pending;
    case TransferStatus::committed:
      return EntryStatus::committed;
    case TransferStatus::invalid:
      return EntryStatus::invalid;
    default:
      return EntryStatus::unknown;
  }
}

// Of all errors, only not_found states something about the ledger.
template <typename Answer>
bool is_failure(const Result<Answer>& result) {
  const auto* error = std::get_if<Error>(&result);
  return error != nullptr && error->get_code() != ErrorCode::not_found;
}

uint64_t compute_trace_reference(const TransferFields& fields) {
  return lemark::compute_trace_reference(fields.member, fields.reference, fields.created_at);
}

}  // namespace

bool AnswerGate::passes_signature_check(const CommitCertificate& certificate) {
  const Configuration* configuration =
      configurations_.get_configurations()->find_configuration(certificate.checkpoint.configuration_number);
  if (configuration == nullptr) return false;
  if (!has_invalid_certificate_ && !certificate_sampler_.try_take_sample(runtime_.get_time())) return true;
  const bool is_valid =
      describe_failure([&] { verify_commit_certificate(*configuration, certificate); }).empty();
  has_invalid_certificate_ |= !is_valid;
  return is_valid;
}

std::optional<ReceiptToken> AnswerGate::record_summary(ReceiptSummary summary) {
  summary.proves_root &= passes_signature_check(*summary.certificate);
  return answer_steps_.send_receipts(summary);
}

std::optional<Error> AnswerGate::record_receipts(const ReceiptSummaries& summaries) {
  if (const auto& proof = fork_monitor_.get_proof())
    return Error(ErrorCode::unavailable, describe_fork(*proof));
  // After a restart, the history can be ahead of the commit index.
  const auto is_ahead = [this](const ReceiptSummary& summary) {
    return summary.certificate->checkpoint.id.index > consensus_.get_commit_id().index;
  };
  if (consensus_.is_recovering() || std::ranges::any_of(summaries, is_ahead))
    return Error(ErrorCode::unavailable, format_replica_name(runtime_.get_self()) + " is recovering");
  for (const ReceiptSummary& summary : summaries) {
    if (!record_summary(summary)) return answer_steps_.create_withheld_error();
  }
  return std::nullopt;
}

std::optional<Error> AnswerGate::record_answer(const ReadGroup& group, LogIndex min_index,
                                               const QuerySummary& summary,
                                               const ReceiptSummaries& summaries) {
  if (auto error = record_receipts(summaries)) return error;
  if (!answer_steps_.answer_query(group, min_index, summary)) return answer_steps_.create_withheld_error();
  return std::nullopt;
}

bool AnswerGate::record_status(const StatusQuery& query, const StatusAnswer& answer) {
  if (const auto* id = std::get_if<EntryId>(&query.key))
    return answer_steps_.answer_status(*id, to_entry_status(answer.status));
  if (answer.status == TransferStatus::committed)
    return answer_steps_.answer_status(answer.id.value_or(EntryId{}), EntryStatus::committed);
  const auto& key = std::get<ReferenceKey>(query.key);
  return answer.status != TransferStatus::expired ||
         record_expiry(
             {.member = key.member, .reference = key.reference, .created_at = key.created_at.value_or(0)});
}

void AnswerGate::run_inspection(size_t range_count, size_t leaf_count, Job job) {
  if (range_count > 0 &&
      range_count * range_overhead_leaf_count + leaf_count >= runtime_.options.min_job_transfer_count)
    return runtime_.submit_job(JobQueue::pool, std::move(job));
  job()();
}

Callback<BalanceAnswer> AnswerGate::guard_callback(BalanceQuery query, Callback<BalanceAnswer> callback) {
  return [this, group = answer_steps_.get_read_group(), query = std::move(query),
          callback = std::move(callback)](Result<BalanceAnswer> result) {
    if (is_failure(result)) return callback(std::move(result));
    const auto* answer = std::get_if<BalanceAnswer>(&result);
    const QuerySummary summary = answer != nullptr
                                     ? inspector_.summarize_answer(query, *answer)
                                     : inspector_.summarize_absence(query, consensus_.get_commit_id().index);
    if (auto error = record_answer(*group, query.min_commit_index, summary)) return callback(*error);
    callback(std::move(result));
  };
}

Callback<StatusAnswer> AnswerGate::guard_callback(StatusQuery query, Callback<StatusAnswer> callback) {
  return [this, group = answer_steps_.get_read_group(), query = std::move(query),
          callback = std::move(callback)](Result<StatusAnswer> result) {
    if (const auto* answer = std::get_if<StatusAnswer>(&result)) {
      if (!consensus_.is_recovering() && !record_status(query, *answer))
        return callback(answer_steps_.create_withheld_error());
      const QuerySummary summary = inspector_.summarize_answer(query, *answer);
      if (auto error =
              record_answer(*group, query.min_commit_index, summary, summarize_receipts(query, *answer)))
        return callback(*error);
    }
    callback(std::move(result));
  };
}

Callback<WatchAnswer> AnswerGate::guard_callback(WatchQuery query, Callback<WatchAnswer> callback) {
  struct Watch {
    SharedReadGroup group;
    WatchQuery query;
    Callback<WatchAnswer> callback;
  };
  const auto watch = std::make_shared<const Watch>(
      Watch{answer_steps_.get_read_group(), std::move(query), std::move(callback)});
  return [this, watch](Result<WatchAnswer> result) {
    if (std::holds_alternative<Error>(result)) return watch->callback(std::move(result));
    const auto answer = std::make_shared<WatchAnswer>(std::get<WatchAnswer>(std::move(result)));
    size_t leaf_count = 0;
    for (const ReceiptRange& range : answer->ranges) leaf_count += range.leaves.size();
    run_inspection(answer->ranges.size(), leaf_count, [this, watch, answer]() -> Completion {
      return [this, watch, answer, summaries = summarize_receipts(watch->query, *answer)] {
        const QuerySummary summary = inspector_.summarize_answer(watch->query, *answer);
        if (auto error = record_answer(*watch->group, watch->query.min_commit_index, summary, summaries))
          return watch->callback(*error);
        watch->callback(std::move(*answer));
      };
    });
  };
}

Callback<SignedTransferAnswer> AnswerGate::guard_callback(SignedTransferQuery query,
                                                          Callback<SignedTransferAnswer> callback) {
  return [this, group = answer_steps_.get_read_group(), query,
          callback = std::move(callback)](Result<SignedTransferAnswer> result) {
    if (is_failure(result)) return callback(std::move(result));
    const auto* answer = std::get_if<SignedTransferAnswer>(&result);
    const std::optional<Error> error =
        answer != nullptr
            ? record_answer(*group, query.min_commit_index, {answer->commit_index},
                            summarize_receipts(query, *answer))
            : record_answer(*group, query.min_commit_index,
                            inspector_.summarize_absence(query, consensus_.get_commit_id().index));
    if (error) return callback(*error);
    callback(std::move(result));
  };
}

Callback<PaymentAnswer> AnswerGate::guard_callback(const PaymentQuery& query,
                                                   Callback<PaymentAnswer> callback) {
  return [this, group = answer_steps_.get_read_group(), min_index = query.min_commit_index,
          callback = std::move(callback)](Result<PaymentAnswer> result) {
    if (const auto* answer = std::get_if<PaymentAnswer>(&result)) {
      const LogIndex searched_index = answer->searched_id.index;
      const bool is_ordered =
          searched_index <= answer->commit_index &&
          (answer->candidates.empty() || answer->candidates.back().index <= searched_index);
      if (auto error = record_answer(*group, min_index, {answer->commit_index, is_ordered}))
        return callback(*error);
    }
    callback(std::move(result));
  };
}

Callback<OpenPaymentsAnswer> AnswerGate::guard_callback(const OpenPaymentsQuery& query,
                                                        Callback<OpenPaymentsAnswer> callback) {
  return [this, group = answer_steps_.get_read_group(), min_index = query.min_commit_index,
          callback = std::move(callback)](Result<OpenPaymentsAnswer> result) {
    if (const auto* answer = std::get_if<OpenPaymentsAnswer>(&result)) {
      const bool is_committed =
          answer->payments.empty() || answer->payments.back().index <= answer->commit_index;
      if (auto error = record_answer(*group, min_index, {answer->commit_index, is_committed}))
        return callback(*error);
    }
    callback(std::move(result));
  };
}

Callback<ConsistencyAnswer> AnswerGate::guard_callback(const ConsistencyQuery& query,
                                                       Callback<ConsistencyAnswer> callback) {
  return [this, group = answer_steps_.get_read_group(), query,
          callback = std::move(callback)](Result<ConsistencyAnswer> result) {
    if (const auto* answer = std::get_if<ConsistencyAnswer>(&result)) {
      const ReceiptSummary certificate =
          summarize_certificate(std::make_shared<CommitCertificate>(answer->certificate));
      if (auto error = record_answer(*group, query.min_commit_index,
                                     inspector_.summarize_answer(query, *answer), {certificate}))
        return callback(*error);
    }
    callback(std::move(result));
  };
}

Callback<std::string> AnswerGate::guard_callback(Callback<std::string> callback) {
  return [this, callback = std::move(callback)](Result<std::string> result) {
    if (const auto* link = std::get_if<std::string>(&result)) {
      if (auto error = record_receipts(summarize_link(*configurations_.get_configurations(), *link)))
        return callback(*error);
    }
    callback(std::move(result));
  };
}

void AnswerGate::send_pending_updates(std::vector<PendingUpdate> updates) {
  if (consensus_.is_recovering()) return;
  std::map<Term, PendingSummary> summaries;
  for (const auto& [submission, runs] : updates) {
    for (const PendingRun& run : runs) {
      const PendingSummary summary = inspector_.summarize_run(*submission.batch, run);
      PendingSummary& merged = summaries.try_emplace(run.first_id.term, summary).first->second;
      merged = {std::min(merged.first_id, summary.first_id), std::max(merged.last_index, summary.last_index),
                merged.matches_request && summary.matches_request};
    }
  }
  for (const auto& [term, summary] : summaries) {
    if (!answer_steps_.answer_pending(summary)) return;  // The final updates follow anyway.
  }
  for (auto& [submission, runs] : updates) {
    if (!runs.empty()) submission.callback.send_update_({.pending = std::move(runs)});
  }
}

std::optional<ExpiryToken> AnswerGate::record_expiry(const TransferFields& fields) {
  return answer_steps_.answer_expired(compute_trace_reference(fields));
}

void AnswerGate::send_final_update(Submission submission, SubmitUpdate update,
                                   std::span<const std::optional<ExpiryToken>> expiries) {
  LEMARK_CHECK(update.pending.empty(), "a final update has {} pending runs", update.pending.size());
  std::set<uint64_t> expired_references;
  for (const std::optional<ExpiryToken>& token : expiries) {
    if (token) expired_references.insert(token->get_statement());
  }
  for (const uint32_t offset : update.expired_offsets) {
    const TransferFields& fields = submission.batch->items.at(offset).fields;
    // The search behind a token does not count if memory contradicts it.
    const bool has_token = expired_references.contains(compute_trace_reference(fields)) &&
                           !inspector_.has_executed(fields, consensus_.get_commit_id().index);
    if (!has_token && !record_expiry(fields))
      return submission.callback.send_update_(
          {.error = answer_steps_.create_withheld_error(), .is_final = true});
  }
  const size_t range_count = update.receipts.size();
  const size_t max_leaf_count = submission.batch->items.size();
  const auto output =
      std::make_shared<AddressedUpdate>(AddressedUpdate{std::move(submission), std::move(update)});
  run_inspection(range_count, max_leaf_count, [this, output]() -> Completion {
    return [this, output, summaries = summarize_receipts(*output->submission.batch, output->update)] {
      if (auto error = record_receipts(summaries))
        output->update = {.error = std::move(error), .is_final = true};
      output->submission.callback.send_update_(std::move(output->update));
    };
  });
}

void AnswerGate::send_feed_updates(std::vector<RoutedUpdate> updates, const ReceiptSummaries& summaries) {
  const std::optional<Error> error = record_receipts(summaries);
  for (auto& [subscriber, update] : updates) {
    if (subscriber->has_ended) continue;
    if (error) update = *error;
    if (std::holds_alternative<Error>(update)) subscriber->has_ended = true;
    subscriber->callback(std::move(update));
  }
}

void AnswerGate::record_misencoded_answer() {
  answer_steps_.report_withheld_answer("the encoded response differs from the checked answer");
}

AnswerGate::ReceiptGroup AnswerGate::open_receipt_group() {
  if (fork_monitor_.get_proof()) return {*this, std::nullopt};
  return {*this, record_summary(summarize_certificate(log_.get_certificate()))};
}

void AnswerGate::ReceiptGroup::send_update(const Submission& submission, SubmitUpdate update) {
  const auto is_covered = [this](const ReceiptSummary& summary) {
    const ReceiptSummary& recorded = token_->get_statement();
    return can_merge_summaries(summary, recorded) && summary.last_index <= recorded.last_index;
  };
  if (token_ && update.pending.empty() && update.expired_offsets.empty() &&
      std::ranges::all_of(summarize_receipts(*submission.batch, update), is_covered)) {
    return submission.callback.send_update_(std::move(update));
  }
  withheld_updates_.push_back({submission, std::move(update)});
}

Completion AnswerGate::ReceiptGroup::finish_group() {
  if (withheld_updates_.empty()) return {};
  return [&gate = gate_, updates = std::move(withheld_updates_)] {
    for (const auto& [submission, update] : updates) gate.send_final_update(submission, update);
  };
}

}  // namespace lemark
