#pragma once

#include <deque>

#include "lemark/v1/ledger.grpc.pb.h"
#include "server/service_context.h"

namespace lemark {

// gRPC would report a malformed request as the end of the stream, so SubmitSession parses the bytes itself.
using LedgerService = v1::Ledger::WithRawMethod_Submit<v1::Ledger::AsyncService>;

// One Submit stream. An RPC thread reads batches, workers verify them in parallel, the replica gets
// them in the order of arrival, and workers write the responses.
class SubmitSession : public std::enable_shared_from_this<SubmitSession> {
 public:
  // Accepts one stream on `queue`, and then the next.
  static void accept_stream(ServiceContext& context, LedgerService& service,
                            grpc::ServerCompletionQueue& queue);

  SubmitSession(ServiceContext& context, grpc::CompletionQueue& queue) : context_(context), queue_(queue) {}
  ~SubmitSession();

 private:
  // A request from its arrival until its final response is written.
  struct Ticket {
    uint64_t request_id = 0;
    size_t charged_bytes = 0;
    std::chrono::steady_clock::time_point arrival_time;
    bool omit_pending = false;
    size_t uncompressed_bytes = 0;  // 0 if the batch is not compressed.
    bool may_forward = false;
  };
  struct Verification {
    Ticket ticket;
    bool is_done = false;
    SharedBatch batch;  // Null if the batch was refused.
  };
  struct Response {
    Ticket ticket;
    SubmitUpdate update;
  };
  struct CompletedRequests {
    size_t count = 0;
    size_t charged_bytes = 0;
  };

  void start_session();
  void handle_read(bool is_ok);
  void accept_message(v1::SubmitRequest& message);
  void accept_request(v1::SubmitRequest& request, bool is_well_formed);
  void admit_request(const Ticket& ticket, SharedBytes encoded);
  void answer_probe(const Ticket& ticket);
  void verify_batch(Verification& verification, const Caller& caller, const SharedBytes& encoded);
  void submit_verified_batches();
  void refuse_request(const Ticket& ticket, const Error& error);
  void queue_response(const Ticket& ticket, SubmitUpdate update);
  std::vector<Response> take_responses();
  void write_next_response();
  void handle_write(CompletedRequests completed, bool is_ok);
  void record_response(const Response& response);
  // Starts the next read, or ends the stream, if either is due.
  void advance_stream();
  void* create_tag(void (SubmitSession::*method)(bool));

  ServiceContext& context_;
  grpc::CompletionQueue& queue_;
  grpc::ServerContext server_context_;
  grpc::ServerAsyncReaderWriter<grpc::ByteBuffer, grpc::ByteBuffer> stream_{&server_context_};
  std::optional<PublicKey> caller_key_;
  std::shared_ptr<CallerUsage> usage_;
  grpc::ByteBuffer request_;

  std::mutex mutex_;
  std::deque<Verification> verifications_;
  std::deque<Response> responses_;
  size_t ticket_count_ = 0;
  Duration read_delay_{};
  std::optional<grpc::Status> final_status_;  // Set once the input has ended.
  bool is_reading_ = false;
  bool is_writing_ = false;
  bool groups_responses_ = false;
  bool has_finished_ = false;
  std::atomic<bool> has_write_failed_ = false;
};

}  // namespace lemark
