#include "client/submit_stream.h"

#include "common/compression.h"

namespace lemark {
namespace {

// A smaller batch compresses poorly, and costs little to send.
constexpr size_t min_compressed_batch_bytes = size_t{16} << 10;
// Without entropy coding, which costs time on both sides.
constexpr int compression_level = -1;

void set_batch(v1::SubmitRequest& request, ByteView batch, bool may_compress) {
  const SharedBytes compressed = may_compress && batch.size() >= min_compressed_batch_bytes
                                     ? compress_bytes(batch, compression_level)
                                     : SharedBytes();
  const bool is_compressed = !compressed.empty() && compressed.size() < batch.size() * 3 / 4;
  request.set_uncompressed_size(is_compressed ? batch.size() : 0);
  request.mutable_batch()->assign(to_string_view(is_compressed ? compressed.get_view() : batch));
}

}  // namespace

SubmitStream::SubmitStream(Connections& connections, ReplicaId replica, bool is_forwarding, Handlers handlers)
    : connections_(connections),
      replica_(replica),
      is_forwarding_(is_forwarding),
      handlers_(std::move(handlers)) {}

void SubmitStream::start_stream() {
  set_configuration_number(context_, connections_.get_context().get_configuration()->number);
  request_.set_group_responses(true);
  call_ = connections_.get_stub(replica_)->AsyncSubmit(&context_, connections_.get_executor().get_queue(),
                                                       create_tag(&SubmitStream::handle_start));
}

void SubmitStream::send_request(uint64_t request_id, SharedBatch batch) {
  write_queue_.emplace_back(request_id, std::move(batch));
  // The write waits for the current task, which may send more requests.
  if (!std::exchange(is_writable_, false)) return;
  connections_.get_executor().schedule_task({},
                                            [stream = shared_from_this()] { stream->handle_write(true); });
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
  for (const v1::SubmitResponse& response : response_.further_responses()) {
    if (!is_cancelled_) handlers_.on_response(response);
  }
  call_->Read(&response_, create_tag(&SubmitStream::handle_read));
}

// A failed write needs no handling, because the outstanding read fails too.
void SubmitStream::handle_write(bool is_ok) {
  is_writable_ = is_ok && !has_ended_;
  if (!is_writable_ || write_queue_.empty()) return;
  request_.clear_further_requests();
  size_t byte_count = 0;
  for (int count = 0;
       count < max_submit_group_count && byte_count < submit_group_bytes && !write_queue_.empty();
       ++count, write_queue_.pop_front()) {
    const auto& [request_id, batch] = write_queue_.front();
    v1::SubmitRequest& request = count == 0 ? request_ : *request_.add_further_requests();
    request.set_request_id(request_id);
    request.set_forward(is_forwarding_);
    request.set_omit_pending(!connections_.get_options().on_pending);
    set_batch(request, batch ? batch->encoded.get_view() : ByteView(),
              connections_.get_options().compress_batches);
    byte_count += std::max<size_t>(request.batch().size(), request.uncompressed_size());
  }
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
