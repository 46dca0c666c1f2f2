#include "transport/connection.h"

#include "common/codec.h"

namespace lemark {
namespace {

constexpr unsigned timeout_tick_count = 8;
// Below the kernel's first SYN retransmission, so that a new attempt follows a healed partition soon.
constexpr unsigned connect_timeout_tick_count = 4;
constexpr size_t max_hello_bytes = 1024;
constexpr size_t max_copied_tail_bytes = 8192;
// Charged per received message, so that tiny messages are bounded too.
constexpr size_t message_overhead_bytes = 1024;
constexpr auto resume_poll_interval = std::chrono::milliseconds(1);

}  // namespace

asio::ssl::context create_tls_context(const SigningKey& key) {
  const TlsIdentity identity = create_party_identity(key);
  asio::ssl::context context(asio::ssl::context::tlsv13);
  context.use_certificate(asio::buffer(identity.certificate_pem), asio::ssl::context::pem);
  context.use_private_key(asio::buffer(identity.private_key_pem), asio::ssl::context::pem);
  context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  context.set_verify_callback([](bool /*is_trusted*/, asio::ssl::verify_context& /*chain*/) { return true; });
  SSL_CTX_set_num_tickets(context.native_handle(), 0);
  SSL_CTX_set_ciphersuites(context.native_handle(), "TLS_AES_128_GCM_SHA256");
  return context;
}

Connection::Connection(Tcp::socket socket, asio::ssl::context& tls_context, Options options,
                       Handlers handlers)
    : stream_(std::move(socket), tls_context),
      resolver_(stream_.get_executor()),
      tick_timer_(stream_.get_executor()),
      resume_timer_(stream_.get_executor()),
      options_(std::move(options)),
      handlers_(std::move(handlers)),
      max_message_bytes_(max_hello_bytes) {
  // Asio frees and reallocates OpenSSL's buffers for every record by default.
  SSL_clear_mode(stream_.native_handle(), SSL_MODE_RELEASE_BUFFERS);
}

template <typename Continuation>
auto Connection::continue_with(Continuation continuation) {
  return [self = shared_from_this(), continuation = std::move(continuation)](
             const SocketError& error, const auto&... results) mutable -> void {
    if (self->is_closed_) return;
    if (error) return self->close_connection(error.message());
    continuation(results...);
  };
}

void Connection::start_client(const SocketAddress& address) {
  const auto connect = [this](const Tcp::resolver::results_type& endpoints) {
    schedule_tick();
    asio::async_connect(stream_.next_layer(), endpoints, continue_with([this](const Tcp::endpoint&) {
                          start_handshake(asio::ssl::stream_base::client);
                        }));
  };
  resolver_.async_resolve(address.host, std::to_string(address.port), {}, continue_with(connect));
}

void Connection::start_server() {
  schedule_tick();
  start_handshake(asio::ssl::stream_base::server);
}

void Connection::start_handshake(asio::ssl::stream_base::handshake_type type) {
  phase_ = Phase::handshaking;
  silent_tick_count_ = 0;
  SocketError error;
  stream_.next_layer().set_option(Tcp::no_delay(true), error);
  if (error) return close_connection(error.message());
  stream_.async_handshake(type, continue_with([this] {
                            writing_segments_.push_back({encode_fields(options_.hello), {}});
                            write_segments();
                            read_length();
                          }));
}

void Connection::schedule_tick() {
  tick_timer_.expires_after(options_.timeout / timeout_tick_count);
  tick_timer_.async_wait(continue_with([this] {
    const unsigned limit = phase_ == Phase::connecting ? connect_timeout_tick_count : timeout_tick_count;
    if (++silent_tick_count_ >= limit) return close_connection("timeout");
    const bool is_idle = !std::exchange(has_written_since_tick_, false) && writing_segments_.empty();
    if (is_established() && is_idle) send_message({}, {});
    schedule_tick();
  }));
}

void Connection::read_length() {
  if (is_established()) silent_tick_count_ = 0;
  if (*unhandled_bytes_ > options_.max_queue_bytes) {
    resume_timer_.expires_after(resume_poll_interval);
    resume_timer_.async_wait(continue_with([this] { read_length(); }));
    return;
  }
  asio::async_read(stream_, asio::buffer(&message_size_, sizeof message_size_),
                   continue_with([this](size_t /*byte_count*/) { read_message(); }));
}

void Connection::read_message() {
  if (message_size_ == 0) return read_length();
  if (message_size_ > max_message_bytes_) {
    return close_connection(
        fmt::format("message size {} exceeds the limit of {} bytes", message_size_, max_message_bytes_));
  }
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): a vector would fill the buffer with zeros first.
  const auto buffer = std::make_shared_for_overwrite<uint8_t[]>(message_size_);
  // A large message on a slow link is not silence.
  const auto record_progress = [this](const SocketError& error, size_t /*byte_count*/) {
    if (is_established()) silent_tick_count_ = 0;
    return error ? 0 : max_message_bytes_;
  };
  asio::async_read(stream_, asio::buffer(buffer.get(), message_size_), record_progress,
                   continue_with([this, buffer](size_t byte_count) {
                     deliver_message(SharedBytes(buffer, {buffer.get(), byte_count}));
                     if (!is_closed_) read_length();
                   }));
}

