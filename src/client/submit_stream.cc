#include "client/submit_stream.h"

namespace lemark {

SubmitStream::SubmitStream(Connections& connections, ReplicaId replica, Handlers handlers)
    : connections_(connections), replica_(replica), handlers_(std::move(handlers)) {}

void SubmitStream::start_stream() {
  request_.set_omit_pending(!connections_.get_options().on_pending);
  set_configuration_number(context_, connections_.get_context().get_configuration()->number);
  call_ = connections_.get_stub(replica_)->AsyncSubmit(&context_, connections_.get_executor().get_queue(),
                                                       create_tag(&SubmitStream::handle_start));
}

void SubmitStream::send_request(uint64_t request_id, SharedBatch batch) {
  write_queue_.emplace_back(request_id, std::move(batch));
  if (is_writable_) handle_write(true);
}

void SubmitStream::cancel_stream() {
  is_cancelled_ = true;
  write_queue_.clear();
  context_.TryCancel();
}

void* SubmitStream::create_tag(void (SubmitStream::*method)(bool)) {
  return connections_.get_executor().create_tag(
      [stream = shared_from_this(), method](bool is_ok) { (*stream.*method)(is_ok); });
}

void SubmitStream::handle_start(bool is_ok) {
  if (!is_ok) return handle_read(false);
  call_->Read(&response_, create_tag(&SubmitStream::handle_read));
  handle_write(true);
}

void SubmitStream::handle_read(bool is_ok) {
  if (!is_ok) {
    has_ended_ = true;
    call_->Finish(&status_, create_tag(&SubmitStream::handle_finish));
    return;
  }
  if (!is_cancelled_) handlers_.on_response(response_);
  call_->Read(&response_, create_tag(&SubmitStream::handle_read));
}

// A failed write needs no handling, because the outstanding read fails too.
void SubmitStream::handle_write(bool is_ok) {
  is_writable_ = is_ok && !has_ended_;
  if (!is_writable_ || write_queue_.empty()) return;
  const auto [request_id, batch] = std::move(write_queue_.front());
  write_queue_.pop_front();
  request_.set_request_id(request_id);
  request_.mutable_batch()->assign(batch ? to_string_view(batch->encoded.get_view()) : "");
  is_writable_ = false;
  call_->Write(request_, create_tag(&SubmitStream::handle_write));
}

void SubmitStream::handle_finish(bool /*is_ok*/) {
  if (is_cancelled_) return;
  const Error error = status_.ok() ? Error(ErrorCode::unavailable, "the replica closed the stream")
                                   : from_grpc_status(status_);
  handlers_.on_failure(attribute_error(replica_, error));
}

}  // namespace lemark
