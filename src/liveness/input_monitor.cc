#include "liveness/input_monitor.h"

#include "runtime/timeouts.h"

namespace lemark {

ReplicaSet InputMonitor::get_slow_senders() const {
  const Duration now = runtime_.get_time();
  ReplicaSet senders = 0;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (now < inputs_[peer][static_cast<size_t>(Channel::frames)].slow_deadline)
      senders |= to_replica_set(peer);
  }
  return senders;
}

void InputMonitor::sample_input(ReplicaId peer, Channel channel) {
  Input& input = inputs_[peer][static_cast<size_t>(channel)];
  const PartialMessage message = runtime_.environment.get_partial_message(peer, channel);
  if (Total& total = totals_[peer]; channel == Channel::frames)
    total.received_bytes = std::max(total.received_bytes, total.completed_bytes + message.received_bytes);
  const Duration now = runtime_.get_time();
  if (message.sequence != input.message.sequence || message.received_bytes == 0) {
    input.message = message;
    input.start_time = now;
  } else if (message.received_bytes >= input.message.received_bytes + min_progress_bytes) {
    input.message = message;
    input.progress_time = now;
    if (now - input.start_time > runtime_.options.heartbeat_interval)
      input.slow_deadline = now + runtime_.options.election_timeout * timeouts::slow_sender_duration;
  }
}

void InputMonitor::handle_tick() {
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    sample_input(peer, Channel::frames);
    sample_input(peer, Channel::bulk);
  }
}

}  // namespace lemark
