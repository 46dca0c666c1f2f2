#pragma once

#include "transport/connection.h"
#include "transport/hello.h"
#include "transport/peer_transport.h"

namespace lemark {

// Passes on the input of authenticated connections. A peer sends on one connection per channel at a time,
// which either side may have opened. Thread-safe. `counters` must outlive it.
class PeerInbox {
 public:
  // The input of one connection. Only that connection's thread uses it.
  class Input {
   public:
    Input(PeerInbox& inbox, ReplicaId peer, Channel channel)
        : inbox_(inbox), peer_(peer), channel_(channel) {}

    void handle_message(SharedBytes message, std::shared_ptr<void> credit);
    // See Connection::Handlers::handle_partial_input.
    void handle_partial_input(size_t byte_count, bool is_new_message);
    void handle_close(bool reports_disconnect);
    bool has_received_message() const { return has_received_message_; }
    std::pair<ReplicaId, Channel> get_source() const { return {peer_, channel_}; }

   private:
    PeerInbox& inbox_;
    const ReplicaId peer_;
    const Channel channel_;
    bool has_received_message_ = false;
    bool has_partial_message_ = false;
  };

  PeerInbox(TransportHandlers handlers, TransportCounters& counters)
      : handlers_(std::move(handlers)), counters_(counters) {}

  const TransportHandlers& get_handlers() const { return handlers_; }
  PartialMessage get_partial_message(ReplicaId peer, Channel channel) const {
    return partial_messages_.at(peer).at(static_cast<size_t>(channel));
  }

 private:
  const TransportHandlers handlers_;
  TransportCounters& counters_;
  std::array<std::array<std::atomic<PartialMessage>, channel_count>, max_replica_count> partial_messages_{};
};

}  // namespace lemark
