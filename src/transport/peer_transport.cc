#include "transport/peer_transport.h"

#include <spdlog/spdlog.h>

#include "transport/peer_link.h"
#include "transport/peer_listener.h"

namespace lemark {
namespace {

// The keepalives of 64 replicas would be 160,000 packets a second, and their 12,000 handshakes at a start
// outlast the timeout. With this limit, keepalives remain frequent enough for a peer whose factor is 1.
int get_timeout_factor(const Configuration& configuration) {
  constexpr int replicas_per_step = 16;
  constexpr int max_factor = 3;
  return std::clamp(static_cast<int>(configuration.replicas.size()) / replicas_per_step, 1, max_factor);
}

// The limit on a connection's unsent messages, and on its received but unhandled ones.
constexpr size_t max_queue_bytes = size_t{32} << 20;

}  // namespace

class PeerTransport::State {
 public:
  State(TransportOptions options, ReplicaId id, const SigningKey& key, TransportHandlers handlers)
      : options_(std::move(options)),
        id_(id),
        inbox_(std::move(handlers), counters_),
        tls_context_(create_tls_context(key)),
        threads_("transport", options_.thread_count),
        listener_(threads_, tls_context_, options_.listen_address, inbox_, counters_) {}
  ~State() { threads_.stop_threads(); }

  void apply_configuration(const std::shared_ptr<const Configuration>& configuration) {
    listener_.apply_configuration(configuration, get_connection_options(*configuration, Channel::control));
    const std::scoped_lock lock(mutex_);
    configuration_ = configuration;
    update_links();
  }

  void connect_removed_replicas(const std::vector<ReplicaRecord>& replicas) {
    const std::scoped_lock lock(mutex_);
    auto previous_links = std::exchange(notice_links_, {});
    for (const ReplicaRecord& replica : replicas) {
      auto previous = previous_links.extract(replica.public_key);
      notice_links_[replica.public_key] =
          previous ? std::move(previous.mapped()) : start_notice_link(replica);
    }
    for (const auto& [key, link] : previous_links) {
      if (link) link->stop_link();
    }
  }

  void send_removal_notice(const PublicKey& replica_key, const Bytes& head, SharedBytes tail) {
    const std::scoped_lock lock(mutex_);
    const auto entry = notice_links_.find(replica_key);
    if (entry == notice_links_.end() || !entry->second) return;
    Bytes prefix;
    append_message_prefix(prefix, head, tail.size());
    entry->second->send_message(std::move(prefix), std::move(tail), min_peer_protocol_version);
  }

  void send_message(ReplicaId peer, Channel channel, const Bytes& head, SharedBytes tail,
                    std::span<const Bytes> earlier_messages, FormatVersion version) {
    const size_t size = head.size() + tail.size();
    if (size > get_max_message_bytes(channel)) {
      ++counters_.dropped_message_count;
      return spdlog::error("dropped a message of {} bytes to r{}: the {} channel's limit is {} bytes", size,
                           peer, get_channel_name(channel), get_max_message_bytes(channel));
    }
    const std::scoped_lock lock(mutex_);
    if (peer >= max_replica_count || !get_link(peer, channel)) return;
    Bytes prefix;
    for (const Bytes& message : earlier_messages) append_message_prefix(prefix, message, 0);
    append_message_prefix(prefix, head, tail.size());
    get_link(peer, channel)->send_message(std::move(prefix), std::move(tail), version);
  }

  ReplicaSet get_connected_peers() {
    const std::scoped_lock lock(mutex_);
    ReplicaSet peers = 0;
    for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
      if (std::ranges::all_of(links_[peer], [](const auto& link) { return link && link->is_connected(); })) {
        peers |= to_replica_set(peer);
      }
    }
    return peers;
  }

  FormatVersion get_announced_version(ReplicaId replica) const {
    return replica == id_ ? max_format_version : listener_.get_announced_version(replica);
  }

  PartialMessage get_partial_message(ReplicaId peer, Channel channel) const {
    return inbox_.get_partial_message(peer, channel);
  }

  const TransportCounters& get_counters() const { return counters_; }

 private:
  std::shared_ptr<PeerLink>& get_link(ReplicaId peer, Channel channel) {
    return links_[peer][static_cast<size_t>(channel)];
  }

  Connection::Options get_connection_options(const Configuration& configuration, Channel channel) const {
    return {.hello = encode_hello({.origin = configuration.origin, .sender = id_, .channel = channel},
                                  configuration.number),
            .timeout = options_.peer_timeout * get_timeout_factor(configuration),
            .max_queue_bytes = max_queue_bytes,
            .congestion_deadline = congestion_deadline_};
  }

  std::optional<PeerLink::Target> find_target(const Configuration& configuration, ReplicaId peer,
                                              Channel channel) const {
    const ReplicaRecord* record = configuration.find_replica(peer);
    if (record == nullptr || peer == id_) return std::nullopt;
    const std::string& address = options_.get_peer_address(*record);
    if (options_.is_address_allowed && !options_.is_address_allowed(address)) {
      spdlog::warn("no {} connection to r{}: its address {} is not allowed", get_channel_name(channel), peer,
                   address);
      return std::nullopt;
    }
    return PeerLink::Target{peer, channel, address, record->public_key};
  }

