#include "server/message_coalescer.h"

namespace lemark {

void MessageCoalescer::send_message(ReplicaId peer, Channel channel, const Bytes& head, SharedBytes tail,
                                    FormatVersion version) {
  std::vector<Bytes> earlier_messages;
  // A message of a later version may be dropped, along with those in its write.
  if (channel == Channel::control && version == min_peer_protocol_version)
    earlier_messages.swap(deferred_messages_[peer].messages);
  transport_.send_message(peer, channel, head, std::move(tail), earlier_messages, version);
}

void MessageCoalescer::defer_message(ReplicaId peer, Bytes message, Duration max_delay) {
  auto& [messages, deadline] = deferred_messages_[peer];
  if (messages.empty()) deadline = Clock::now() + max_delay;
  messages.push_back(std::move(message));
  if (!is_timer_scheduled_) send_overdue_messages();
}

void MessageCoalescer::send_overdue_messages() {
  const Clock::time_point now = Clock::now();
  Clock::time_point next_deadline = Clock::time_point::max();
  for (auto& [peer, deferred] : deferred_messages_) {
    if (deferred.messages.empty()) continue;
    if (deferred.deadline > now) {
      next_deadline = std::min(next_deadline, deferred.deadline);
      continue;
    }
    const Bytes last_message = std::move(deferred.messages.back());
    deferred.messages.pop_back();
    send_message(peer, Channel::control, last_message, {}, min_peer_protocol_version);
  }
  is_timer_scheduled_ = next_deadline != Clock::time_point::max();
  if (is_timer_scheduled_) loop_.schedule_task(next_deadline - now, [this] { send_overdue_messages(); });
}

}  // namespace lemark