void Connection::deliver_message(SharedBytes message) {
  if (is_established()) {
    const size_t cost = message.size() + message_overhead_bytes;
    *unhandled_bytes_ += cost;
    std::shared_ptr<void> credit(nullptr, [total = unhandled_bytes_, cost](void*) { *total -= cost; });
    return handlers_.handle_message(std::move(message), std::move(credit));
  }
  const auto peer_key = get_certificate_key(*SSL_get0_peer_certificate(stream_.native_handle()));
  if (!peer_key) return close_connection("the peer's certificate has no Ed25519 key");
  try {
    max_message_bytes_ = handlers_.accept_hello(*this, *peer_key, message.get_view());
  } catch (const Error& error) {
    return close_connection(error.what());
  }
  phase_ = Phase::established;
  flush_queue();
}

bool Connection::send_message(ByteView head, SharedBytes tail) {
  const size_t size = head.size() + tail.size();
  if (is_closed_ || queued_bytes_ + size > options_.max_queue_bytes) return false;
  queued_bytes_ += sizeof(uint32_t) + size;
  if (queued_segments_.empty() || !queued_segments_.back().tail.empty()) queued_segments_.emplace_back();
  Segment& segment = queued_segments_.back();
  ByteWriter writer(segment.prefix);
  writer.write_fields(static_cast<uint32_t>(size));
  writer.write_raw(head);
  if (tail.size() <= max_copied_tail_bytes) {
    writer.write_raw(tail.get_view());
  } else {
    segment.tail = std::move(tail);
  }
  flush_queue();
  return true;
}

void Connection::flush_queue() {
  if (!is_established() || !writing_segments_.empty() || queued_segments_.empty()) return;
  writing_segments_.swap(queued_segments_);
  queued_bytes_ = 0;
  write_segments();
}

void Connection::write_segments() {
  has_written_since_tick_ = true;
  std::vector<asio::const_buffer> buffers;
  for (const Segment& segment : writing_segments_) {
    buffers.emplace_back(segment.prefix.data(), segment.prefix.size());
    if (!segment.tail.empty()) buffers.emplace_back(segment.tail.data(), segment.tail.size());
  }
  asio::async_write(stream_, buffers, continue_with([this](size_t /*byte_count*/) {
                      writing_segments_.clear();
                      flush_queue();
                    }));
}

void Connection::close_connection(const std::string& reason) {
  if (std::exchange(is_closed_, true)) return;
  // A reset discards unsent data at once, so that none arrives long after a partition.
  SocketError ignored_error;
  stream_.next_layer().set_option(Tcp::socket::linger(true, 0), ignored_error);
  stream_.next_layer().close(ignored_error);
  resolver_.cancel();
  tick_timer_.cancel();
  resume_timer_.cancel();
  handlers_.handle_close(*this, reason);
}

void Connection::post_close(std::string reason) {
  asio::post(stream_.get_executor(),
             [self = shared_from_this(), reason = std::move(reason)] { self->close_connection(reason); });
}

}  // namespace lemark