  void handle_outgoing_hello(Channel channel, const Hello& hello, ByteView encoded) {
    // A peer announces its version in both directions, so one of them may be broken or open later.
    listener_.record_announced_version(hello);
    const auto number = parse_hello_configuration_number(encoded);
    const auto& handle_peer_configuration = inbox_.get_handlers().handle_peer_configuration;
    if (channel == Channel::bulk && number && handle_peer_configuration)
      handle_peer_configuration(hello.sender, *number);
  }

  // Returns nullptr if the address is not allowed.
  std::shared_ptr<PeerLink> start_notice_link(const ReplicaRecord& replica) {
    // An entry of peer_addresses belongs to the ID's current holder, if there is one.
    const std::string& address = configuration_->find_replica(replica.id) != nullptr
                                     ? replica.peer_address
                                     : options_.get_peer_address(replica);
    if (options_.is_address_allowed && !options_.is_address_allowed(address)) return nullptr;
    const auto receivers = std::make_shared<Configuration>(*configuration_);
    receivers->replicas = {replica};
    auto link = std::make_shared<PeerLink>(
        threads_.get_context(replica.id), tls_context_, get_connection_options(*receivers, Channel::bulk),
        receivers, PeerLink::Target{replica.id, Channel::bulk, address, replica.public_key}, notice_counters_,
        PeerLink::Hooks{});
    link->start_link();
    return link;
  }

  void update_links() {
    const auto receivers = std::make_shared<Configuration>(*configuration_);
    // The others would refuse a removed replica, and notify it again.
    if (configuration_->find_replica(id_) == nullptr) receivers->replicas.clear();
    for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
      for (const Channel channel : {Channel::control, Channel::frames, Channel::bulk}) {
        update_link(receivers, peer, channel);
      }
    }
  }

  void update_link(const std::shared_ptr<const Configuration>& configuration, ReplicaId peer,
                   Channel channel) {
    const auto target = find_target(*configuration, peer, channel);
    std::shared_ptr<PeerLink>& link = get_link(peer, channel);
    if (link && link->get_target() != target) std::exchange(link, nullptr)->stop_link();
    if (link || !target) return;
    PeerLink::Hooks hooks{.handle_hello = [this, channel](const Hello& hello, ByteView encoded) {
      handle_outgoing_hello(channel, hello, encoded);
    }};
    // The bulk channel carries few messages, and also serves replicas that the peer does not know.
    if (channel != Channel::bulk && peer > id_) hooks.inbox = &inbox_;
    if (channel != Channel::bulk && peer < id_) {
      hooks.find_reverse_connection = [this, peer, channel, key = target->public_key] {
        return listener_.find_duplex_connection(peer, channel, key);
      };
    }
    // Consecutive indexes spread the busy `frames` links over the threads.
    link = std::make_shared<PeerLink>(threads_.get_context(peer + static_cast<size_t>(channel)), tls_context_,
                                      get_connection_options(*configuration, channel), configuration, *target,
                                      counters_, std::move(hooks));
    link->start_link();
  }

  const TransportOptions options_;
  const decltype(Connection::Options::congestion_deadline) congestion_deadline_ =
      std::make_shared<std::atomic<std::chrono::steady_clock::time_point>>();
  const ReplicaId id_;
  TransportCounters counters_;
  TransportCounters
      notice_counters_;  // So that a notice changes no connection generation of the ID's holder.
  PeerInbox inbox_;
  asio::ssl::context tls_context_;
  IoThreads threads_;
  PeerListener listener_;
  std::mutex mutex_;
  std::shared_ptr<const Configuration> configuration_;
  std::map<PublicKey, std::shared_ptr<PeerLink>> notice_links_;
  std::array<std::array<std::shared_ptr<PeerLink>, channel_count>, max_replica_count> links_;
};

PeerTransport::PeerTransport(TransportOptions options, ReplicaId id, const SigningKey& key,
                             TransportHandlers handlers)
    : state_(std::make_unique<State>(std::move(options), id, key, std::move(handlers))) {}

PeerTransport::~PeerTransport() = default;

void PeerTransport::apply_configuration(const std::shared_ptr<const Configuration>& configuration) {
  state_->apply_configuration(configuration);
}

void PeerTransport::connect_removed_replicas(const std::vector<ReplicaRecord>& replicas) {
  state_->connect_removed_replicas(replicas);
}

void PeerTransport::send_message(ReplicaId peer, Channel channel, const Bytes& head, SharedBytes tail,
                                 std::span<const Bytes> earlier_messages, FormatVersion version) {
  state_->send_message(peer, channel, head, std::move(tail), earlier_messages, version);
}

void PeerTransport::send_removal_notice(const PublicKey& replica_key, const Bytes& head, SharedBytes tail) {
  state_->send_removal_notice(replica_key, head, std::move(tail));
}

ReplicaSet PeerTransport::get_connected_peers() const { return state_->get_connected_peers(); }

FormatVersion PeerTransport::get_announced_version(ReplicaId replica) const {
  return state_->get_announced_version(replica);
}

PartialMessage PeerTransport::get_partial_message(ReplicaId peer, Channel channel) const {
  return state_->get_partial_message(peer, channel);
}

const TransportCounters& PeerTransport::get_counters() const { return state_->get_counters(); }

}  // namespace lemark
