#include "client/submit_stream.h"

#include "common/compression.h"

namespace lemark {
namespace {

// A smaller batch compresses poorly, and costs little to send.
constexpr size_t min_compressed_batch_bytes = size_t{16} << 10;
// Without entropy coding, which costs time on both sides.
constexpr int compression_level = -3;
constexpr double max_compressed_fraction = 0.75;

void set_batch(v1::SubmitRequest& request, ByteView batch, bool may_compress) {
  const SharedBytes compressed = may_compress && batch.size() >= min_compressed_batch_bytes &&
                                         estimate_random_fraction(batch) < max_compressed_fraction
                                     ? compress_bytes(batch, compression_level)
                                     : SharedBytes();
  const bool is_compressed =
      !compressed.empty() &&
      static_cast<double>(compressed.size()) < static_cast<double>(batch.size()) * max_compressed_fraction;
  request.set_uncompressed_size(is_compressed ? batch.size() : 0);
  request.mutable_batch()->assign(to_string_view(is_compressed ? compressed.get_view() : batch));
}

}  // namespace

SubmitStream::SubmitStream(Connections& connections, ReplicaId replica, Handlers handlers)
    : StreamCall(connections, replica), handlers_(std::move(handlers)) {}

void SubmitStream::encode_request(const Request& request, const ClientOptions& options,
                                  v1::SubmitRequest& message) {
  const auto& [request_id, batch, submission_time, deadline] = request;
  message.set_request_id(request_id);
  message.set_compact_receipts(true);
  message.set_forward(true);
  message.set_omit_pending(!options.on_pending);
  if (!batch) return;
  const TimePoint now = Clock::now();
  constexpr std::chrono::milliseconds unit(1);
  message.set_age_ms(std::clamp<int64_t>((now - submission_time) / unit, 0, UINT32_MAX));
  message.set_timeout_ms(std::clamp<int64_t>((deadline - now) / unit + 1, 1, UINT32_MAX));
  set_batch(message, batch->encoded.get_view(), options.compress_batches);
  // Before format version 4, execution takes another spelling for another reference.
  if (batch->get_version() < format_version_4)
    message.mutable_reference_checks()->Resize(static_cast<int>(batch->items.size()),
                                               v1::SubmitRequest::SPELLINGS);
}

// Another thread can adopt a configuration without the replica, just after its selection.
void SubmitStream::start_stream(bool may_share_connection) {
  const std::string failure = describe_failure([&] { start_call("Ledger/Submit", may_share_connection); });
  if (failure.empty()) return;
  connections_.get_executor().post_task([self = share_as<SubmitStream>(), failure] {
    self->handle_end({ErrorCode::unavailable, failure});
  });
}

void SubmitStream::send_request(Request request) {
  write_queue_.push_back(std::move(request));
  schedule_write();
}

void SubmitStream::abandon_stream() {
  is_cancelled_ = true;
  write_queue_.clear();
  cancel_stream();
}

void SubmitStream::handle_response(const v1::SubmitResponse& message) {
  if (!is_cancelled_) handlers_.on_response(message);
  for (const v1::SubmitResponse& response : message.further_responses()) {
    if (!is_cancelled_) handlers_.on_response(response);
  }
}

// The requests of one iteration of the loop share a message.
void SubmitStream::schedule_write() {
  if (write_queue_.empty() || !is_open() || std::exchange(is_write_scheduled_, true)) return;
  get_loop().defer_task([self = share_as<SubmitStream>()] {
    self->is_write_scheduled_ = false;
    while (self->is_open() && !self->write_queue_.empty() && self->get_unsent_bytes() < submit_group_bytes)
      self->write_message();
  });
}

void SubmitStream::write_message() {
  thread_local v1::SubmitRequest message;  // Reuses its allocations.
  message.Clear();
  message.set_group_responses(true);
  size_t byte_count = 0;
  for (int count = 0;
       count < max_submit_group_count && byte_count < submit_group_bytes && !write_queue_.empty();
       ++count, write_queue_.pop_front()) {
    v1::SubmitRequest& request = count == 0 ? message : *message.add_further_requests();
    encode_request(write_queue_.front(), connections_.get_options(), request);
    byte_count += std::max<size_t>(request.batch().size(), request.uncompressed_size());
  }
  send_proto(message);
}

void SubmitStream::handle_end(const Error& error) {
  if (!is_cancelled_) handlers_.on_failure(error);
}

}  // namespace lemark
