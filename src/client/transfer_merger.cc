#include "client/transfer_merger.h"

#include <absl/hash/hash.h>

#include "client/deadline_callback.h"
#include "client/original_transfer.h"
#include "common/codec.h"

namespace lemark {
namespace {

// What a repetition counts for without its transfer.
constexpr size_t repetition_overhead_bytes = 128;

uint64_t compute_request_key(const TransferRequest& transfer) {
  const Bytes condition =
      transfer.condition == TransferCondition() ? Bytes() : encode_fields(transfer.condition);
  return absl::HashOf(transfer.operation, transfer.reference, transfer.created_at, transfer.debtor_account,
                      transfer.creditor_account, transfer.amount_minor, transfer.currency, transfer.payload,
                      to_string_view(condition));
}

bool has_reference_and_content(const TransferFields& fields, const TransferRequest& transfer) {
  return fields.reference == transfer.reference && has_same_content(transfer, fields);
}

}  // namespace

void TransferMerger::submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback,
                                     ChainLink link) {
  const TimePoint deadline = connections_.compute_deadline();
  if (link) return send_transfer_(transfer, std::move(callback), deadline, {std::move(link)});
  add_call(transfer, std::move(callback), deadline, /*precedes_request=*/false);
}

void TransferMerger::add_call(const TransferRequest& transfer, Callback<TransferAnswer> callback,
                              TimePoint deadline, bool precedes_request) {
  const uint64_t key = compute_request_key(transfer);
  std::unique_lock lock(mutex_);
  const auto [position, is_first] = entries_.try_emplace(key);
  Entry& entry = position->second;
  if (!is_first && !entry.is_failing && repetition_bytes_ < connections_.get_options().max_queue_bytes) {
    Repetition repetition{nullptr, std::move(callback), deadline, precedes_request,
                          repetition_overhead_bytes};
    if (!entry.repetitions.empty() && *entry.repetitions.back().transfer == transfer) {
      repetition.transfer = entry.repetitions.back().transfer;
    } else {
      repetition.transfer = std::make_shared<const TransferRequest>(transfer);
      repetition.byte_count = estimate_transfer_bytes(transfer.get_view());
    }
    repetition_bytes_ += repetition.byte_count;
    entry.repetitions.push_back(std::move(repetition));
    if (deadline < entry.deadline) schedule_timeout(key, deadline);
    return;
  }
  if (precedes_request) callback = create_deadline_callback(connections_, deadline, std::move(callback));
  CallRelations relations;
  if (is_first) {
    entry.deadline = deadline;
    entry.callback = std::exchange(
        callback, [this, key](Result<TransferAnswer> result) { deliver_result(key, std::move(result)); });
    relations.extend_request = [this, key](const Error& error, TimePoint time) {
      return extend_request(key, error, time);
    };
  }
  lock.unlock();
  send_transfer_(transfer, std::move(callback), deadline, std::move(relations));
}

// The request gets the latest deadline. With the earliest, a caller that resubmits on a timer would get one
// interval of that timer for each attempt, and starve behind any longer backlog.
std::optional<TimePoint> TransferMerger::extend_request(uint64_t key, const Error& error, TimePoint time) {
  std::unique_lock lock(mutex_);
  Entry& entry = entries_.at(key);
  // The request shares its batch with one that ends earlier.
  if (!entry.callback && entry.deadline > time) return entry.deadline;
  const auto last = std::ranges::max_element(entry.repetitions, {}, &Repetition::deadline);
  if (last == entry.repetitions.end() || last->deadline <= time) {
    entry.is_failing = true;
    return std::nullopt;
  }
  const TimePoint deadline = last->deadline;
  for (const Repetition& repetition : entry.repetitions) {
    if (entry.deadline <= repetition.deadline && repetition.deadline < deadline)
      schedule_timeout(key, repetition.deadline);
  }
  entry.deadline = deadline;
  const Callback<TransferAnswer> callback = std::exchange(entry.callback, nullptr);
  lock.unlock();
  if (callback) [&]() noexcept { callback(error); }();
  return deadline;
}

void TransferMerger::deliver_result(uint64_t key, Result<TransferAnswer> result) {
  std::unique_lock lock(mutex_);
  const auto node = entries_.extract(key);
  auto& [callback, deadline, repetitions, is_failing] = node.mapped();
  for (const Repetition& repetition : repetitions) repetition_bytes_ -= repetition.byte_count;
  lock.unlock();
  // The request has continued for the repetitions, so it has made the attempt of the first. Another request
  // would get the same AM05 entry, as a replay.
  if (!callback && !repetitions.empty() && is_rejected_as_duplicate(result) &&
      has_reference_and_content(std::get<TransferAnswer>(result).receipt->get_transfer().fields,
                                *repetitions.front().transfer)) {
    callback = std::move(repetitions.front().callback);
    repetitions.erase(repetitions.begin());
  }
  if (repetitions.empty()) return callback ? callback(std::move(result)) : void();
  auto* answer = std::get_if<TransferAnswer>(&result);
  const bool is_executed = answer != nullptr && answer->receipt && !is_rejected_as_duplicate(result);
  const auto deliver_copy = [&](const Callback<TransferAnswer>& recipient) {
    recipient(result);
    if (answer != nullptr) answer->is_replay = true;
  };
  if (callback) deliver_copy(callback);
  std::swap(repetitions.front(), *std::ranges::max_element(repetitions, {}, &Repetition::deadline));
  const TransferRequest* matching_transfer = nullptr;
  for (Repetition& repetition : repetitions) {
    if (is_executed && repetition.transfer.get() != matching_transfer &&
        is_receipt_of(*answer->receipt, *repetition.transfer))
      matching_transfer = repetition.transfer.get();
    // An open payment can have ended before a later call began.
    if (is_failing || (repetition.transfer.get() == matching_transfer &&
                       (!answer->is_open() || repetition.precedes_request))) {
      deliver_copy(repetition.callback);
    } else {
      add_call(*repetition.transfer, std::move(repetition.callback), repetition.deadline,
               /*precedes_request=*/true);
    }
  }
}

bool TransferMerger::is_receipt_of(const Receipt& receipt, const TransferRequest& transfer) const {
  const TransferFields fields = receipt.get_transfer().fields;
  return has_reference_and_content(fields, transfer) &&
         (!has_created_at_ || fields.created_at == transfer.created_at);
}

void TransferMerger::schedule_timeout(uint64_t key, TimePoint deadline) {
  connections_.get_executor().post_task([this, key, deadline] {
    if (connections_.is_closed()) return;
    connections_.get_executor().schedule_task(deadline, [this, key] { fail_overdue_repetitions(key); });
  });
}

void TransferMerger::fail_overdue_repetitions(uint64_t key) {
  std::vector<Callback<TransferAnswer>> callbacks;
  std::unique_lock lock(mutex_);
  const auto position = entries_.find(key);
  if (position == entries_.end()) return;
  const TimePoint now = Clock::now();
  const auto is_overdue = [now](const Repetition& repetition) { return repetition.deadline <= now; };
  for (Repetition& repetition : position->second.repetitions) {
    if (!is_overdue(repetition)) continue;
    repetition_bytes_ -= repetition.byte_count;
    callbacks.push_back(std::move(repetition.callback));
  }
  std::erase_if(position->second.repetitions, is_overdue);
  lock.unlock();
  for (const Callback<TransferAnswer>& callback : callbacks)
    callback(
        create_timeout_error(connections_.get_options().timeout, "a later call still retries the transfer"));
}

}  // namespace lemark
