#include "http2/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include "http2/session_callbacks.h"

namespace lemark::http2 {
namespace {

// A connection reads this much per iteration, so that it cannot delay the others for long.
constexpr size_t read_bytes = size_t{64} << 10;
// A client reads until its socket is empty, since each response ends work and a late one causes more. This
// bounds the time that one replica can take.
constexpr int max_client_read_count = 32;
constexpr size_t write_bytes = size_t{48} << 10;
constexpr size_t tls_record_bytes = size_t{16} << 10;
// No gRPC client causes this cost with one read.
constexpr size_t max_read_cost_bytes = size_t{64} << 20;

}  // namespace

Connection::Connection(EventLoop& loop, SSL_CTX& tls_context, TlsRole role,
                       Clock::duration keepalive_interval)
    : loop_(&loop), tls_(tls_context), keepalive_interval_(keepalive_interval) {
  tls_.start_handshake(role);
}

Connection::~Connection() {
  for (const auto& [stream_id, stream] : streams_) stream->connection_ = nullptr;
  nghttp2_session_del(session_);
  if (descriptor_ >= 0) close(descriptor_);
}

void Connection::close_connection(std::string reason) {
  if (is_closed()) return;
  close_reason_ = std::move(reason);
  loop_->defer_task([this, self = shared_from_this()] {
    loop_->cancel_task(timer_);
    handle_close();
    replace_socket(-1, 0);
    while (!streams_.empty())
      remove_stream(streams_.begin()->first, {StatusCode::unavailable, *close_reason_});
  });
}

void Connection::replace_socket(int descriptor, uint32_t events) {
  if (descriptor_ >= 0) {
    loop_->remove_socket(descriptor_);
    close(descriptor_);
  }
  descriptor_ = descriptor;
  events_ = events;
  if (descriptor < 0) return;
  const int is_enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  loop_->add_socket(descriptor, events, shared_from_this());
}

void Connection::set_timer(Clock::duration delay, Task task) {
  auto run_task = [self = shared_from_this(), task = std::move(task)] {
    if (!self->is_closed()) task();
  };
  loop_->cancel_task(std::exchange(timer_, loop_->schedule_task(Clock::now() + delay, std::move(run_task))));
}

nghttp2_session* Connection::get_session() {
  if (session_ == nullptr) session_ = SessionCallbacks::create_session(*this);
  return session_;
}

void Connection::start_session() {
  is_established_ = true;
  get_session();
  set_timer(keepalive_interval_, [this] { check_liveness(); });
  handle_session_start();
  tls_.set_input(early_input_);
  process_input();
  early_input_ = Bytes();
  request_flush();
}

void Connection::move_to_loop(EventLoop& loop) {
  loop_->cancel_task(std::exchange(timer_, {}));
  loop_->remove_socket(descriptor_);
  loop_->defer_task([this, self = shared_from_this(), &loop] {
    loop_ = &loop;
    loop.post_task([this, self] {
      loop_->add_socket(descriptor_, events_, self);
      start_session();
    });
  });
}

void Connection::check_liveness() {
  if (++silent_interval_count_ > 2) return close_connection("the peer did not answer a ping");
  if (silent_interval_count_ == 2) {
    nghttp2_submit_ping(session_, NGHTTP2_FLAG_NONE, nullptr);
    request_flush();
  }
  set_timer(keepalive_interval_, [this] { check_liveness(); });
}

Stream* Connection::find_stream(int32_t stream_id) const {
  const auto found = streams_.find(stream_id);
  return found == streams_.end() ? nullptr : found->second.get();
}

void Connection::add_stream(int32_t stream_id, const std::shared_ptr<Stream>& stream,
                            std::optional<TimePoint> deadline) {
  streams_.emplace(stream_id, stream);
  stream->connection_ = this;
  stream->loop_ = loop_;
  stream->id_ = stream_id;
  stream->quota_ = quota_;
  if (!deadline) return;
  stream->deadline_timer_ = loop_->schedule_task(*deadline, [stream] {
    stream->fail_stream({StatusCode::deadline_exceeded, "Deadline Exceeded"});
  });
}

void Connection::remove_stream(int32_t stream_id, const Status& status) {
  if (const auto node = streams_.extract(stream_id)) node.mapped()->close_stream(status);
}

void Connection::submit_call(const CallHeaders& headers, const std::shared_ptr<Stream>& stream) {
  if (nghttp2_session_check_request_allowed(get_session()) == 0)
    close_connection("the connection accepts no further call");
  const int32_t stream_id = is_closed() ? -1 : SessionCallbacks::submit_request(session_, headers);
  if (stream_id < 0) {
    close_connection(nghttp2_strerror(stream_id));
    stream->loop_ = loop_;
    return loop_->defer_task([stream, reason = *close_reason_] {
      stream->close_stream({StatusCode::unavailable, reason});
    });
  }
  add_stream(stream_id, stream, headers.deadline);
  stream->has_sent_headers_ = true;
  request_flush();
}

void Connection::receive_call(int32_t stream_id) {
  const auto result = capture_error([this] { return accept_call(incoming_headers_); });
  const auto* stream = std::get_if<std::shared_ptr<Stream>>(&result);
  if (stream != nullptr && *stream) {
    add_stream(stream_id, *stream, incoming_headers_.deadline);
    return (*stream)->start_stream();
  }
  const Status status = stream == nullptr ? to_status(std::get<Error>(result))
                                          : Status{StatusCode::unimplemented, unknown_method_message};
  SessionCallbacks::submit_response(session_, stream_id, &status);
}

void Connection::request_output(Stream& stream) {
  if (std::exchange(stream.has_sent_headers_, true)) {
    nghttp2_session_resume_data(session_, stream.id_);
  } else {
    SessionCallbacks::submit_response(session_, stream.id_,
                                      stream.final_status_ ? &*stream.final_status_ : nullptr);
  }
  request_flush();
}

void Connection::reset_stream(const Stream& stream) {
  const bool is_exhausted = stream.cancel_status_->code == StatusCode::resource_exhausted;
  nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, stream.id_,
                            is_exhausted ? NGHTTP2_ENHANCE_YOUR_CALM : NGHTTP2_CANCEL);
  // The socket may never take the frame.
  loop_->defer_task(
      [self = shared_from_this(), stream_id = stream.id_] { self->remove_stream(stream_id, {}); });
  request_flush();
}

