#pragma once

#include <deque>

#include "client/stream_call.h"

namespace lemark {

// One Submit call to one replica. Every method runs on the executor's thread.
class SubmitStream final : public StreamCall<v1::SubmitRequest, v1::SubmitResponse> {
 public:
  struct Request {
    uint64_t id = 0;
    SharedBatch batch;
    std::optional<LogIndex> lookup_index;
  };
  struct Handlers {
    std::function<void(const v1::SubmitResponse&)> on_response;
    std::function<void(const Error&)> on_failure;  // The stream has ended.
  };

  SubmitStream(Connections& connections, ReplicaId replica, bool is_forwarding, Handlers handlers);

  void start_stream() { start_call(*connections_.get_stub(replica_), &Connections::Stub::AsyncSubmit); }
  // A null `batch` is a probe.
  void send_request(Request request);
  // No handler runs afterwards.
  void cancel_stream();

 private:
  bool prepare_request(v1::SubmitRequest& message) override;
  void handle_response(const v1::SubmitResponse& message) override;
  void handle_end(const Error& error) override;

  const bool is_forwarding_;
  const Handlers handlers_;
  std::deque<Request> write_queue_;
  bool is_cancelled_ = false;
};

}  // namespace lemark
