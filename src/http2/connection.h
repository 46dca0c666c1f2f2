#pragma once

#include "http2/stream.h"
#include "tls/tls_session.h"

struct nghttp2_session;

namespace lemark::http2 {

struct CallHeaders {
  std::string path;  // Such as "/lemark.v1.Ledger/Submit".
  // Both ends cancel the call at this time.
  std::optional<TimePoint> deadline;
  // The latest that the client knows, so that a lagging replica does not mistake a new key for an
  // unauthorised one. 0 if the client stated none.
  uint64_t configuration_number = 0;
  bool has_grpc_content_type = false;  // Only a server sets it.
};

// While a message takes longer than upload_report_interval to arrive, a server reports its bytes with a
// WINDOW_UPDATE of the connection by upload_report_increment. A client that does not know this convention
// needs no answer, and its keepalive counts the frame as input.
constexpr auto upload_report_interval = std::chrono::milliseconds(20);
constexpr int32_t upload_report_increment = 1;

struct UploadProgress {
  TimePoint first_report_time;
  TimePoint last_report_time;

  // A gap can be a retransmission. It is tolerated in proportion to the time for which the link has been
  // busy.
  bool is_active(TimePoint now) const {
    const auto busy_duration =
        std::min<Clock::duration>(last_report_time - first_report_time, std::chrono::seconds(1));
    return now - last_report_time < busy_duration + 4 * upload_report_interval;
  }
  void record_report(TimePoint now) {
    if (!is_active(now)) first_report_time = now;
    last_report_time = now;
  }
};

// What both ends of a connection share: a socket, TLS, HTTP/2 and the open streams. Methods run on the
// loop's thread, and call no handler of a stream before they return.
class Connection : public SocketHandler, public std::enable_shared_from_this<Connection> {
 public:
  ~Connection() override;

  // Whether the handshake is complete, and the connection is not closed.
  bool is_established() const { return is_established_ && !is_closed(); }
  // A closed connection never opens again.
  bool is_closed() const { return close_reason_.has_value(); }
  // Ends each stream with the status `unavailable` and the message `reason`.
  void close_connection(std::string reason);
  // On a client: the latest series of the server's reports that the bytes of an incomplete message are
  // arriving.
  const UploadProgress& get_upload_progress() const { return upload_progress_; }
  // On a client: the same for the server's messages, as this end observes them.
  const UploadProgress& get_download_progress() const { return download_progress_; }
  size_t get_stream_count() const { return streams_.size(); }

 protected:
  // After `keepalive_interval` without input it sends a ping, and after another it closes.
  Connection(EventLoop& loop, SSL_CTX& tls_context, TlsRole role, Clock::duration keepalive_interval);

  // The handshake is complete. An override must lead to start_session or close_connection.
  virtual void handle_handshake() { start_session(); }
  // Runs in start_session, on the loop that serves the connection, before any call is read.
  virtual void handle_session_start() {}
  // On a server, returns the stream for a new call, or null if there is no such method.
  virtual std::shared_ptr<Stream> accept_call(const CallHeaders& /*headers*/) { return nullptr; }
  // Runs before the socket is closed.
  virtual void handle_close() {}
  void handle_events(uint32_t events) override;
  void handle_stop() override { close_connection("the event loop has stopped"); }

  // Takes ownership of a non-blocking socket, in place of the current one, or of none if `descriptor` is -1.
  void replace_socket(int descriptor, uint32_t events);
  // Replaces the connection's only timer.
  void set_timer(Clock::duration delay, Task task);
  void start_session();
  // Continues with start_session on the thread of `loop`.
  void move_to_loop(EventLoop& loop);
  void submit_call(const CallHeaders& headers, const std::shared_ptr<Stream>& stream);

  EventLoop* loop_;
  EventLoop* handshake_loop_ = nullptr;  // If set, it runs the cryptography of the handshake.
  TlsSession tls_;
  int descriptor_ = -1;
  std::shared_ptr<Quota> quota_;  // Only on a server.

 private:
  friend class Stream;
  friend struct SessionCallbacks;

  void request_output(Stream& stream);
  void reset_stream(const Stream& stream);
  void acknowledge_input(const Stream& stream, size_t byte_count);

  nghttp2_session* get_session();
  Stream* find_stream(int32_t stream_id) const;
  void add_stream(int32_t stream_id, const std::shared_ptr<Stream>& stream,
                  std::optional<TimePoint> deadline);
  void remove_stream(int32_t stream_id, const Status& status);
  void receive_call(int32_t stream_id);
  // Returns the number of bytes that it has read.
  size_t read_socket();
  void start_handshake_step(ByteView input);
  // Uses only tls_ and early_input_, so it may run on handshake_loop_.
  Result<bool> run_handshake_step(ByteView input);
  void finish_handshake_step(const Result<bool>& is_complete);
  void process_input();
  void report_upload_progress(bool is_input_incomplete);
  void throttle_input();
  void request_flush();
  void flush_output();
  // Returns whether the socket took all ciphertext.
  bool write_socket();
  void update_events();
  void check_liveness();

  const Clock::duration keepalive_interval_;
  nghttp2_session* session_ = nullptr;
  std::unordered_map<int32_t, std::shared_ptr<Stream>> streams_;
  std::vector<std::shared_ptr<Stream>> drained_streams_;
  CallHeaders incoming_headers_;
  std::optional<std::string> close_reason_;
  EventLoop::TimerId timer_;
  bool is_in_handshake_step_ = false;
  Bytes early_input_;  // Ciphertext that arrived with the end of the handshake.
  UploadProgress upload_progress_;
  UploadProgress download_progress_;
  std::optional<TimePoint> next_upload_report_time_;  // Set while the input is incomplete.
  bool has_incomplete_message_ = false;               // Of the stream that has last received data.
  size_t input_cost_bytes_ = 0;
  uint32_t events_ = 0;
  int silent_interval_count_ = 0;
  bool is_established_ = false;
  bool is_flush_requested_ = false;
  bool is_throttled_ = false;
};

}  // namespace lemark::http2
