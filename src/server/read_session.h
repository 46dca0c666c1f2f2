#pragma once

#include "lemark/v1/ledger.grpc.pb.h"
#include "server/stream_session.h"

namespace lemark {

class OpenReadRequest;

struct QueuedAnswer {
  std::shared_ptr<OpenReadRequest> request;
  size_t offset = 0;  // Of the query in `request`.
  ReadAnswer value;
};

// One Read stream. An RPC thread reads requests, the replica answers their queries, and workers write the
// answers: those of a request together, unless some are slow. Each query counts in open_request_count_.
class ReadSession final : public StreamSession<ReadSession, v1::ReadRequest, v1::ReadResponse, QueuedAnswer> {
 public:
  using StreamSession::StreamSession;
  ~ReadSession() override;

 private:
  friend class OpenReadRequest;

  void admit_caller(const Caller& caller) override;
  void handle_message(v1::ReadRequest& message) override;
  bool is_window_full() const override { return open_request_count_ >= max_open_query_count; }
  void write_outputs() override;

  void start_request(const v1::ReadRequest& message);
};

}  // namespace lemark
