#include "client/transfer_chain.h"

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

}  // namespace lemark
