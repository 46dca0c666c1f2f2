#include "client/transfer_queue.h"

#include "operations/operation_table.h"

namespace lemark {
namespace {

// Covers the fixed-width fields, the length prefixes and the condition of a transfer.
constexpr size_t transfer_overhead_bytes = 128;
// At this size a signature is a small part of the cost, and a larger batch would take longer at each stage.
constexpr size_t full_batch_bytes = size_t{256} << 10;
// An external key makes few signatures a second, so the size of a batch limits the throughput.
constexpr size_t external_full_batch_bytes = max_batch_bytes * 3 / 4;
static_assert(external_full_batch_bytes + 2 * max_payload_bytes <= max_batch_bytes);
// Bounds the time for which one call of take_copies holds the lock.
constexpr size_t max_taken_copy_count = 256;

}  // namespace

size_t estimate_transfer_bytes(const Transfer& transfer) {
  return transfer_overhead_bytes + transfer.reference.size() + transfer.debtor_account.size() +
         transfer.creditor_account.size() + transfer.payload.size();
}

void TransferCall::deliver_result(Result<TransferAnswer> result) noexcept {
  if (is_answered()) return;
  const auto* answer = std::get_if<TransferAnswer>(&result);
  const bool is_final = answer != nullptr && answer->receipt && !answer->is_open();
  transfer.release_entry(is_final ? &*answer->receipt : nullptr, is_final && !answer->is_replay);
  take_callback()(std::move(result));
}

void TransferCall::fail_call(const Error& error) noexcept {
  if (is_answered()) return;
  if (relations.extend_request) relations.extend_request(error, TimePoint::max());
  relations.link.record_failure(error);
  deliver_result(error);
}

Callback<TransferAnswer> TransferCall::take_callback() {
  transfer = {};
  return std::exchange(callback, nullptr);
}

TransferQueue::TransferQueue(std::string member, const ClientOptions& options, bool has_external_key)
    : member_(std::move(member)),
      options_(options),
      full_batch_bytes_(has_external_key ? external_full_batch_bytes : full_batch_bytes) {}

Result<bool> TransferQueue::push_transfer(const Transfer& transfer, const TransferCondition& condition,
                                          TransferCall& call, TimePoint deadline) {
  const size_t byte_count = estimate_transfer_bytes(transfer);
  std::unique_lock lock(mutex_);
  if (is_full(byte_count)) {
    lock.unlock();
    return create_full_error();
  }
  const bool was_empty = batches_.empty();
  const bool was_ready = !was_empty && is_first_batch_ready();
  call.number = ++call_count_;
  append_transfer(batches_, transfer, condition, std::move(call), deadline);
  return was_empty || (!was_ready && is_first_batch_ready());
}

bool TransferQueue::is_full(size_t byte_count) const {
  return unanswered_bytes_ > 0 && unanswered_bytes_ + byte_count > options_.max_queue_bytes;
}

Error TransferQueue::create_full_error() const {
  return {ErrorCode::overloaded,
          fmt::format("the client holds too many bytes of unanswered transfers; the limit is {}",
                      options_.max_queue_bytes)};
}

void TransferQueue::append_transfer(std::deque<TransferBatch>& batches, const Transfer& transfer,
                                    const TransferCondition& condition, TransferCall call,
                                    TimePoint deadline) {
  const size_t byte_count = estimate_transfer_bytes(transfer);
  if (batches.empty() || batches.back().calls.size() == options_.max_batch_size ||
      batches.back().byte_count >= full_batch_bytes_ ||
      std::chrono::abs(deadline - batches.back().first_deadline) > max_deadline_extension) {
    size_t expected_bytes = batches.empty() ? last_batch_bytes_ * 3 / 2 : batches.back().byte_count;
    if (options_.max_batch_size == 1) expected_bytes = byte_count;
    batches.push_back({.builder = {member_, expected_bytes}, .first_deadline = deadline});
  }
  TransferBatch& batch = batches.back();
  batch.builder.add_transfer(transfer, condition);
  batch.calls.push_back(std::move(call));
  batch.byte_count += byte_count;
  batch.has_checked_transfer |=
      condition.is_checked || get_operation_definition(transfer.operation).is_command;
  batch.max_created_at = std::max(batch.max_created_at, transfer.created_at);
  batch.deadline = std::max(batch.deadline, deadline);
  queued_bytes_ += byte_count;
  unanswered_bytes_ += byte_count;
}

Result<bool> TransferQueue::push_copy(TransferCopy& copy) {
  std::unique_lock lock(mutex_);
  if (is_full(transfer_overhead_bytes)) {
    lock.unlock();
    return create_full_error();
  }
  copy.number = ++call_count_;
  copies_.push_back(std::move(copy));
  unanswered_bytes_ += transfer_overhead_bytes;
  return copies_.size() == 1;
}

bool TransferQueue::is_first_copy_due() const {
  return !copies_.empty() &&
         (batches_.empty() || copies_.front().number < batches_.front().calls.back().number);
}

std::vector<TransferCopy> TransferQueue::take_copies(
    const std::function<bool(const TransferCopy&)>& should_take) {
  std::vector<TransferCopy> copies;
  const std::lock_guard lock(mutex_);
  for (; copies.size() < max_taken_copy_count && is_first_copy_due() && should_take(copies_.front());
       copies_.pop_front()) {
    if (copies_.size() > OpenTransfers::prefetch_distance)
      copies_[OpenTransfers::prefetch_distance].transfer.prefetch_entry();
    copies_.front().transfer.prefetch_receipt();
    copies.push_back(std::move(copies_.front()));
  }
  unanswered_bytes_ -= copies.size() * transfer_overhead_bytes;
  return copies;
}

void TransferQueue::insert_copies(std::vector<TransferCopy> copies) {
  if (copies.empty()) return;
  std::deque<TransferBatch> merged_batches;
  auto next_copy = copies.begin();
  const auto append_copies = [&](uint64_t end_number) {
    for (; next_copy != copies.end() && next_copy->number < end_number; ++next_copy) {
      const auto& [request, condition] = *next_copy->transfer.find_content();
      append_transfer(merged_batches, request.get_view(), condition,
                      {std::move(next_copy->callback),
                       {.extend_request = std::move(next_copy->extend_request)},
                       std::move(next_copy->transfer),
                       next_copy->number},
                      next_copy->deadline);
    }
  };
  const std::lock_guard lock(mutex_);
  if (!batches_.empty()) {
    TransferBatch batch = pop_batch();
    unanswered_bytes_ -= batch.byte_count;
    auto next_call = batch.calls.begin();
    batch.builder.remove_transfers([&](const Transfer& transfer, const TransferCondition& condition) {
      append_copies(next_call->number);
      append_transfer(merged_batches, transfer, condition, std::move(*next_call++), batch.deadline);
      return true;
    });
  }
  append_copies(UINT64_MAX);
  batches_.insert(batches_.begin(), std::move_iterator(merged_batches.begin()),
                  std::move_iterator(merged_batches.end()));
}

bool TransferQueue::is_first_batch_ready() const {
  const TransferBatch& batch = batches_.front();
  return batches_.size() > 1 || batch.calls.size() == options_.max_batch_size ||
         batch.byte_count >= full_batch_bytes_;
}

std::optional<TransferBatch> TransferQueue::take_batch(
    bool accept_partial, const std::function<bool(const TransferBatch&)>& should_wait) {
  const std::lock_guard lock(mutex_);
  if (batches_.empty() || is_first_copy_due() || (!accept_partial && !is_first_batch_ready()))
    return std::nullopt;
  if (should_wait && should_wait(batches_.front())) return std::nullopt;
  return pop_batch();
}

std::optional<TransferBatch> TransferQueue::take_overdue_batch(TimePoint time) {
  const std::lock_guard lock(mutex_);
  if (batches_.empty() || is_first_copy_due() || batches_.front().deadline > time) return std::nullopt;
  return pop_batch();
}

TransferBatch TransferQueue::pop_batch() {
  TransferBatch batch = std::move(batches_.front());
  batches_.pop_front();
  last_batch_bytes_ = batch.byte_count;
  queued_bytes_ -= batch.byte_count;
  return batch;
}

void TransferQueue::release_bytes(size_t byte_count) {
  const std::lock_guard lock(mutex_);
  unanswered_bytes_ -= byte_count;
}

size_t TransferQueue::get_queued_bytes() const {
  const std::lock_guard lock(mutex_);
  return queued_bytes_;
}

bool TransferQueue::is_empty() const {
  const std::lock_guard lock(mutex_);
  return batches_.empty() && copies_.empty();
}

size_t TransferQueue::get_batch_count() const {
  const std::lock_guard lock(mutex_);
  return batches_.size();
}

}  // namespace lemark
