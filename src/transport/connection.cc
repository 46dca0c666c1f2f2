#include "transport/connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "common/codec.h"

namespace lemark {
namespace {

constexpr unsigned timeout_tick_count = 8;
// Below the kernel's first SYN retransmission, so that a new attempt follows a healed partition soon.
constexpr unsigned connect_timeout_tick_count = 4;
// On a full link, TCP can wait for seconds before it retransmits, and a new connection would repeat a whole
// frame. So timeouts are this many times as long, for as long after any message has progressed slowly.
constexpr unsigned congested_timeout_factor = 8;
constexpr size_t max_hello_bytes = 1024;
constexpr size_t initial_input_bytes = 8192;
constexpr size_t max_copied_tail_bytes = 8192;
// Charged per received message, so that tiny messages are bounded too.
constexpr size_t message_overhead_bytes = 1024;
constexpr auto resume_poll_interval = std::chrono::milliseconds(1);
// One system call reads or writes about this much, so that the ciphertext stays in the core's cache.
constexpr size_t io_block_bytes = size_t{256} << 10;

}  // namespace

void append_message_prefix(Bytes& output, ByteView head, size_t tail_size) {
  ByteWriter writer(output);
  writer.write_fields(static_cast<uint32_t>(head.size() + tail_size));
  writer.write_raw(head);
}

Connection::Connection(Tcp::socket socket, asio::ssl::context& tls_context, Options options,
                       Handlers handlers)
    : socket_(std::move(socket)),
      tick_timer_(socket_.get_executor()),
      resume_timer_(socket_.get_executor()),
      options_(std::move(options)),
      handlers_(std::move(handlers)),
      max_message_bytes_(max_hello_bytes),
      tls_(*tls_context.native_handle()) {}

template <typename Continuation>
auto Connection::continue_with(Continuation continuation) {
  return [self = shared_from_this(), continuation = std::move(continuation)](
             const SocketError& error, const auto&... results) mutable -> void {
    if (self->is_closed_) return;
    if (error) return self->close_connection(error.message());
    try {
      continuation(results...);
    } catch (const Error& failure) {
      self->close_connection(failure.what());
    }
  };
}

void Connection::start_client(const Tcp::endpoint& endpoint) {
  schedule_tick();
  socket_.async_connect(endpoint, continue_with([this] { start_handshake(TlsRole::client); }));
}

void Connection::start_server() {
  schedule_tick();
  start_handshake(TlsRole::server);
}

void Connection::start_handshake(TlsRole type) {
  silent_tick_count_ = 0;
  SocketError error;
  socket_.set_option(Tcp::no_delay(true), error);
  set_phase(Phase::handshaking);
  tls_.start_handshake(type);
  input_buffer_.resize(initial_input_bytes);
  continue_with([this] { handle_input({}); })(error);
}

void Connection::set_phase(Phase phase) {
  const std::scoped_lock lock(mutex_);
  phase_ = phase;
}

bool Connection::is_link_congested() const {
  return options_.congestion_deadline &&
         std::chrono::steady_clock::now() < options_.congestion_deadline->load();
}

void Connection::record_progress(unsigned message_tick_count) const {
  if (message_tick_count < 2 || !options_.congestion_deadline) return;
  *options_.congestion_deadline =
      std::chrono::steady_clock::now() + options_.timeout * congested_timeout_factor;
}

void Connection::schedule_tick() {
  tick_timer_.expires_after(options_.timeout / timeout_tick_count);
  tick_timer_.async_wait(continue_with([this] {
    unsigned limit = phase_ == Phase::connecting ? connect_timeout_tick_count : timeout_tick_count;
    if (is_established() && is_link_congested()) limit *= congested_timeout_factor;
    ++input_tick_count_;
    output_tick_count_ = writing_bytes_.empty() ? 0 : output_tick_count_ + 1;
    if (++silent_tick_count_ >= limit) return close_connection("timeout");
    if (!has_written_since_tick_.exchange(false)) try_send_message(encode_fields(uint32_t{0}), {});
    schedule_tick();
  }));
}

void Connection::read_input() {
  if (is_established()) silent_tick_count_ = 0;
  if (*unhandled_bytes_ > options_.max_queue_bytes) {
    resume_timer_.expires_after(resume_poll_interval);
    resume_timer_.async_wait(continue_with([this] { read_input(); }));
    return;
  }
  socket_.async_read_some(asio::buffer(input_buffer_), continue_with([this](size_t byte_count) {
                            if (byte_count == input_buffer_.size() && is_established()) {
                              input_buffer_.resize(io_block_bytes);
                            }
                            handle_input(ByteView(input_buffer_).first(byte_count));
                          }));
}

void Connection::handle_input(ByteView ciphertext) {
  std::unique_lock lock(mutex_);
  tls_.set_input(ciphertext);
  if (phase_ == Phase::handshaking && tls_.continue_handshake()) {
    phase_ = Phase::awaiting_hello;
    tls_.encrypt_bytes(encode_fields(options_.hello));
  }
  while (phase_ != Phase::handshaking && !is_closed_) {
    std::optional<SharedBytes> message = decrypt_message();
    if (!message) break;
    lock.unlock();
    deliver_message(std::move(*message));
    lock.lock();
  }
  lock.unlock();
  report_partial_input(ciphertext.size());
  flush_queue();
  if (!is_closed_) read_input();
}

// It counts ciphertext, because a TLS record yields no plaintext until all its 16 KiB have arrived.
void Connection::report_partial_input(size_t byte_count) {
  const bool is_new_message = std::exchange(has_completed_message_, false);
  if (is_new_message || partial_input_bytes_ == 0) input_tick_count_ = 0;
  if (is_established()) record_progress(input_tick_count_);
  partial_input_bytes_ = is_new_message ? 0 : partial_input_bytes_ + byte_count;
  if (handlers_.handle_partial_input) handlers_.handle_partial_input(partial_input_bytes_, is_new_message);
}

std::optional<SharedBytes> Connection::decrypt_message() {
  while (true) {
    const auto target = message_
                            ? std::span(message_.get(), message_size_)
                            : std::span(reinterpret_cast<uint8_t*>(&message_size_), sizeof message_size_);
    const size_t byte_count = tls_.decrypt_bytes(target.subspan(received_bytes_));
    if (byte_count == 0) return std::nullopt;
    received_bytes_ += byte_count;
    if (received_bytes_ < target.size()) continue;
    received_bytes_ = 0;
    if (message_ || message_size_ == 0) has_completed_message_ = true;
    if (message_) return SharedBytes(std::exchange(message_, nullptr), target);
    if (message_size_ > max_message_bytes_) {
      throw_error(ErrorCode::invalid_argument, "message size {} exceeds the limit of {} bytes", message_size_,
                  max_message_bytes_);
    }
    // NOLINTNEXTLINE(modernize-avoid-c-arrays): a vector would fill the buffer with zeros first.
    if (message_size_ > 0) message_ = std::make_shared_for_overwrite<uint8_t[]>(message_size_);
  }
}

void Connection::deliver_message(SharedBytes message) {
  if (is_established()) {
    const size_t cost = message.size() + message_overhead_bytes;
    *unhandled_bytes_ += cost;
    std::shared_ptr<void> credit(nullptr, [total = unhandled_bytes_, cost](void*) { *total -= cost; });
    return handlers_.handle_message(std::move(message), std::move(credit));
  }
  const auto peer_key = tls_.get_peer_key();
  if (!peer_key) return close_connection("the peer's certificate has no Ed25519 key");
  max_message_bytes_ = handlers_.accept_hello(*this, *peer_key, message.get_view());
  set_phase(Phase::established);
}

bool Connection::send_message(ByteView prefix, SharedBytes tail, FormatVersion version) {
  {
    const std::scoped_lock lock(mutex_);
    const size_t size = prefix.size() + tail.size();
    if (is_closed_ || queued_bytes_ + size > options_.max_queue_bytes) return false;
    queued_bytes_ += size;
    if (queued_buffers_.empty() || !queued_buffers_.back().tail.empty() ||
        queued_buffers_.back().version != version)
      queued_buffers_.push_back({.version = version});
    OutputBuffer& buffer = queued_buffers_.back();
    ByteWriter(buffer.prefix).write_raw(prefix);
    if (tail.size() <= max_copied_tail_bytes) {
      ByteWriter(buffer.prefix).write_raw(tail.get_view());
    } else {
      buffer.tail = std::move(tail);
    }
  }
  continue_with([this] { flush_queue(); })(SocketError());
  return true;
}

bool Connection::try_send_message(ByteView prefix, ByteView tail, FormatVersion version) {
  if (prefix.size() + tail.size() > max_copied_tail_bytes || version > peer_version_) return false;
  const std::scoped_lock lock(mutex_);
  Bytes& output = tls_.get_output();
  if (!is_established() || is_closed_ || queued_bytes_ > 0 || !writing_bytes_.empty() || !output.empty()) {
    return false;
  }
  Bytes message = to_bytes(prefix);
  ByteWriter(message).write_raw(tail);
  if (const std::string failure = describe_failure([&] { tls_.encrypt_bytes(message); }); !failure.empty()) {
    post_close(failure);
    return false;
  }
  has_written_since_tick_ = true;
  // Asio's socket object is not thread-safe. After an error, flush_queue repeats the write and reports it.
  const ssize_t size =
      ::send(socket_.native_handle(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  output.erase(output.begin(), output.begin() + std::max<ssize_t>(size, 0));
  if (!output.empty()) {
    asio::post(get_executor(),
               [flush = continue_with([this] { flush_queue(); })]() mutable { flush(SocketError()); });
  }
  return true;
}

bool Connection::has_unsent_bytes() {
  const std::scoped_lock lock(mutex_);
  if (is_closed_) return false;
  int byte_count = 0;
  return queued_bytes_ > 0 || !writing_bytes_.empty() || !tls_.get_output().empty() ||
         (::ioctl(socket_.native_handle(), SIOCOUTQNSD, &byte_count) == 0 && byte_count > 0);
}

void Connection::flush_queue() {
  const std::scoped_lock lock(mutex_);
  if (is_closed_ || !writing_bytes_.empty()) return;
  Bytes& output = tls_.get_output();
  while (is_established() && !queued_buffers_.empty() && output.size() < io_block_bytes) {
    const OutputBuffer& buffer = queued_buffers_.front();
    if (buffer.version <= peer_version_) {
      tls_.encrypt_bytes(buffer.prefix);
      if (!buffer.tail.empty()) tls_.encrypt_bytes(buffer.tail.get_view());
    }
    queued_bytes_ -= buffer.prefix.size() + buffer.tail.size();
    queued_buffers_.pop_front();
  }
  if (output.empty()) return;
  has_written_since_tick_ = true;
  writing_bytes_.swap(output);
  // The default condition would write at most 64 KiB per system call.
  output_tick_count_ = 0;
  const auto get_write_limit = [this](const SocketError& error, size_t /*byte_count*/) {
    if (!error) record_progress(output_tick_count_);
    return error ? 0 : SIZE_MAX;
  };
  asio::async_write(socket_, asio::buffer(writing_bytes_), get_write_limit,
                    continue_with([this](size_t /*byte_count*/) {
                      record_progress(output_tick_count_);
                      {
                        const std::scoped_lock write_lock(mutex_);
                        writing_bytes_.clear();
                      }
                      flush_queue();
                    }));
}

void Connection::close_connection(const std::string& reason) {
  if (const std::scoped_lock lock(mutex_); std::exchange(is_closed_, true)) return;
  // A reset discards unsent data at once, so that none arrives long after a partition.
  SocketError ignored_error;
  socket_.set_option(Tcp::socket::linger(true, 0), ignored_error);
  socket_.close(ignored_error);
  tick_timer_.cancel();
  resume_timer_.cancel();
  handlers_.handle_close(*this, reason);
}

void Connection::post_close(std::string reason) {
  asio::post(socket_.get_executor(),
             [self = shared_from_this(), reason = std::move(reason)] { self->close_connection(reason); });
}

}  // namespace lemark
