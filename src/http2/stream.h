#pragma once

#include <list>
#include <optional>

#include "common/bytes.h"
#include "http2/event_loop.h"
#include "http2/quota.h"
#include "http2/status.h"

namespace lemark::http2 {

class Connection;

constexpr size_t default_max_message_bytes = size_t{8} << 20;
// A response can hold the largest link of a configuration.
constexpr size_t max_response_bytes = size_t{12} << 20;

// One gRPC call, unary or streaming, at either end. Its connection keeps it alive until handle_close.
//
// Everything runs on the thread of the connection's loop. No method calls a handler before it returns, and
// none has an effect once the stream has ended. All output of a loop iteration leaves in one write.
class Stream : public std::enable_shared_from_this<Stream> {
 public:
  // A longer incoming message ends the stream, as soon as its length has arrived.
  explicit Stream(size_t max_message_bytes = default_max_message_bytes)
      : max_message_bytes_(max_message_bytes) {}
  virtual ~Stream() = default;

  // Queues a message of `size` bytes, which the caller must fill before any other call.
  std::span<uint8_t> append_message(size_t size);
  void send_message(ByteView message) { std::ranges::copy(message, append_message(message.size()).begin()); }
  void send_proto(const auto& message) {
    message.SerializeWithCachedSizesToArray(append_message(message.ByteSizeLong()).data());
  }
  // The queued bytes that flow control or the socket has not yet taken.
  size_t get_unsent_bytes() const { return output_.size() - output_offset_; }
  // Ends the output after the queued messages. A server sends `status`, and gets no further input.
  void finish_output(Status status = {});
  // Drops the queued messages and ends the call. handle_close gets `status`.
  void cancel_stream(Status status = {StatusCode::cancelled, "the call was cancelled"});

  // While the input is paused, the peer can send at most one flow-control window. A client gets the remaining
  // messages once the status has arrived.
  void pause_input() { is_paused_ = true; }
  void resume_input();
  // Drops all further input.
  void discard_input() { is_input_discarded_ = true; }

  // False before the call starts, and from handle_close on.
  bool is_open() const { return connection_ != nullptr; }
  // Requires that the call has started. Thread-safe from then on.
  EventLoop& get_loop() const { return *loop_; }

 protected:
  // An Error from one of the next three ends the call with its status.
  // On a server, precedes the other handlers.
  virtual void handle_start() {}
  // `message` is valid until the handler returns.
  virtual void handle_message(ByteView message) = 0;
  // On a server: the client has ended its output, and every message is handled.
  virtual void handle_input_end() {}
  // get_unsent_bytes has fallen to 0.
  virtual void handle_output_drained() {}
  // Runs once, last. A client gets the server's status, or the reason why there is none.
  virtual void handle_close(const Status& /*status*/) {}

  // During handle_message: when the message arrived if it has waited for resume_input, and otherwise `now`.
  TimePoint get_arrival_time(TimePoint now) const {
    return paused_ranges_.empty() ? now : paused_ranges_.front().arrival_time;
  }

  TimePoint get_deadline() const { return deadline_timer_ ? deadline_timer_->first : TimePoint::max(); }

  template <typename Derived>
  std::shared_ptr<Derived> share_as() {
    return std::static_pointer_cast<Derived>(shared_from_this());
  }

 private:
  friend class Connection;
  friend struct SessionCallbacks;

  // Input that arrived at about the same time, and was not delivered then because of a pause.
  struct PausedRange {
    uint64_t end_offset = 0;
    TimePoint arrival_time;
  };

  bool accepts_input() const;
  void record_paused_input();
  void run_handler(const auto& handler);
  void start_stream();
  void receive_bytes(ByteView bytes);
  // Handles the complete messages at the start of `bytes`, and returns their total size.
  size_t deliver_messages(ByteView bytes);
  void deliver_input();
  // Moves queued bytes to `destination`, and returns their count.
  size_t take_output(std::span<uint8_t> destination);
  void fail_stream(Status status);
  void update_quota();
  void close_stream(const Status& status);

  const size_t max_message_bytes_;
  Connection* connection_ = nullptr;
  EventLoop* loop_ = nullptr;
  int32_t id_ = 0;
  std::shared_ptr<Quota> quota_;  // Only on a server.
  size_t charged_bytes_ = 0;
  std::optional<EventLoop::TimerId> deadline_timer_;

  Bytes input_;
  size_t input_offset_ = 0;
  size_t unacknowledged_bytes_ = 0;  // Received, and not yet returned to the flow-control window.
  uint64_t received_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  std::list<PausedRange> paused_ranges_;
  bool is_paused_ = false;
  bool is_input_discarded_ = false;
  bool is_input_end_pending_ = false;

  Bytes output_;
  size_t output_offset_ = 0;
  bool has_sent_headers_ = false;
  std::optional<Status> final_status_;  // Set by finish_output.
  std::optional<Status> received_status_;
  std::optional<Status> cancel_status_;
};

// A client's call with one response. `callback` gets it, or else a status other than ok.
class UnaryStream : public Stream {
 public:
  using Callback = std::function<void(const Status& status, ByteView response)>;

  explicit UnaryStream(Callback callback) : Stream(max_response_bytes), callback_(std::move(callback)) {}

 private:
  void handle_message(ByteView message) override { response_ = to_bytes(message); }
  void handle_close(const Status& status) override;

  Callback callback_;
  std::optional<Bytes> response_;
};

// Throws Error(invalid_argument) if `encoded` is malformed.
template <typename Message>
Message parse_proto(ByteView encoded) {
  Message message;
  if (!message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) {
    throw_error(ErrorCode::invalid_argument, "the message is not a {}", Message::descriptor()->name());
  }
  return message;
}

}  // namespace lemark::http2
