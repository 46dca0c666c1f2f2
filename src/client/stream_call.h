#pragma once

#include "client/connections.h"

namespace lemark {

// One bidirectional call to one replica. Every method runs on the executor's thread.
template <typename Response>
class StreamCall : public http2::Stream {
 public:
  ReplicaId get_replica() const { return replica_; }
  // True while the call has a connection, and after any response.
  bool has_started() const { return has_response_ || (connection_ && connection_->is_established()); }
  bool has_ended() const { return !is_open(); }
  bool has_own_connection() const { return has_own_connection_; }
  http2::UploadProgress get_upload_progress() const {
    return connection_ ? connection_->get_upload_progress() : http2::UploadProgress();
  }
  bool should_await_download(TimePoint now) const {
    return connection_ && connections_.should_await_download(replica_, *connection_, now);
  }
  // Closes the connection, unless another call uses it.
  void release_connection() {
    if (connection_ && connection_->get_stream_count() == 1)
      connection_->close_connection("the client has moved to another replica");
  }

 protected:
  StreamCall(Connections& connections, ReplicaId replica) : connections_(connections), replica_(replica) {}

  virtual void handle_response(const Response& response) = 0;
  // The call has ended, which is always a failure.
  virtual void handle_end(const Error& error) = 0;

  // Throws Error(invalid_argument) unless the configuration has the replica.
  void start_call(std::string_view method, bool may_share_connection = false) {
    if (may_share_connection) connection_ = connections_.find_shared_connection(replica_);
    has_own_connection_ = !connection_;
    if (has_own_connection_) connection_ = connections_.get_connection(replica_);
    connections_.get_executor().add_work_count(1);
    connection_->start_call(connections_.create_headers(method), shared_from_this());
  }

  Connections& connections_;
  const ReplicaId replica_;

 private:
  void handle_message(ByteView message) override {
    has_response_ = true;
    thread_local Response response;  // Reuses its allocations.
    if (!response.ParseFromArray(message.data(), static_cast<int>(message.size())))
      throw_error(ErrorCode::unavailable, "the response is not a {}", Response::descriptor()->name());
    handle_response(response);
  }

  void handle_close(const http2::Status& status) override {
    connection_.reset();
    handle_end(attribute_error(replica_, status.is_ok()
                                             ? Error(ErrorCode::unavailable, "the replica closed the stream")
                                             : http2::to_error(status)));
    connections_.get_executor().add_work_count(-1);
  }

  std::shared_ptr<http2::ClientConnection> connection_;
  bool has_own_connection_ = true;
  bool has_response_ = false;
};

}  // namespace lemark
