#include "transport/peer_inbox.h"

namespace lemark {

void PeerInbox::Input::handle_message(SharedBytes message, std::shared_ptr<void> credit) {
  has_received_message_ = true;
  inbox_.counters_.received_bytes += message.size();
  inbox_.handlers_.handle_message(peer_, channel_, std::move(message), std::move(credit));
}

void PeerInbox::Input::handle_partial_input(size_t byte_count, bool is_new_message) {
  // The keepalives of the idle connection must not hide a message that is arriving on the other one.
  if (!std::exchange(has_partial_message_, byte_count > 0) && byte_count == 0) return;
  auto& message = inbox_.partial_messages_.at(peer_).at(static_cast<size_t>(channel_));
  message.store({.sequence = message.load().sequence + (is_new_message ? 1 : 0),
                 .received_bytes = static_cast<uint32_t>(byte_count)},
                std::memory_order_relaxed);
}

void PeerInbox::Input::handle_close(bool reports_disconnect) {
  handle_partial_input(0, /*is_new_message=*/true);
  if (reports_disconnect && channel_ == Channel::control) inbox_.handlers_.handle_disconnect(peer_);
}

}  // namespace lemark
