#include "tools/payments/payload_read_queue.h"

namespace lemark {

void PayloadReadQueue::read_payload(LogIndex index, Callback<SignedTransfer> callback) {
  constexpr size_t max_running_read_count = 16;
  std::unique_lock lock(mutex_);
  if (running_read_count_ == max_running_read_count)
    return waiting_reads_.push_back({index, std::move(callback)});
  ++running_read_count_;
  lock.unlock();
  start_read({index, std::move(callback)});
}

void PayloadReadQueue::start_read(Read read) {
  client_.get_signed_transfer_async(
      read.index,
      [self = shared_from_this(), callback = std::move(read.callback)](Result<SignedTransfer> result) {
        self->finish_read(std::get_if<Error>(&result));
        callback(std::move(result));
      });
}

void PayloadReadQueue::finish_read(const Error* error) {
  std::unique_lock lock(mutex_);
  if (error != nullptr || waiting_reads_.empty()) {
    --running_read_count_;
    const auto failed_reads = std::exchange(waiting_reads_, {});
    lock.unlock();
    if (error == nullptr) return;
    for (const Read& read : failed_reads) read.callback(*error);
    return;
  }
  Read read = std::move(waiting_reads_.front());
  waiting_reads_.pop_front();
  lock.unlock();
  start_read(std::move(read));
}

}  // namespace lemark
