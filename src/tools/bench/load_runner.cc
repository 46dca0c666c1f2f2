#include "tools/bench/load_runner.h"

#include <thread>

#include "common/atomic.h"

namespace lemark {
namespace {

// Above this, the run counts a transfer as refused instead of exhausting memory.
constexpr size_t max_unanswered_bytes = size_t{2} << 30;
// The approximate memory of a request, apart from its payload.
constexpr size_t request_overhead_bytes = 512;
// A wakeup costs as much as generating several transfers. Oversleeping counts as latency.
constexpr Duration min_sleep_duration = std::chrono::microseconds(500);

}  // namespace

LoadRunner::LoadRunner(MemberPool& members, Duration timeout, Measurements& measurements)
    : members_(members),
      timeout_(timeout),
      measurements_(measurements),
      receipted_references_(members.get_member_count()) {}

void LoadRunner::send_transfer(Duration offset, ScheduledTransfer transfer) {
  // All transfers of a file are due at once, so their delay says nothing about the generator.
  if (!transfer.is_bulk || get_offset() < offset) wait_for_offset(offset);
  ++measurements_.offered_count;
  const SentTransfer sent{offset,
                          transfer.member_index,
                          transfer.debtor,
                          transfer.creditor,
                          static_cast<int64_t>(transfer.request.amount_minor),
                          transfer.is_bulk};
  if (unanswered_bytes_ > max_unanswered_bytes) {
    ++measurements_.dropped_count;
    return handle_transfer_result(sent, Error(ErrorCode::overloaded, "the load generator's queue is full"));
  }
  const size_t byte_count = request_overhead_bytes + transfer.request.payload.size();
  unanswered_bytes_ += byte_count;
  const auto submit = transfer.is_bulk             ? &MemberPool::submit_bulk_transfer
                      : transfer.has_resolved_time ? &MemberPool::submit_resolved_transfer
                                                   : &MemberPool::submit_transfer;
  (members_.*submit)(transfer.member_index, std::move(transfer.request),
                     [this, sent, byte_count](const Result<TransferAnswer>& result) {
                       handle_transfer_result(sent, result);
                       unanswered_bytes_ -= byte_count;
                     });
}

void LoadRunner::send_balance_read(Duration offset, size_t member_index, const TrackedAccount& account,
                                   ReplicaId replica) {
  wait_for_offset(offset);
  unanswered_bytes_ += request_overhead_bytes;
  const uint64_t min_sequence = account.highest_sequence;
  members_.read_balance(member_index, {account.name, account.currency}, replica,
                        [this, offset, &account, min_sequence](const Result<BalanceAnswer>& result) {
                          const auto* answer = std::get_if<BalanceAnswer>(&result);
                          if (answer != nullptr && answer->sequence < min_sequence) {
                            measurements_.wrong_answers.add_failure(
                                fmt::format("account {} has sequence {} after a receipt with sequence {}",
                                            account.name, answer->sequence, min_sequence));
                          }
                          finish_read(offset, std::get_if<Error>(&result));
                        });
}

void LoadRunner::send_status_read(Duration offset, size_t member_index, StatusQuery query,
                                  bool expect_committed, ReplicaId replica) {
  wait_for_offset(offset);
  unanswered_bytes_ += request_overhead_bytes;
  members_.read_status(
      member_index, std::move(query), replica,
      [this, offset, expect_committed](const Result<TransferAnswer>& result) {
        const auto* answer = std::get_if<TransferAnswer>(&result);
        if (answer != nullptr && expect_committed && answer->status != TransferStatus::committed) {
          measurements_.wrong_answers.add_failure(
              fmt::format("a receipted transfer has status {}", format_status(answer->status)));
        }
        finish_read(offset, std::get_if<Error>(&result));
      });
}

std::string LoadRunner::get_receipted_reference(size_t member_index) {
  const std::lock_guard lock(mutex_);
  return receipted_references_[member_index];
}

void LoadRunner::wait_for_offset(Duration offset) {
  const Duration delay = get_offset() - offset;
  if (delay < Duration::zero()) std::this_thread::sleep_for(std::max(-delay, min_sleep_duration));
  measurements_.schedule_delays.add_sample(delay < Duration::zero() ? get_offset() - offset : delay);
}

Duration LoadRunner::measure_latency(Duration offset, bool is_miss) const {
  return std::max(get_offset() - offset, is_miss ? timeout_ : Duration::zero());
}

void LoadRunner::handle_transfer_result(const SentTransfer& sent, const Result<TransferAnswer>& result) {
  const auto* error = std::get_if<Error>(&result);
  const bool is_miss = error != nullptr || !std::get<TransferAnswer>(result).receipt;
  const Duration latency = measure_latency(sent.offset, is_miss);
  if (sent.is_bulk) {
    measurements_.bulk_latencies.add_sample(latency);
  } else {
    measurements_.get_interval(sent.offset).add_sample(latency);
    measurements_.get_period(sent.offset).latencies.add_sample(latency);
    measurements_.member_latencies[sent.member_index].add_sample(latency);
  }
  if (!is_miss) {
    const Duration receipt_offset = sent.offset + latency;
    ++measurements_.get_period(receipt_offset).receipt_count;
    store_max(measurements_.max_receipt_gap, receipt_offset - measurements_.last_receipt_offset.load());
    store_max(measurements_.last_receipt_offset, receipt_offset);
    return handle_receipt(sent, *std::get<TransferAnswer>(result).receipt);
  }
  measurements_.missed_transfers.add_failure(error != nullptr ? error->what()
                                                              : "the transfer expired or was skipped");
  // The client library reports `overloaded` only for a transfer that it never sent.
  if (error == nullptr || error->get_code() == ErrorCode::overloaded) return;
  if (sent.debtor != nullptr) sent.debtor->uncertain_debit_minor += sent.amount_minor;
  if (sent.creditor != nullptr) sent.creditor->uncertain_credit_minor += sent.amount_minor;
}

void LoadRunner::handle_receipt(const SentTransfer& sent, const Receipt& receipt) {
  const TransferBody transfer = receipt.get_transfer();
  ++measurements_.receipted_count;
  // A thread delivers the receipts of one batch consecutively.
  thread_local Digest last_commitment{};
  if (std::exchange(last_commitment, transfer.signature_commitment) != transfer.signature_commitment) {
    ++measurements_.signature_count;
    const std::lock_guard lock(mutex_);
    receipted_references_[sent.member_index] = transfer.fields.reference;
  }
  if (transfer.result.outcome != Outcome::settled) {
    ++measurements_.rejected_count;
  } else if (is_new_receipt(receipt.get_index())) {
    if (get_account_owner(transfer.fields.creditor_account) != transfer.fields.member)
      ++measurements_.interbank_count;
    if (sent.debtor != nullptr)
      sent.debtor->apply_settlement(-sent.amount_minor, transfer.result.debtor_sequence);
    if (sent.creditor != nullptr) {
      sent.creditor->apply_settlement(sent.amount_minor, transfer.result.creditor_sequence);
    }
  }
}

bool LoadRunner::is_new_receipt(LogIndex index) {
  if (!initial_index_) return true;
  const std::lock_guard lock(mutex_);
  return index > *initial_index_ && receipted_indexes_.insert(index).second;
}

void LoadRunner::finish_read(Duration offset, const Error* error) {
  const bool is_miss = error != nullptr && error->get_code() != ErrorCode::not_found;
  measurements_.read_latencies.add_sample(measure_latency(offset, is_miss));
  if (is_miss) measurements_.missed_reads.add_failure(error->what());
  unanswered_bytes_ -= request_overhead_bytes;
}

}  // namespace lemark
