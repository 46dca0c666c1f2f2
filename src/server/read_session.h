#pragma once

#include "lemark/v1/ledger.grpc.pb.h"
#include "server/service_context.h"

namespace lemark {

// One Read stream. An RPC thread reads requests, the replica answers their queries, and workers write the
// answers: those of a request together, unless some are slow.
class ReadSession : public std::enable_shared_from_this<ReadSession> {
 public:
  // Accepts one stream on `queue`, and then the next.
  static void accept_stream(ServiceContext& context, v1::Ledger::AsyncService& service,
                            grpc::ServerCompletionQueue& queue);

  ReadSession(ServiceContext& context, grpc::CompletionQueue& queue) : context_(context), queue_(queue) {}
  ~ReadSession();

 private:
  class Request;
  struct Answer {
    std::shared_ptr<Request> request;
    size_t offset = 0;  // Of the query in `request`.
    ReadAnswer value;
  };

  void start_session();
  void handle_read(bool is_ok);
  void start_request();
  // Ends the current read, and with `final_status` the input.
  void finish_read(std::optional<grpc::Status> final_status);
  void queue_answers(std::vector<Answer> answers);
  void write_answers();
  void handle_write(size_t answer_count, bool is_ok);
  // Starts the next read, or ends the stream, if either is due.
  void advance_stream();

  ServiceContext& context_;
  grpc::CompletionQueue& queue_;
  grpc::ServerContext server_context_;
  grpc::ServerAsyncReaderWriter<v1::ReadResponse, v1::ReadRequest> stream_{&server_context_};
  std::optional<PublicKey> caller_key_;
  std::shared_ptr<CallerUsage> usage_;
  v1::ReadRequest message_;

  std::mutex mutex_;
  std::deque<Answer> answers_;
  size_t open_query_count_ = 0;  // From their arrival until their answers are written.
  std::optional<grpc::Status> final_status_;
  bool is_reading_ = false;
  bool is_writing_ = false;
  bool has_finished_ = false;
  std::atomic<bool> has_write_failed_ = false;
};

}  // namespace lemark
