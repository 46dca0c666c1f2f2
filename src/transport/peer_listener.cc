#include "transport/peer_listener.h"

#include <spdlog/spdlog.h>

namespace lemark {
namespace {

constexpr auto accept_retry_delay = std::chrono::milliseconds(50);
constexpr auto refusal_log_interval = std::chrono::seconds(5);
// A page of links, whose last one may exceed its target size.
constexpr size_t max_unauthenticated_message_bytes = size_t{4} << 20;

}  // namespace

PeerListener::PeerListener(IoThreads& threads, asio::ssl::context& tls_context, const std::string& address,
                           PeerInbox& inbox, TransportCounters& counters)
    : threads_(threads),
      tls_context_(tls_context),
      acceptor_(create_acceptor(threads.get_context(0), address)),
      retry_timer_(acceptor_.get_executor()),
      inbox_(inbox),
      handlers_(inbox.get_handlers()),
      counters_(counters) {}

void PeerListener::apply_configuration(std::shared_ptr<const Configuration> configuration,
                                       Connection::Options options) {
  const std::scoped_lock lock(mutex_);
  if (!configuration_) asio::post(acceptor_.get_executor(), [this] { accept_next(); });
  configuration_ = std::move(configuration);
  options_ = std::move(options);
  for (const auto& [key, session] : sessions_) {
    const ReplicaRecord* record = configuration_->find_replica(key.first);
    if (record == nullptr || record->public_key != session.public_key) {
      session.connection->post_close("the peer's key left the configuration");
    }
  }
}

void PeerListener::accept_next() {
  acceptor_.async_accept(threads_.get_next_context(), [this](const SocketError& error, Tcp::socket socket) {
    if (error) {
      // A lack of file descriptors would otherwise make this a busy loop.
      report_refusal(error.message());
      retry_timer_.expires_after(accept_retry_delay);
      retry_timer_.async_wait([this](const SocketError& /*error*/) { accept_next(); });
      return;
    }
    start_connection(std::move(socket));
  });
}

void PeerListener::start_connection(Tcp::socket socket) {
  // Set once the peer is authenticated.
  const auto input = std::make_shared<std::optional<PeerInbox::Input>>();
  const ConnectionLimiter::Key handshake_key = handshakes_.create_key(socket);
  Connection::Handlers handlers;
  handlers.accept_hello = [this, input, handshake_key](Connection& connection, const PublicKey& peer_key,
                                                       ByteView hello) {
    handshakes_.remove_connection(handshake_key);
    try {
      const auto [peer, channel] = register_session(connection, peer_key, hello);
      input->emplace(inbox_, peer, channel);
      return get_max_message_bytes(channel);
    } catch (const Error&) {
      if (handlers_.handle_refused_key) handlers_.handle_refused_key(peer_key);
      if (!accepts_unknown_peer(hello)) throw;
    }
    unknown_peers_.add_connection(handshake_key, [connection = connection.shared_from_this()] {
      connection->post_close("too many peers with unknown keys are connected");
    });
    return max_unauthenticated_message_bytes;
  };
  handlers.handle_message = [this, input](SharedBytes message, std::shared_ptr<void> credit) {
    if (*input) return (*input)->handle_message(std::move(message), std::move(credit));
    counters_.received_bytes += message.size();
    handlers_.handle_unauthenticated_message(std::move(message));
    throw_error(ErrorCode::permission_denied, "a peer with an unknown key has offered a later configuration");
  };
  handlers.handle_partial_input = [input](size_t byte_count, bool is_new_message) {
    if (*input) (*input)->handle_partial_input(byte_count, is_new_message);
  };
  handlers.handle_close = [this, input, handshake_key](Connection& connection, const std::string& reason) {
    if (*input) return (*input)->handle_close(remove_session((*input)->get_source(), connection));
    handshakes_.remove_connection(handshake_key);
    unknown_peers_.remove_connection(handshake_key);
    report_refusal(reason);
  };

  const auto executor = socket.get_executor();
  const std::scoped_lock lock(mutex_);
  const auto connection =
      std::make_shared<Connection>(std::move(socket), tls_context_, options_, std::move(handlers));
  handshakes_.add_connection(handshake_key,
                             [connection] { connection->post_close("too many handshakes are in progress"); });
  // Accepting waits for the connection's thread, so that no thread accumulates sockets that it has yet to
  // close.
  asio::post(executor, [this, connection] {
    connection->start_server();
    asio::post(acceptor_.get_executor(), [this] { accept_next(); });
  });
}

PeerListener::ChannelKey PeerListener::register_session(Connection& connection, const PublicKey& peer_key,
                                                        ByteView encoded_hello) {
  const std::scoped_lock lock(mutex_);
  const Hello hello = verify_hello(*configuration_, peer_key, encoded_hello);
  record_announced_version(hello);
  ++counters_.connection_generations.at(hello.sender);
  const ChannelKey key{hello.sender, hello.channel};
  Session& session = sessions_[key];
  if (session.connection) session.connection->post_close("the peer opened a newer connection");
  connection.set_peer_version(hello.max_version);
  session = {peer_key, connection.shared_from_this(), hello.max_version >= duplex_peer_protocol_version};
  return key;
}

std::shared_ptr<Connection> PeerListener::find_duplex_connection(ReplicaId peer, Channel channel,
                                                                 const PublicKey& public_key) {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find({peer, channel});
  const bool is_usable =
      found != sessions_.end() && found->second.is_duplex && found->second.public_key == public_key;
  return is_usable ? found->second.connection : nullptr;
}

bool PeerListener::accepts_unknown_peer(ByteView encoded_hello) {
  const std::scoped_lock lock(mutex_);
  return handlers_.handle_unauthenticated_message &&
         offers_later_configuration(*configuration_, encoded_hello);
}

bool PeerListener::remove_session(const ChannelKey& key, const Connection& connection) {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find(key);
  if (found == sessions_.end() || found->second.connection.get() != &connection) return false;
  sessions_.erase(found);
  ++counters_.connection_generations.at(key.first);
  return true;
}

void PeerListener::report_refusal(const std::string& reason) {
  ++counters_.refused_connection_count;
  const auto now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  if (now < next_refusal_log_time_) return;
  next_refusal_log_time_ = now + refusal_log_interval;
  spdlog::warn("refused a peer connection: {}", reason);
}

}  // namespace lemark
