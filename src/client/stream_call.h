#pragma once

#include "client/connections.h"

namespace lemark {

// The life cycle of one bidirectional call to one replica. One read is always outstanding, and at most one
// write. Every method runs on the executor's thread.
template <typename Request, typename Response>
class StreamCall : public std::enable_shared_from_this<StreamCall<Request, Response>> {
 public:
  virtual ~StreamCall() = default;

  ReplicaId get_replica() const { return replica_; }
  // True once the call has had a connection.
  bool has_started() const { return has_started_; }
  bool has_ended() const { return has_ended_; }

 protected:
  using Call = grpc::ClientAsyncReaderWriter<Request, Response>;
  using StartMethod = std::unique_ptr<Call> (Connections::Stub::*)(grpc::ClientContext*,
                                                                   grpc::CompletionQueue*, void*);

  StreamCall(Connections& connections, ReplicaId replica) : connections_(connections), replica_(replica) {}

  // Turns `request`, the previous message, into the next one. Returns false if nothing is queued.
  virtual bool prepare_request(Request& request) = 0;
  virtual void handle_response(const Response& response) = 0;
  // The call has ended, which is always a failure.
  virtual void handle_end(const Error& error) = 0;

  void start_call(Connections::Stub& stub, StartMethod start_method) {
    set_configuration_number(context_, connections_.get_context().get_configuration()->number);
    call_ = (stub.*start_method)(&context_, connections_.get_executor().get_queue(),
                                 create_tag(&StreamCall::handle_start));
  }
  // handle_end runs later.
  void cancel_call() { context_.TryCancel(); }
  // Writes the queued requests now, or after the outstanding write.
  void start_write() {
    if (is_writable_) handle_write(true);
  }
  // Like start_write, but after the current task, which may queue more requests.
  void schedule_write() {
    if (!std::exchange(is_writable_, false)) return;
    connections_.get_executor().schedule_task(
        {}, [self = this->shared_from_this()] { self->handle_write(true); });
  }

  Connections& connections_;
  const ReplicaId replica_;

 private:
  void* create_tag(void (StreamCall::*method)(bool)) {
    return connections_.get_executor().create_tag(
        [self = this->shared_from_this(), method](bool is_ok) { (*self.*method)(is_ok); });
  }

  void handle_start(bool is_ok) {
    if (!is_ok) return handle_read(false);
    has_started_ = true;
    call_->Read(&response_, create_tag(&StreamCall::handle_read));
    handle_write(true);
  }

  void handle_read(bool is_ok) {
    if (!is_ok) {
      has_ended_ = true;
      return call_->Finish(&status_, create_tag(&StreamCall::handle_finish));
    }
    handle_response(response_);
    call_->Read(&response_, create_tag(&StreamCall::handle_read));
  }

  // A failed write needs no handling, because the outstanding read fails too.
  void handle_write(bool is_ok) {
    is_writable_ = is_ok && !has_ended_;
    if (!is_writable_ || !prepare_request(request_)) return;
    is_writable_ = false;
    call_->Write(request_, create_tag(&StreamCall::handle_write));
  }

  void handle_finish(bool /*is_ok*/) {
    const Error error = status_.ok() ? Error(ErrorCode::unavailable, "the replica closed the stream")
                                     : from_grpc_status(status_);
    handle_end(attribute_error(replica_, error));
  }

  grpc::ClientContext context_;
  std::unique_ptr<Call> call_;
  Request request_;
  Response response_;
  grpc::Status status_;
  bool is_writable_ = false;
  bool has_started_ = false;
  bool has_ended_ = false;
};

}  // namespace lemark
