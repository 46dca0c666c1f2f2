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
    : StreamCall(connections, replica), is_forwarding_(is_forwarding), handlers_(std::move(handlers)) {}

void SubmitStream::send_request(Request request) {
  write_queue_.push_back(std::move(request));
  schedule_write();
}

void SubmitStream::cancel_stream() {
  is_cancelled_ = true;
  write_queue_.clear();
  cancel_call();
}

void SubmitStream::handle_response(const v1::SubmitResponse& message) {
  if (!is_cancelled_) handlers_.on_response(message);
  for (const v1::SubmitResponse& response : message.further_responses()) {
    if (!is_cancelled_) handlers_.on_response(response);
  }
}

bool SubmitStream::prepare_request(v1::SubmitRequest& message) {
  if (write_queue_.empty()) return false;
  message.set_group_responses(true);
  message.clear_further_requests();
  message.clear_lookup_index();
  size_t byte_count = 0;
  for (int count = 0;
       count < max_submit_group_count && byte_count < submit_group_bytes && !write_queue_.empty();
       ++count, write_queue_.pop_front()) {
    const auto& [request_id, batch, lookup_index] = write_queue_.front();
    v1::SubmitRequest& request = count == 0 ? message : *message.add_further_requests();
    request.set_request_id(request_id);
    if (lookup_index) request.set_lookup_index(*lookup_index);
    request.set_compact_receipts(true);
    request.set_forward(is_forwarding_);
    request.set_omit_pending(!connections_.get_options().on_pending);
    set_batch(request, batch ? batch->encoded.get_view() : ByteView(),
              connections_.get_options().compress_batches);
    byte_count += std::max<size_t>(request.batch().size(), request.uncompressed_size());
  }
  return true;
}

void SubmitStream::handle_end(const Error& error) {
  if (!is_cancelled_) handlers_.on_failure(error);
}

}  // namespace lemark
