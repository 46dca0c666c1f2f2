#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "common/bytes.h"
#include "common/types.h"
#include "receipt/format_version.h"
#include "transport/tls_context.h"

namespace lemark {

// Appends the length and the first part of a message.
void append_message_prefix(Bytes& output, ByteView head, size_t tail_size);

// One TLS connection that carries messages, each a little-endian u32 length and that many bytes. An
// empty message is a keepalive. Each side's first message is its hello. Every method except
// post_close, try_send_message, has_unsent_bytes and get_executor runs on the thread of the connection's
// io_context.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct Options {
    Bytes hello;
    // The connection closes after this long without input, or 8 times as long while a message on any
    // connection progresses slowly. Keepalives are 8 times as frequent.
    Duration timeout{};
    size_t max_queue_bytes = 0;
    // Optional, and shared by the connections of one replica, whose link any of them can fill.
    std::shared_ptr<std::atomic<std::chrono::steady_clock::time_point>> congestion_deadline;
  };
  struct Handlers {
    // Returns the size limit of later messages. Throws an Error to refuse the peer.
    std::function<size_t(Connection& connection, const PublicKey& peer_key, ByteView hello)> accept_hello;
    // Reading pauses while the messages whose `credit` is still alive exceed max_queue_bytes.
    std::function<void(SharedBytes message, std::shared_ptr<void> credit)> handle_message;
    // Optional. Reports the input since the last complete message or keepalive, including TLS overhead.
    std::function<void(size_t byte_count, bool is_new_message)> handle_partial_input;
    // Called once.
    std::function<void(Connection& connection, const std::string& reason)> handle_close;
  };

  Connection(Tcp::socket socket, asio::ssl::context& tls_context, Options options, Handlers handlers);

  void start_client(const Tcp::endpoint& endpoint);
  void start_server();
  // Queues the messages in `prefix`, the last of which ends with `tail`, also before the start. Returns false
  // if the queue is full. They are dropped instead of written if `version` exceeds that of set_peer_version.
  bool send_message(ByteView prefix, SharedBytes tail, FormatVersion version = 0);
  // Sends a small message on the calling thread, which saves waking the connection's thread. Returns false,
  // without effect, if the message is large or the connection is not established and idle.
  bool try_send_message(ByteView prefix, ByteView tail, FormatVersion version = 0);
  // In its queue or in the kernel's.
  bool has_unsent_bytes();
  // Call it from Handlers::accept_hello, with the latest version that the peer reads.
  void set_peer_version(FormatVersion version) { peer_version_ = version; }
  void close_connection(const std::string& reason);
  void post_close(std::string reason);

  auto get_executor() { return tick_timer_.get_executor(); }
  bool is_established() const { return phase_ == Phase::established; }
  bool has_started_handshake() const { return phase_ != Phase::connecting; }

 private:
  enum class Phase : uint8_t { connecting, handshaking, awaiting_hello, established };
  // Small messages are copied together into `prefix`, so that they share TLS records.
  struct OutputBuffer {
    Bytes prefix;
    SharedBytes tail;
    FormatVersion version = 0;
  };

  // Wraps the continuation of an operation: a failure, or an Error that it throws, closes the connection
  // instead.
  template <typename Continuation>
  auto continue_with(Continuation continuation);
  void start_handshake(TlsRole type);
  void set_phase(Phase phase);
  bool is_link_congested() const;
  // A part of a message that has been in transit for `message_tick_count` ticks has been read or written.
  void record_progress(unsigned message_tick_count) const;
  void schedule_tick();
  void read_input();
  void handle_input(ByteView ciphertext);
  void report_partial_input(size_t byte_count);
  // Returns the next complete message of the input, if any.
  std::optional<SharedBytes> decrypt_message();
  void deliver_message(SharedBytes message);
  void flush_queue();

  Tcp::socket socket_;
  asio::steady_timer tick_timer_;
  asio::steady_timer resume_timer_;
  const Options options_;
  const Handlers handlers_;
  // Counted in ticks, not clock time, so that a pause of this process does not count as silence.
  unsigned silent_tick_count_ = 0;
  unsigned input_tick_count_ = 0;   // Since the first bytes of the incomplete message.
  unsigned output_tick_count_ = 0;  // Since the start of the pending write.
  std::atomic<bool> has_written_since_tick_ = false;
  std::atomic<FormatVersion> peer_version_ = 0;

  Bytes input_buffer_;
  uint32_t message_size_ = 0;
  std::shared_ptr<uint8_t[]> message_;  // NOLINT(*-avoid-c-arrays): null while the size is being read.
  size_t received_bytes_ = 0;           // Of message_, or else of message_size_.
  size_t partial_input_bytes_ = 0;
  bool has_completed_message_ = false;  // During the current handle_input.
  size_t max_message_bytes_;
  const std::shared_ptr<std::atomic<size_t>> unhandled_bytes_ = std::make_shared<std::atomic<size_t>>(0);

  // `mutex_` guards these against try_send_message. The connection's thread reads the first two without it.
  std::mutex mutex_;
  Phase phase_ = Phase::connecting;
  bool is_closed_ = false;
  TlsSession tls_;
  std::deque<OutputBuffer> queued_buffers_;
  size_t queued_bytes_ = 0;
  Bytes writing_bytes_;  // The ciphertext of the running write.
};

}  // namespace lemark