void Connection::acknowledge_input(const Stream& stream, size_t byte_count) {
  nghttp2_session_consume_stream(session_, stream.id_, byte_count);
  if (nghttp2_session_want_write(session_) != 0) request_flush();
}

void Connection::handle_events(uint32_t events) {
  if (is_in_handshake_step_) return;
  if ((events & EPOLLOUT) != 0) flush_output();
  const int max_read_count = is_established_ && !quota_ ? max_client_read_count : 1;
  for (int count = 0; count < max_read_count && !is_closed(); ++count) {
    if (read_socket() < read_bytes) return;
  }
}

size_t Connection::read_socket() {
  std::array<uint8_t, read_bytes> ciphertext;  // NOLINT(*-member-init)
  const ssize_t size = recv(descriptor_, ciphertext.data(), ciphertext.size(), 0);
  const ByteView input = std::span(ciphertext).first(std::max<ssize_t>(size, 0));
  if (size == 0) {
    close_connection("the peer closed the connection");
  } else if (size < 0 && errno != EAGAIN && errno != EINTR) {
    close_connection(std::generic_category().message(errno));
  } else if (!is_established_) {
    start_handshake_step(input);
  } else {
    tls_.set_input(input);
    process_input();
  }
  return input.size();
}

void Connection::start_handshake_step(ByteView input) {
  if (handshake_loop_ == nullptr) return finish_handshake_step(run_handshake_step(input));
  is_in_handshake_step_ = true;
  loop_->set_socket_events(descriptor_, events_ = EPOLLONESHOT);  // An error is reported at most once.
  handshake_loop_->post_task(
      [this, self = shared_from_this(), bytes = to_bytes(input), post_task = loop_->create_task_poster()] {
        post_task([this, self, is_complete = run_handshake_step(bytes)] {
          is_in_handshake_step_ = false;
          if (!is_closed()) finish_handshake_step(is_complete);
        });
      });
}

Result<bool> Connection::run_handshake_step(ByteView input) {
  tls_.set_input(input);
  Result<bool> is_complete = capture_error([this] { return tls_.continue_handshake(); });
  early_input_ = to_bytes(tls_.get_input());
  return is_complete;
}

void Connection::finish_handshake_step(const Result<bool>& is_complete) {
  flush_output();
  if (const auto* error = std::get_if<Error>(&is_complete)) return close_connection(error->what());
  if (!is_closed() && std::get<bool>(is_complete)) handle_handshake();
}

