#include "transport/peer_link.h"

#include <spdlog/spdlog.h>

namespace lemark {
namespace {

constexpr auto connect_retry_delay = std::chrono::milliseconds(50);
// A refused handshake costs both sides signatures, and lasts until a configuration changes.
constexpr auto handshake_retry_delay = std::chrono::milliseconds(200);
// A series of failures logs each reason once. A connection that outlasts its timeout by this much ends it.
constexpr auto log_reset_interval = std::chrono::seconds(1);
constexpr size_t max_logged_reason_count = 16;

}  // namespace

PeerLink::PeerLink(asio::io_context& context, asio::ssl::context& tls_context, Connection::Options options,
                   std::shared_ptr<const Configuration> configuration, Target target,
                   TransportCounters& counters, Hooks hooks)
    : context_(context),
      tls_context_(tls_context),
      options_(std::move(options)),
      configuration_(std::move(configuration)),
      target_(std::move(target)),
      counters_(counters),
      hooks_(std::move(hooks)),
      endpoints_(parse_socket_address(target_.address)),
      retry_timer_(context) {}

void PeerLink::start_link() {
  asio::post(context_, [self = shared_from_this()] { self->schedule_connection({}); });
}

void PeerLink::stop_link() {
  asio::post(context_, [self = shared_from_this()] {
    self->retry_timer_.cancel();
    std::exchange(self->connection_, nullptr)->close_connection("the peer left the configuration");
  });
}

void PeerLink::send_message(Bytes prefix, SharedBytes tail, FormatVersion version) {
  const auto now = std::chrono::steady_clock::now();
  const bool is_in_burst =
      target_.channel == Channel::frames && now - last_send_time_.exchange(now) < min_direct_frame_interval;
  const auto own = get_established_connection();
  const auto reverse = own ? select_reverse_connection(*own) : nullptr;
  is_reversed_ = reverse != nullptr;
  // A direct send must not overtake a posted message.
  if (own && !is_in_burst && *posted_message_count_ == 0 &&
      (reverse ? reverse : own)->try_send_message(prefix, tail.get_view(), version)) {
    counters_.sent_bytes += prefix.size() + tail.size();
    return;
  }
  ++*posted_message_count_;
  // It does not hold the link, which must not outlive its own io_context in the queue of another.
  auto send_on = [&counters = counters_, posted_count = posted_message_count_, prefix = std::move(prefix),
                  tail = std::move(tail), version](Connection* connection) mutable {
    const size_t size = prefix.size() + tail.size();
    if (connection != nullptr && connection->send_message(prefix, std::move(tail), version)) {
      counters.sent_bytes += size;
    } else {
      ++counters.dropped_message_count;
    }
    --*posted_count;
  };
  if (reverse) {
    asio::post(reverse->get_executor(),
               [reverse, send = std::move(send_on)]() mutable { send(reverse.get()); });
  } else {
    asio::post(context_, [self = shared_from_this(), send = std::move(send_on)]() mutable {
      send(self->connection_.get());
    });
  }
}

std::shared_ptr<Connection> PeerLink::select_reverse_connection(Connection& connection) {
  auto reverse = hooks_.find_reverse_connection ? hooks_.find_reverse_connection() : nullptr;
  // A message on the other connection would overtake the backlog of this one.
  if (reverse && !is_reversed_ && (*posted_message_count_ > 0 || connection.has_unsent_bytes()))
    return nullptr;
  return reverse;
}

std::shared_ptr<Connection> PeerLink::get_established_connection() const {
  const std::scoped_lock lock(mutex_);
  return established_connection_;
}

void PeerLink::set_established_connection(std::shared_ptr<Connection> connection) {
  const std::scoped_lock lock(mutex_);
  established_connection_ = std::move(connection);
}

void PeerLink::schedule_connection(Duration delay) {
  // The handlers run only while connection_ holds their connection, so `this` is alive.
  Connection::Handlers handlers{
      .accept_hello = [this](Connection& /*connection*/, const PublicKey& peer_key,
                             ByteView hello) { return accept_hello(peer_key, hello); },
      .handle_message =
          [this](SharedBytes message, std::shared_ptr<void> credit) {
            if (input_) input_->handle_message(std::move(message), std::move(credit));
          },
      .handle_partial_input =
          [this](size_t byte_count, bool is_new_message) {
            if (input_) input_->handle_partial_input(byte_count, is_new_message);
          },
      .handle_close = [this](Connection& connection,
                             const std::string& reason) { handle_close(connection, reason); }};
  connection_ =
      std::make_shared<Connection>(Tcp::socket(context_), tls_context_, options_, std::move(handlers));
  retry_timer_.expires_after(delay);
  retry_timer_.async_wait([self = shared_from_this()](const SocketError& /*error*/) {
    if (self->connection_) self->start_connection();
  });
}

void PeerLink::start_connection() {
  // The copy keeps the connection alive while handle_close replaces connection_.
  const std::shared_ptr<Connection> connection = connection_;
  if (const auto endpoint = endpoints_.select_next_endpoint()) return connection->start_client(*endpoint);
  connection->close_connection(endpoints_.get_lookup_status());
}

size_t PeerLink::accept_hello(const PublicKey& peer_key, ByteView encoded) {
  const Hello hello = verify_hello(*configuration_, peer_key, encoded);
  if (hello.sender != target_.peer) {
    throw_error(ErrorCode::permission_denied, "the address belongs to r{}", hello.sender);
  }
  endpoints_.confirm_endpoint();
  ++counters_.connection_generations.at(target_.peer);
  connection_->set_peer_version(hello.max_version);
  set_established_connection(connection_);
  if (hooks_.handle_hello) hooks_.handle_hello(hello, encoded);
  if (hooks_.inbox == nullptr) return 0;
  input_.emplace(*hooks_.inbox, target_.peer, target_.channel);
  return get_max_message_bytes(target_.channel);
}

void PeerLink::handle_close(const Connection& connection, const std::string& reason) {
  set_established_connection(nullptr);
  // The report of the peer's own connection may have preceded the last messages on this one.
  if (input_) input_->handle_close(/*reports_disconnect=*/input_->has_received_message());
  input_.reset();
  if (!connection_) return;
  if (const auto now = std::chrono::steady_clock::now();
      now - std::exchange(last_close_time_, now) > options_.timeout + log_reset_interval) {
    logged_close_reasons_.clear();
  }
  if (target_.channel == Channel::control && logged_close_reasons_.size() < max_logged_reason_count &&
      logged_close_reasons_.insert(reason).second) {
    spdlog::info("no connection to r{} at {}: {}", target_.peer, target_.address, reason);
  }
  if (connection.is_established()) {
    ++counters_.lost_connection_count;
    ++counters_.connection_generations.at(target_.peer);
  }
  const bool was_refused = connection.has_started_handshake() && !connection.is_established();
  schedule_connection(was_refused && reason != "timeout" ? handshake_retry_delay : connect_retry_delay);
}

}  // namespace lemark
