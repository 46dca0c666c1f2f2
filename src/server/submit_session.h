#pragma once

#include "lemark/v1/ledger.grpc.pb.h"
#include "server/stream_session.h"

namespace lemark {

// gRPC would report a malformed request as the end of the stream, so SubmitSession parses the bytes itself.
using LedgerService = v1::Ledger::WithRawMethod_Submit<v1::Ledger::AsyncService>;

// A request from its arrival until its final response is written.
struct SubmitMetadata {
  uint64_t request_id = 0;
  size_t charged_bytes = 0;
  std::chrono::steady_clock::time_point arrival_time;
  bool omit_pending = false;
  size_t uncompressed_bytes = 0;  // 0 if the batch is not compressed.
  bool may_forward = false;
  bool compact_receipts = false;
  std::optional<LogIndex> lookup_index;
};

struct QueuedSubmitUpdate {
  SubmitMetadata metadata;
  SubmitUpdate update;
  SharedBatch batch;  // If the receipts may be compact.
};

// One Submit stream. An RPC thread reads batches, workers verify them in parallel, the replica gets
// them in the order of arrival, and workers write the responses.
class SubmitSession final
    : public StreamSession<SubmitSession, grpc::ByteBuffer, grpc::ByteBuffer, QueuedSubmitUpdate> {
 public:
  using StreamSession::StreamSession;
  ~SubmitSession() override;

 private:
  using Response = QueuedSubmitUpdate;
  struct Verification {
    SubmitMetadata metadata;
    bool is_done = false;
    SharedBatch batch;  // Null if the batch was refused.
  };
  struct CompletedRequests {
    size_t count = 0;
    size_t charged_bytes = 0;
  };

  void admit_caller(const Caller& caller) override;
  void handle_message(grpc::ByteBuffer& encoded) override;
  bool is_window_full() const override;
  void write_outputs() override;

  void accept_message(v1::SubmitRequest& message);
  void accept_request(v1::SubmitRequest& request, bool is_well_formed);
  void admit_request(const SubmitMetadata& metadata, SharedBytes encoded);
  void answer_probe(const SubmitMetadata& metadata);
  void verify_batch(Verification& verification, const Caller& caller, const SharedBytes& encoded);
  void submit_verified_batches();
  void refuse_request(const SubmitMetadata& metadata, const Error& error);
  void queue_response(const SubmitMetadata& metadata, SubmitUpdate update, SharedBatch batch = nullptr);
  std::vector<Response> take_responses();
  void handle_write(CompletedRequests completed, bool is_ok);
  void record_response(const Response& response);

  // Guarded by mutex_.
  std::deque<Verification> verifications_;
  bool groups_responses_ = false;
};

}  // namespace lemark
