#include "client/transfer_merger.h"

namespace lemark {
namespace {

bool is_receipt_of(const Receipt& receipt, const TransferRequest& transfer) {
  const TransferFields fields = receipt.get_transfer().fields;
  return fields == TransferFields{fields.member,
                                  transfer.operation,
                                  transfer.reference,
                                  transfer.created_at,
                                  transfer.debtor_account,
                                  transfer.creditor_account,
                                  transfer.amount_minor,
                                  transfer.currency,
                                  compute_sha256({to_byte_view(transfer.payload)})};
}

}  // namespace

void TransferMerger::submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback,
                                     TimePoint deadline) {
  const uint64_t key = std::hash<std::string>()(transfer.reference) + transfer.created_at;
  std::unique_lock lock(mutex_);
  const auto [position, is_first] = entries_.try_emplace(key);
  if (!is_first && repetition_bytes_ < max_bytes_) {
    repetition_bytes_ += estimate_transfer_bytes(transfer.get_view());
    return position->second.repetitions.push_back({transfer, std::move(callback), deadline});
  }
  if (is_first) {
    position->second.callback = std::exchange(
        callback, [this, key](Result<TransferAnswer> result) { deliver_result(key, std::move(result)); });
  }
  lock.unlock();
  send_transfer_(transfer, std::move(callback), deadline);
}

void TransferMerger::deliver_result(uint64_t key, Result<TransferAnswer> result) {
  std::unique_lock lock(mutex_);
  const auto node = entries_.extract(key);
  auto& [callback, repetitions] = node.mapped();
  for (const Repetition& repetition : repetitions)
    repetition_bytes_ -= estimate_transfer_bytes(repetition.transfer.get_view());
  lock.unlock();
  if (repetitions.empty()) return callback(std::move(result));
  callback(result);
  auto* answer = std::get_if<TransferAnswer>(&result);
  const bool is_executed = answer != nullptr && answer->receipt && !is_rejected_as_duplicate(result);
  for (Repetition& repetition : repetitions) {
    if (is_executed && is_receipt_of(*answer->receipt, repetition.transfer)) {
      answer->is_replay = true;
      repetition.callback(result);
    } else {
      submit_transfer(repetition.transfer, std::move(repetition.callback), repetition.deadline);
    }
  }
}

}  // namespace lemark
