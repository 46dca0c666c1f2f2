#include "http2/blocking_stream.h"

namespace lemark::http2 {

std::shared_ptr<BlockingStream> BlockingStream::open_call(EventLoop& loop, ClientOptions options,
                                                          CallHeaders headers) {
  auto stream = std::make_shared<BlockingStream>(loop);
  loop.post_task([&loop, stream, options = std::move(options), headers = std::move(headers)] {
    const auto connection = ClientConnection::open_connection(loop, options);
    stream->own_connection_ = connection;
    connection->start_call(headers, stream);
  });
  return stream;
}

std::optional<Bytes> BlockingStream::read_message() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return !messages_.empty() || has_input_ended_; });
  if (messages_.empty()) return std::nullopt;
  Bytes message = std::move(messages_.front());
  messages_.pop_front();
  post_task_([self = shared_from_this()] { self->resume_input(); });
  return message;
}

Status BlockingStream::wait_for_status() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return status_.has_value(); });
  return *status_;
}

void BlockingStream::post_message(std::string message) {
  post_task_([self = shared_from_this(), message = std::move(message)] {
    self->send_message(to_byte_view(message));
  });
}

void BlockingStream::post_finish(Status status) {
  post_task_([self = shared_from_this(), status = std::move(status)] { self->finish_output(status); });
}

void BlockingStream::post_cancel() {
  post_task_([self = shared_from_this()] { self->cancel_stream(); });
}

void BlockingStream::handle_message(ByteView message) {
  pause_input();
  const std::scoped_lock lock(mutex_);
  messages_.push_back(to_bytes(message));
  changed_.notify_all();
}

void BlockingStream::handle_input_end() {
  const std::scoped_lock lock(mutex_);
  has_input_ended_ = true;
  changed_.notify_all();
}

void BlockingStream::handle_close(const Status& status) {
  if (const auto connection = own_connection_.lock()) connection->close_connection("the call has ended");
  const std::scoped_lock lock(mutex_);
  has_input_ended_ = true;
  status_ = status;
  changed_.notify_all();
}

Bytes call_method(ClientOptions options, CallHeaders headers, std::string request) {
  EventLoop loop("call", ThreadClass::relay);
  const auto stream = BlockingStream::open_call(loop, std::move(options), std::move(headers));
  stream->post_message(std::move(request));
  stream->post_finish();
  std::optional<Bytes> response = stream->read_message();
  if (const Status status = stream->wait_for_status(); !status.is_ok()) throw to_error(status);
  if (!response) throw_error(ErrorCode::unavailable, "the call ended without a response");
  return std::move(*response);
}

}  // namespace lemark::http2
