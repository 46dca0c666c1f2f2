#include "client/transfer_merger.h"

#include "client/original_transfer.h"
#include "client/transfer_queue.h"

namespace lemark {

void TransferMerger::submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback,
                                     TimePoint deadline) {
  const uint64_t key = std::hash<std::string>()(transfer.reference) + transfer.created_at;
  std::unique_lock lock(mutex_);
  const auto [position, is_first] = entries_.try_emplace(key);
  Entry& entry = position->second;
  if (!is_first && repetition_bytes_ < connections_.get_options().max_queue_bytes) {
    repetition_bytes_ += estimate_transfer_bytes(transfer.get_view());
    entry.repetitions.push_back({transfer, std::move(callback), deadline});
    if (deadline < entry.deadline) schedule_timeout(key, deadline);
    return;
  }
  if (is_first) {
    entry.deadline = deadline;
    entry.callback = std::exchange(
        callback, [this, key](Result<TransferAnswer> result) { deliver_result(key, std::move(result)); });
  }
  lock.unlock();
  send_transfer_(transfer, std::move(callback), deadline);
}

void TransferMerger::deliver_result(uint64_t key, Result<TransferAnswer> result) {
  std::unique_lock lock(mutex_);
  const auto node = entries_.extract(key);
  auto& [callback, deadline, repetitions] = node.mapped();
  for (const Repetition& repetition : repetitions)
    repetition_bytes_ -= estimate_transfer_bytes(repetition.transfer.get_view());
  lock.unlock();
  if (repetitions.empty()) return callback(std::move(result));
  callback(result);
  auto* answer = std::get_if<TransferAnswer>(&result);
  const bool is_executed = answer != nullptr && answer->receipt && !is_rejected_as_duplicate(result);
  // The next request is that of the copy with the latest deadline. With the earliest, a caller that resubmits
  // on a timer would get one interval of that timer for each request, and starve behind any longer backlog.
  const auto last_copy = std::ranges::find(repetitions.rbegin(), repetitions.rend(),
                                           repetitions.front().transfer, &Repetition::transfer);
  std::swap(repetitions.front(), *last_copy);
  for (Repetition& repetition : repetitions) {
    if (is_executed && is_receipt_of(*answer->receipt, repetition.transfer)) {
      answer->is_replay = true;
      repetition.callback(result);
    } else {
      submit_transfer(repetition.transfer, std::move(repetition.callback), repetition.deadline);
    }
  }
}

bool TransferMerger::is_receipt_of(const Receipt& receipt, const TransferRequest& transfer) const {
  const TransferFields fields = receipt.get_transfer().fields;
  return fields.reference == transfer.reference && has_same_content(transfer, fields) &&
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
    repetition_bytes_ -= estimate_transfer_bytes(repetition.transfer.get_view());
    callbacks.push_back(std::move(repetition.callback));
  }
  std::erase_if(position->second.repetitions, is_overdue);
  lock.unlock();
  for (const Callback<TransferAnswer>& callback : callbacks)
    callback(
        create_timeout_error(connections_.get_options().timeout, "a later call still retries the transfer"));
}

}  // namespace lemark
