#pragma once

#include <map>

#include "server/send_queue.h"
#include "server/task_loop.h"
#include "transport/peer_transport.h"

namespace lemark {

// Holds deferred control messages until the next one to their peer, or their deadline. Runs on `loop`.
class MessageCoalescer {
 public:
  MessageCoalescer(TaskLoop& loop, PeerTransport& transport) : loop_(loop), transport_(transport) {}

  void send_message(ReplicaId peer, Channel channel, Bytes head, SharedBytes tail, FormatVersion version);
  void defer_message(ReplicaId peer, Bytes message, Duration max_delay);

 private:
  using Clock = std::chrono::steady_clock;

  struct DeferredMessages {
    std::vector<Bytes> messages;
    Clock::time_point deadline;
  };

  void send_overdue_messages();
  // These two are thread-safe.
  void perform_write(const PeerWrite& write);
  uint64_t get_connection_generation(ReplicaId peer) const {
    return transport_.get_counters().connection_generations.at(peer);
  }

  TaskLoop& loop_;
  PeerTransport& transport_;
  std::map<ReplicaId, DeferredMessages> deferred_messages_;
  bool is_timer_scheduled_ = false;
  SendQueue send_queue_{[this](const PeerWrite& write) { perform_write(write); }};
};

}  // namespace lemark
