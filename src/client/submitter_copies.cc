// The part of Submitter that answers a call with another client's receipt, or lets it wait for one.

#include "client/original_transfer.h"
#include "client/receipt_validity_cache.h"
#include "client/submitter.h"

namespace lemark {
namespace {

// While another client has the next transfer in flight.
constexpr Duration copy_check_interval = std::chrono::milliseconds(5);

TransferAnswer create_shared_answer(const OpenTransfers::Handle& transfer) {
  return {TransferStatus::committed, transfer.get_receipt_id(), *transfer.find_receipt(), /*is_replay=*/true};
}

// An exception of the callback must not pass for an error in a response.
void deliver_copy_result(TransferCopy& copy, Result<TransferAnswer> result) noexcept {
  copy.transfer = {};
  std::exchange(copy.callback, nullptr)(std::move(result));
}

}  // namespace

uint64_t Submitter::compute_transfer_key(std::string_view reference) const {
  return OpenTransfers::compute_key(connections_.get_name(), connections_.get_key().get_public_key(),
                                    reference);
}

bool Submitter::try_submit_copy(const TransferRequest& transfer, const TransferCondition& condition,
                                Callback<TransferAnswer>& callback, TimePoint deadline,
                                CallRelations& relations) {
  OpenTransfers& transfers = connections_.get_context().get_open_transfers();
  if (!options_.shares_requests || !transfers.is_enabled() || !callback || relations.link) return false;
  OpenTransfers::Handle handle =
      transfers.find_transfer(compute_transfer_key(transfer.reference), transfer.created_at);
  if (!handle || handle.get_owner() == this) return false;
  if (handle.find_content() == nullptr) {
    if (!describe_failure([&] { validate_transfer(transfer.get_view(), condition); }).empty()) return false;
    handle.set_content({transfer, condition});
  }
  if (handle.find_content()->request != transfer) return false;
  TransferCopy copy{std::move(callback), std::move(relations.extend_request), std::move(handle), deadline};
  const Result<bool> needs_wakeup = queue_.push_copy(copy);
  if (const auto* error = std::get_if<Error>(&needs_wakeup)) {
    copy.callback(*error);
  } else if (std::get<bool>(needs_wakeup)) {
    connections_.get_executor().post_task([this] { advance_state(); });
  }
  return true;
}

std::optional<TransferBatch> Submitter::take_queued_batch(TimePoint now) {
  bool is_waiting = false;
  const auto should_take_copy = [&](const TransferCopy& copy) {
    is_waiting = should_await_request(copy.transfer, copy.deadline - options_.timeout, now);
    return !is_waiting;
  };
  const auto should_wait = [&](const TransferBatch& batch) {
    is_waiting = std::ranges::any_of(batch.calls, [&](const TransferCall& call) {
      return should_await_request(call.transfer, batch.first_deadline - options_.timeout, now);
    });
    return is_waiting;
  };
  for (; !is_slice_over_; check_time_slice()) {
    if (auto copies = queue_.take_copies(std::ref(should_take_copy)); !copies.empty()) {
      copy_delay_.finish_wait(now);
      encode_copies(std::move(copies));
      continue;
    }
    auto batch = queue_.take_batch(now >= get_next_partial_time(), std::ref(should_wait));
    if (!batch) break;
    copy_delay_.finish_wait(now);
    deliver_shared_receipts(*batch);
    if (!batch->calls.empty()) return batch;
  }
  if (is_waiting) schedule_wakeup(now + copy_check_interval);
  return std::nullopt;
}

// Until the resend time, the wait leaves this client no further behind its calls than the other one is. And
// an origin with a queue or a stall would answer a copy no sooner. Only the remaining waits have a limit.
bool Submitter::should_await_request(const OpenTransfers::Handle& transfer, TimePoint submission_time,
                                     TimePoint now) {
  if (!transfer.is_in_flight()) return false;
  const bool is_copy_useless = now < transfer.get_resend_time(submission_time) || window_.is_congested(now) ||
                               window_.is_silent(CopyDelay::max_delay, now);
  return copy_delay_.should_wait(submission_time, is_copy_useless, now) || is_copy_useless;
}

void Submitter::deliver_answered_copies() {
  const auto is_answered = [this](const TransferCopy& copy) {
    return copy.transfer.find_content_receipt(connections_.get_name()) != nullptr;
  };
  for (; !is_slice_over_; check_time_slice()) {
    std::vector<TransferCopy> copies = queue_.take_copies(is_answered);
    if (copies.empty()) return;
    encode_copies(std::move(copies));
  }
}

void Submitter::encode_copies(std::vector<TransferCopy> copies) {
  deliver_shared_receipts(copies);
  for (TransferCopy& copy : copies) {
    copy.callback =
        wrap_callback_(copy.transfer.find_content()->request, std::move(copy.callback), copy.deadline);
  }
  queue_.insert_copies(std::move(copies));
}

bool Submitter::abandon_copies(TimePoint time, const std::function<Error()>& create_error) {
  const auto is_overdue = [time](const TransferCopy& copy) { return copy.deadline <= time; };
  std::optional<Error> error;
  while (true) {
    std::vector<TransferCopy> copies = queue_.take_copies(is_overdue);
    if (copies.empty()) return error.has_value();
    deliver_shared_receipts(copies);
    for (TransferCopy& copy : copies) {
      if (!error) error = create_error();
      if (!copy.extend_request || !copy.extend_request(*error, time)) deliver_copy_result(copy, *error);
    }
    std::erase_if(copies, std::mem_fn(&TransferCopy::is_answered));
    encode_copies(std::move(copies));
  }
}

void Submitter::deliver_shared_receipts(std::vector<TransferCopy>& copies) {
  ReceiptValidityCache validity(connections_.get_context());
  for (TransferCopy& copy : copies) {
    const Receipt* receipt = copy.transfer.find_content_receipt(connections_.get_name());
    if (receipt == nullptr || !validity.is_receipt_valid(*receipt)) continue;
    deliver_copy_result(copy, create_shared_answer(copy.transfer));
  }
  // A client without a request of its own has no reason to suspect its origin.
  if (std::erase_if(copies, std::mem_fn(&TransferCopy::is_answered)) > 0 && batches_.empty())
    stream_.record_receipt();
}

void Submitter::deliver_shared_receipts(TransferBatch& batch) {
  if (std::ranges::none_of(batch.calls, &OpenTransfers::Handle::find_receipt, &TransferCall::transfer))
    return;
  auto next_call = batch.calls.begin();
  batch.builder.remove_transfers([&](const Transfer& transfer, const TransferCondition& /*condition*/) {
    TransferCall& call = *next_call++;
    const Receipt* receipt = call.transfer.find_receipt();
    if (receipt == nullptr || !is_replay_receipt(*receipt, connections_.get_name(), transfer) ||
        !connections_.get_context().is_receipt_valid(*receipt))
      return false;
    const size_t byte_count = estimate_transfer_bytes(transfer);
    batch.byte_count -= byte_count;
    queue_.release_bytes(byte_count);
    call.deliver_result(create_shared_answer(call.transfer));
    if (batches_.empty()) stream_.record_receipt();
    return true;
  });
  std::erase_if(batch.calls, std::mem_fn(&TransferCall::is_answered));
}

}  // namespace lemark
