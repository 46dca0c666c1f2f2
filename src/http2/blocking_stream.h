#pragma once

#include <condition_variable>
#include <deque>

#include "http2/client_connection.h"

namespace lemark::http2 {

// A stream at either end for a thread other than the loop's, which calls only the methods declared here.
class BlockingStream : public Stream {
 public:
  explicit BlockingStream(EventLoop& loop, size_t max_message_bytes = default_max_message_bytes)
      : Stream(max_message_bytes), post_task_(loop.create_task_poster()) {}

  // Starts a call on a connection of its own, which closes with it.
  static std::shared_ptr<BlockingStream> open_call(EventLoop& loop, ClientOptions options,
                                                   CallHeaders headers);

  // Waits for the next message. Returns nothing once the input has ended.
  std::optional<Bytes> read_message();
  // Waits until the call has ended.
  Status wait_for_status();
  // As send_message, finish_output and cancel_stream. They do not wait.
  void post_message(std::string message);
  void post_finish(Status status = {});
  void post_cancel();

 protected:
  void handle_message(ByteView message) override;
  void handle_input_end() override;
  void handle_close(const Status& status) override;

 private:
  const std::function<void(Task)> post_task_;
  std::weak_ptr<Connection> own_connection_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Bytes> messages_;
  bool has_input_ended_ = false;
  std::optional<Status> status_;
};

// Connects, makes one unary call, and returns the encoded response. Throws the Error of any other status.
Bytes call_method(ClientOptions options, CallHeaders headers, std::string request);

}  // namespace lemark::http2
