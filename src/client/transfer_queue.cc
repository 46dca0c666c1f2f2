#include "client/transfer_queue.h"

namespace lemark {
namespace {

// Covers the fixed-width fields and the length prefixes of a transfer, and its bookkeeping in the client.
constexpr size_t transfer_overhead_bytes = 128;
// Leaves room for the batch's header.
constexpr size_t max_batch_transfer_bytes = max_batch_bytes - 1024;

}  // namespace

size_t estimate_transfer_bytes(const Transfer& transfer) {
  return transfer_overhead_bytes + transfer.reference.size() + transfer.debtor_account.size() +
         transfer.creditor_account.size() + transfer.payload.size();
}

bool TransferQueue::push_transfer(QueuedTransfer& transfer) {
  const size_t byte_count = estimate_transfer_bytes(transfer.request.get_view());
  const std::lock_guard lock(mutex_);
  if (unanswered_bytes_ > 0 && unanswered_bytes_ + byte_count > options_.max_queue_bytes) {
    throw_error(ErrorCode::overloaded, "the client holds {} bytes of unanswered transfers; the limit is {}",
                unanswered_bytes_, options_.max_queue_bytes);
  }
  unanswered_bytes_ += byte_count;
  waiting_bytes_ += byte_count;
  transfers_.push_back(std::move(transfer));
  return transfers_.size() == 1 || transfers_.size() == options_.max_batch_size;
}

std::vector<QueuedTransfer> TransferQueue::take_batch(bool accept_partial) {
  const std::lock_guard lock(mutex_);
  if (!accept_partial && transfers_.size() < options_.max_batch_size &&
      waiting_bytes_ <= max_batch_transfer_bytes)
    return {};
  size_t count = 0;
  size_t byte_count = 0;
  for (; count < std::min(transfers_.size(), options_.max_batch_size); ++count) {
    byte_count += estimate_transfer_bytes(transfers_[count].request.get_view());
    if (byte_count > max_batch_transfer_bytes) return take_transfers(count);
  }
  return take_transfers(count);
}

std::vector<QueuedTransfer> TransferQueue::take_overdue_transfers(TimePoint time) {
  const std::lock_guard lock(mutex_);
  size_t count = 0;
  while (count < transfers_.size() && transfers_[count].deadline <= time) ++count;
  return take_transfers(count);
}

bool TransferQueue::has_overdue_transfer(TimePoint time) const {
  const std::lock_guard lock(mutex_);
  return !transfers_.empty() && transfers_.front().deadline <= time;
}

void TransferQueue::release_bytes(size_t byte_count) {
  const std::lock_guard lock(mutex_);
  unanswered_bytes_ -= byte_count;
}

bool TransferQueue::is_empty() const {
  const std::lock_guard lock(mutex_);
  return transfers_.empty();
}

std::vector<QueuedTransfer> TransferQueue::take_transfers(size_t count) {
  const auto end = transfers_.begin() + static_cast<ptrdiff_t>(count);
  std::vector<QueuedTransfer> transfers(std::move_iterator(transfers_.begin()), std::move_iterator{end});
  transfers_.erase(transfers_.begin(), end);
  for (const QueuedTransfer& transfer : transfers)
    waiting_bytes_ -= estimate_transfer_bytes(transfer.request.get_view());
  return transfers;
}

}  // namespace lemark
