#include "server/message_coalescer.h"

namespace lemark {

void MessageCoalescer::send_message(ReplicaId peer, Channel channel, Bytes head, SharedBytes tail,
                                    FormatVersion version) {
  if (peer >= max_replica_count) return;
  PeerWrite write{peer, channel,         version,        get_connection_generation(peer),
                  {},   std::move(head), std::move(tail)};
  // A message of a later version may be dropped, along with those in its write.
  if (channel == Channel::control && version == min_peer_protocol_version)
    write.earlier_messages.swap(deferred_messages_[peer].messages);
  send_queue_.send_messages(std::move(write), loop_.has_backlog());
}

void MessageCoalescer::perform_write(const PeerWrite& write) {
  // CheckpointSurvey has not verified a connection that has opened meanwhile.
  if (write.channel == Channel::control &&
      write.connection_generation != get_connection_generation(write.peer))
    return;
  transport_.send_message(write.peer, write.channel, write.head, write.tail, write.earlier_messages,
                          write.version);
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
    Bytes last_message = std::move(deferred.messages.back());
    deferred.messages.pop_back();
    send_message(peer, Channel::control, std::move(last_message), {}, min_peer_protocol_version);
  }
  is_timer_scheduled_ = next_deadline != Clock::time_point::max();
  if (is_timer_scheduled_) loop_.schedule_task(next_deadline - now, [this] { send_overdue_messages(); });
}

}  // namespace lemark