void Connection::process_input() {
  const bool has_input = !tls_.get_input().empty();
  if (has_input) silent_interval_count_ = 0;
  bool has_incomplete_record = false;
  input_cost_bytes_ += tls_.get_input().size();
  std::array<uint8_t, tls_record_bytes> plaintext;  // NOLINT(*-member-init)
  // `plaintext` takes a whole record, so OpenSSL holds none back once it has consumed the input.
  while (!is_closed() && !tls_.get_input().empty()) {
    const Result<size_t> size = capture_error([&] { return tls_.decrypt_bytes(plaintext); });
    if (const auto* error = std::get_if<Error>(&size)) return close_connection(error->what());
    has_incomplete_record = std::get<size_t>(size) == 0;
    const ssize_t result = nghttp2_session_mem_recv(session_, plaintext.data(), std::get<size_t>(size));
    if (result < 0) close_connection(fmt::format("HTTP/2: {}", nghttp2_strerror(static_cast<int>(result))));
    if (quota_ && input_cost_bytes_ > max_read_cost_bytes) close_connection("the peer sent too many frames");
  }
  tls_.set_input({});
  if (has_input) report_upload_progress(has_incomplete_record || has_incomplete_message_);
  if (nghttp2_session_want_write(session_) != 0 || nghttp2_session_want_read(session_) == 0) request_flush();
  if (quota_) throttle_input();
}

void Connection::report_upload_progress(bool is_input_incomplete) {
  if (!is_input_incomplete) return next_upload_report_time_.reset();
  const TimePoint now = Clock::now();
  if (next_upload_report_time_) {
    if (now < *next_upload_report_time_) return;
    if (quota_) {
      nghttp2_submit_window_update(session_, NGHTTP2_FLAG_NONE, 0, upload_report_increment);
    } else {
      download_progress_.record_report(now);
    }
  }
  next_upload_report_time_ = now + upload_report_interval;
}

void Connection::throttle_input() {
  const TimePoint now = Clock::now();
  const Duration delay = quota_->input_limiter.reserve_events(std::exchange(input_cost_bytes_, 0), now);
  if (delay == Duration::zero() || std::exchange(is_throttled_, true)) return;
  update_events();
  loop_->schedule_task(now + delay, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) {
      self->is_throttled_ = false;
      self->update_events();
    }
  });
}

void Connection::request_flush() {
  if (!is_established_ || std::exchange(is_flush_requested_, true)) return;
  loop_->defer_task([self = shared_from_this()] {
    self->is_flush_requested_ = false;
    self->flush_output();
  });
}

void Connection::flush_output() {
  thread_local Bytes plaintext;
  for (bool has_more_frames = is_established_; !is_closed() && write_socket() && has_more_frames;) {
    plaintext.clear();
    while (has_more_frames && plaintext.size() < write_bytes) {
      const uint8_t* bytes = nullptr;
      const ssize_t size = nghttp2_session_mem_send(session_, &bytes);
      if (size < 0)
        return close_connection(fmt::format("HTTP/2: {}", nghttp2_strerror(static_cast<int>(size))));
      plaintext.insert(plaintext.end(), bytes, bytes + size);
      has_more_frames = size > 0;
    }
    if (plaintext.empty()) break;
    const std::string failure = describe_failure([this] { tls_.encrypt_bytes(plaintext); });
    if (!failure.empty()) return close_connection(failure);
  }
  if (is_established_ && nghttp2_session_want_read(session_) == 0 &&
      nghttp2_session_want_write(session_) == 0) {
    close_connection("the HTTP/2 session has ended");
  }
  update_events();
  for (const auto& stream : drained_streams_) {
    if (stream->is_open() && stream->get_unsent_bytes() == 0) stream->handle_output_drained();
  }
  drained_streams_.clear();
}

bool Connection::write_socket() {
  Bytes& output = tls_.get_output();
  if (output.empty()) return true;
  const ssize_t size = send(descriptor_, output.data(), output.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN && errno != EINTR) close_connection(std::generic_category().message(errno));
  if (size > 0) {
    output.erase(output.begin(), output.begin() + size);
    // The next message may then carry the ACK of the answer. Linux reverts this after each delayed ACK.
    const int is_quick = 0;
    setsockopt(descriptor_, IPPROTO_TCP, TCP_QUICKACK, &is_quick, sizeof is_quick);
  }
  // The allocator gives the next connection this buffer, while it is still in the CPU's cache.
  if (output.empty()) output = Bytes();
  return output.empty();
}

// A server does not read from a client that does not read, because input causes output.
void Connection::update_events() {
  if (is_closed()) return;
  const bool is_blocked = !tls_.get_output().empty();
  uint32_t events = is_blocked ? uint32_t{EPOLLOUT} : 0;
  if (!is_throttled_ && !(is_blocked && quota_)) events |= EPOLLIN;
  if (std::exchange(events_, events) != events) loop_->set_socket_events(descriptor_, events);
}

}  // namespace lemark::http2
