#include "client/transfer_chain.h"

#include <utility>

#include "api/lost_entries.h"

namespace lemark {

void ChainLink::record_failure(const Error& error) const {
  if (state_ == nullptr || state_->failed_index <= index_ ||
      error.get_code() == ErrorCode::invalid_argument || is_lost_entries_error(error))
    return;
  const std::lock_guard lock(state_->mutex);
  if (state_->failed_index <= index_) return;
  state_->error = {error.get_code(), fmt::format("an earlier transfer has failed: {}", error.what())};
  state_->failed_index = index_;
}

Error ChainLink::create_stop_error() const {
  const std::lock_guard lock(state_->mutex);
  return state_->error.value();
}

void ChainLink::begin_barrier() const {
  const std::lock_guard lock(state_->mutex);
  state_->defers_calls = state_->has_barrier = true;
}

void ChainLink::end_barrier() const {
  std::unique_lock lock(state_->mutex);
  state_->has_barrier = false;
  if (std::exchange(state_->is_starting_calls, true)) return;
  while (!state_->has_barrier && !state_->deferred_calls.empty()) {
    std::function<void()> start_call = std::move(state_->deferred_calls.front());
    state_->deferred_calls.pop_front();
    lock.unlock();
    std::exchange(start_call, nullptr)();
    lock.lock();
  }
  state_->is_starting_calls = false;
  state_->defers_calls = state_->has_barrier;
}

void ChainLink::defer_call(std::function<void()> start_call) const {
  std::unique_lock lock(state_->mutex);
  if (state_->defers_calls) return state_->deferred_calls.push_back(std::move(start_call));
  lock.unlock();
  start_call();
}

}  // namespace lemark
