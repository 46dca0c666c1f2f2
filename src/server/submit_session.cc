#include "server/submit_session.h"

#include "common/compression.h"
#include "common/text.h"
#include "rpc/compact_receipts.h"
#include "rpc/conversions.h"

namespace lemark {
namespace {

// Charged per request on top of its size, so that the number of small requests is bounded too.
constexpr size_t request_overhead_bytes = 2048;
// One Ed25519 verification takes as long as parsing and hashing about this many bytes.
constexpr uint64_t signature_cost_bytes = 40'000;

// The size of a receipt in a response if it shares its proof and certificate with no other.
constexpr size_t receipt_response_bytes = 2048;

size_t count_receipts(const SubmitUpdate& update) {
  size_t receipt_count = 0;
  for (const ReceiptRun& run : update.receipts) receipt_count += run.get_count();
  return receipt_count;
}

// The client's fault, as opposed to a change of leader or an overload.
bool is_invalid_request(ErrorCode code) {
  return code == ErrorCode::invalid_argument || code == ErrorCode::bad_signature ||
         code == ErrorCode::permission_denied;
}

SharedBatch parse_own_batch(std::string_view origin, const Caller& caller, const SharedBytes& encoded) {
  SharedBatch batch = parse_batch(encoded);
  if (batch->member != caller.name || batch->public_key != caller.public_key) {
    throw_error(ErrorCode::permission_denied, "member {} may not submit a batch of member {} with key {}",
                quote_text(caller.name), quote_text(batch->member), to_hex(batch->public_key));
  }
  verify_batch_signature(origin, *batch);
  return batch;
}

grpc::ByteBuffer serialize_response(const v1::SubmitResponse& message) {
  const grpc::Slice slice(grpc_slice_malloc(message.ByteSizeLong()), grpc::Slice::STEAL_REF);
  message.SerializeWithCachedSizesToArray(const_cast<uint8_t*>(slice.begin()));
  return {&slice, 1};
}

}  // namespace

SubmitSession::~SubmitSession() {
  if (usage_) --usage_->stream_count;
}

void SubmitSession::admit_caller(const Caller& caller) {
  caller.require_role(CallerRole::member);
  usage_ = caller.usage;
  const size_t max_stream_count = context_.config.limits.max_stream_count;
  if (++usage_->stream_count > max_stream_count) {
    throw_error(ErrorCode::overloaded, "{} has {} Submit streams, its limit", caller.name, max_stream_count);
  }
  // A new stream counts as a call, or reopening the stream would avoid the delay after a refusal.
  read_delay_ = usage_->rate_limiter.reserve_events(1, std::chrono::steady_clock::now());
}

// An idle stream always reads, so a stream waits only for its own responses, never for another stream.
bool SubmitSession::is_window_full() const {
  return open_request_count_ > 0 && usage_->submit_bytes >= context_.config.limits.max_submit_bytes;
}

void SubmitSession::accept_request(v1::SubmitRequest& request, bool is_well_formed) {
  const size_t uncompressed_bytes = std::min<size_t>(request.uncompressed_size(), max_batch_bytes);
  const SubmitMetadata metadata{
      request.request_id(),
      request.batch().size() + uncompressed_bytes + request_overhead_bytes,
      std::chrono::steady_clock::now(),
      request.omit_pending(),
      uncompressed_bytes,
      request.forward(),
      request.compact_receipts(),
      request.has_lookup_index() ? std::optional(request.lookup_index()) : std::nullopt};
  usage_->submit_bytes += metadata.charged_bytes;
  ++context_.active_request_count;
  {
    const std::scoped_lock lock(mutex_);
    ++open_request_count_;
    groups_responses_ = groups_responses_ || request.group_responses();
  }
  try {
    if (!is_well_formed) {
      throw_error(ErrorCode::invalid_argument,
                  "further_requests is nested or has more than {} requests; none was executed",
                  max_submit_group_count - 1);
    }
    admit_request(metadata, SharedBytes(std::move(*request.mutable_batch())));
  } catch (const Error& error) {
    refuse_request(metadata, error);
  }
}

void SubmitSession::handle_message(grpc::ByteBuffer& encoded) {
  v1::SubmitRequest message;
  if (!grpc::SerializationTraits<v1::SubmitRequest>::Deserialize(&encoded, &message).ok()) {
    return finish_read(grpc::Status(grpc::INVALID_ARGUMENT, "the message is not a SubmitRequest"));
  }
  accept_message(message);
  finish_read();
}

void SubmitSession::accept_message(v1::SubmitRequest& message) {
  const bool is_well_formed = message.further_requests_size() < max_submit_group_count;
  accept_request(message, is_well_formed);
  if (!is_well_formed) return;
  for (v1::SubmitRequest& request : *message.mutable_further_requests()) {
    accept_request(request, request.further_requests().empty());
  }
}

void SubmitSession::admit_request(const SubmitMetadata& metadata, SharedBytes encoded) {
  // Governance may have rotated the key or suspended the member since the stream opened.
  SharedCaller caller = context_.callers.get_caller(caller_key_);
  caller->require_active_member();
  if (encoded.empty()) return answer_probe(metadata);
  Verification* verification = nullptr;
  {
    const std::scoped_lock lock(mutex_);
    verification = &verifications_.emplace_back(Verification{metadata});
  }
  const uint64_t cost = signature_cost_bytes + metadata.charged_bytes;
  context_.workers.submit_fair_task(
      usage_->worker_share, cost,
      [self = shared_from_this(), verification, caller = std::move(caller), encoded = std::move(encoded)] {
        self->verify_batch(*verification, *caller, encoded);
      });
}

void SubmitSession::answer_probe(const SubmitMetadata& metadata) {
  context_.host.post_request([self = shared_from_this(), metadata](Replica& replica) {
    const ReplicaStatus status = replica.get_status();
    self->context_.format_version = status.format_version;
    SubmitUpdate update{.leader_hint = status.leader, .is_final = true};
    if (!replica.accepts_batches(metadata.may_forward)) {
      update.error = Error(ErrorCode::not_leader, fmt::format("r{} is not the leader", status.id));
    }
    self->queue_response(metadata, std::move(update));
  });
}

void SubmitSession::verify_batch(Verification& verification, const Caller& caller,
                                 const SharedBytes& encoded) {
  SharedBatch batch;
  try {
    const size_t uncompressed_bytes = verification.metadata.uncompressed_bytes;
    batch = parse_own_batch(
        context_.config.replica.genesis.origin, caller,
        uncompressed_bytes == 0 ? encoded : decompress_bytes(encoded.get_view(), uncompressed_bytes));
  } catch (const Error& error) {
    refuse_request(verification.metadata, error);
  }
  const std::scoped_lock lock(mutex_);
  verification.batch = std::move(batch);
  verification.is_done = true;
  submit_verified_batches();
}

// Requires the lock, which keeps the batches in order.
void SubmitSession::submit_verified_batches() {
  for (; !verifications_.empty() && verifications_.front().is_done; verifications_.pop_front()) {
    Verification& next = verifications_.front();
    if (!next.batch) continue;
    SubmitCallback callback = [self = shared_from_this(), metadata = next.metadata,
                               batch = next.metadata.compact_receipts ? next.batch
                                                                      : nullptr](SubmitUpdate update) {
      if (update.is_final || !metadata.omit_pending) self->queue_response(metadata, std::move(update), batch);
    };
    context_.host.post_request([&context = context_, batch = std::move(next.batch),
                                callback = std::move(callback),
                                metadata = next.metadata](Replica& replica) mutable {
      context.format_version.store(replica.get_format_version(), std::memory_order_relaxed);
      replica.submit_batch({std::move(batch), std::move(callback), metadata.may_forward,
                            metadata.lookup_index, metadata.omit_pending});
    });
  }
}

void SubmitSession::refuse_request(const SubmitMetadata& metadata, const Error& error) {
  if (is_invalid_request(error.get_code())) {
    const Duration delay = usage_->rate_limiter.reserve_events(get_call_weight(metadata.charged_bytes),
                                                               std::chrono::steady_clock::now());
    const std::scoped_lock lock(mutex_);
    read_delay_ = delay;
  }
  queue_response(metadata, {.error = error, .is_final = true});
}

void SubmitSession::queue_response(const SubmitMetadata& metadata, SubmitUpdate update, SharedBatch batch) {
  Response response{metadata, std::move(update), std::move(batch)};
  queue_outputs({&response, 1});
}

// Requires a queued response.
std::vector<SubmitSession::Response> SubmitSession::take_responses() {
  const std::scoped_lock lock(mutex_);
  std::vector<Response> responses;
  size_t receipt_count = 0;
  do {
    receipt_count += count_receipts(responses.emplace_back(std::move(outputs_.front())).update);
    outputs_.pop_front();
  } while (groups_responses_ && !outputs_.empty() && responses.size() < max_submit_group_count &&
           receipt_count * receipt_response_bytes < submit_group_bytes);
  return responses;
}

void SubmitSession::write_outputs() {
  v1::SubmitResponse message;
  CompletedRequests completed;
  bool is_first = true;
  for (Response& response : take_responses()) {
    record_response(response);
    if (response.batch) {
      for (ReceiptRun& run : response.update.receipts) compact_leaves(*response.batch, run);
    }
    if (response.update.is_final) {
      ++completed.count;
      completed.charged_bytes += response.metadata.charged_bytes;
    }
    v1::SubmitResponse& target = std::exchange(is_first, false) ? message : *message.add_further_responses();
    target = to_proto(response.update);
    target.set_request_id(response.metadata.request_id);
    target.set_format_version(context_.format_version);
  }
  write_message(serialize_response(message),
                [self = shared_from_this(), completed](bool is_ok) { self->handle_write(completed, is_ok); });
}

void SubmitSession::handle_write(CompletedRequests completed, bool is_ok) {
  finish_write(completed.count, is_ok);
  if (completed.count == 0) return;
  usage_->submit_bytes -= completed.charged_bytes;
  context_.active_request_count -= completed.count;
  advance_stream();
}

void SubmitSession::record_response(const Response& response) {
  if (response.update.error) context_.metrics.count_request_error(response.update.error->get_code());
  const size_t receipt_count = count_receipts(response.update);
  if (receipt_count == 0) return;
  context_.metrics.record_receipts(receipt_count,
                                   std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() -
                                                                        response.metadata.arrival_time));
}

}  // namespace lemark
