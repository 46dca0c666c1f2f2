#pragma once

#include <deque>

#include "runtime/environment.h"
#include "server/worker_pool.h"

namespace lemark {

// The arguments of PeerTransport::send_message.
struct PeerWrite {
  ReplicaId peer = 0;
  Channel channel = Channel::control;
  FormatVersion version = min_peer_protocol_version;
  uint64_t connection_generation = 0;  // When the replica sent the messages.
  std::vector<Bytes> earlier_messages;
  Bytes head;
  SharedBytes tail;
};

// Encrypting and writing its messages takes a tenth of the replica thread, which limits the throughput, but a
// handoff delays each message. So another thread sends them only during a backlog
// (journal/replica-thread.md). The control messages that wait for that thread share one write per peer.
class SendQueue {
 public:
  explicit SendQueue(std::function<void(const PeerWrite&)> perform_write)
      : perform_write_(std::move(perform_write)) {}

  // One thread makes these calls. The messages to one peer on one channel keep their order.
  void send_messages(PeerWrite write, bool has_backlog);

 private:
  bool try_merge_write(PeerWrite& write);
  void perform_queued_writes();

  const std::function<void(const PeerWrite&)> perform_write_;
  std::mutex mutex_;
  std::deque<PeerWrite> writes_;
  bool is_thread_active_ = false;
  WorkerPool thread_{"sender", 1, ThreadClass::relay};
};

}  // namespace lemark
